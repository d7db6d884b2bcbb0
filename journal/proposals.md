# Exactly-once proposals without replicated state

## The problem

clientv3 never retries a write, so a write that meets an election reaches Kubernetes as an error unless the server holds it. etcd lets it wait 7 s and fail. To propose it again, a member must know that the first attempt cannot also commit.

## Options

| Option | Cost |
|---|---|
| Deduplicate in the state machine on (proposer, sequence) | The table is part of every checkpoint. Proposer identities are per process, so old ones must be evicted, and a delayed duplicate that arrives after the eviction is applied twice. |
| **Bind each attempt to one term** | Chosen. After a failover, a pending write waits for one extra commit: the new leader's first entry. |

A proposal names the term for which it is sent, and only that term's leader accepts it. That leader is a single process, so it drops duplicates in its own memory, and the table dies with the term. When the proposer applies an entry of a later term without having seen its proposal, the attempt can never commit, and it sends a new one. Only a snapshot install hides the answer; the outcome is then reported as unknown.

## Where batches form

Batching on each member, with one batch in flight, makes a write wait half a commit on average before it even leaves. Instead, members forward at once and the leader packs the records of all members into one entry, with at most two entries uncommitted. An idle cluster adds no delay, and the number of entries, syncs and messages per second stays bounded as load grows. Commands are compressed on the goroutine of their request, in parallel and outside the mutex.

## Snapshots bypass Raft

The library's snapshot path has many cases: it ignores some snapshots, replaces the configuration before queued entries are applied, and needs the append and apply queues ordered against each other. A member here pulls a checkpoint from any peer, installs it, and creates a new Raft instance through the code that runs at every start. The checkpoint carries the term by which its index was known to be committed, and the member adopts that term, so it never acknowledges the index to an older leader whose log differs there.

# Leads

Independent model testers and the authors of the [fixes](bugs) noted these, and nobody has reproduced them. Unless stated, they come from reading the code.

| Area | Lead |
|---|---|
| Elections | A pre-candidate that has admitted an absent voter, and then learns that it is absent itself, may never campaign again (`tickElection`) |
| | `joinContact` lets an old cluster capture founders that reuse its names, URLs and token |
| | One member vanished without a log line, once. Its process id may have been killed by another harness |
| Divergence | While the elapsed time is paused, confirming a hash may fail on slow links |
| | An unconfirmed member forwarded calls to a diverged member of `b848b8a`, whose revisions were later renumbered. Seen once, in a rolling upgrade |
| Erasure | The hourly erasure has not run at full size, during a snapshot transfer, or on a nearly full disk |
| | Nobody has searched the disks after overlapping purges and crashes since the engine [finishes each erasure](bugs/later-erasures-starve-purge.md) |
| | A member that is added during a purge's wait is never asked to confirm |
| Backup | Below cluster version 3, a backup takes its revision offset from one member's clock |
| Migration | In two runs under random faults, a lease expired early before the cutover, just as a paused member of etcd resumed. etcd 3.5 does that alone too, but the logs do not show which store deleted it |
| | Disarming etcd after the loss of a completed cluster reuses revisions |
| Proxy | At a load average of up to 350, two thirds of 3,000 concurrent writes with responses of 1.4 MiB timed out. At about 100, none did |
| | A RangeStream that a proxy continues upstream, after it has dropped its copy, can fail as compacted with `--hide-compacted-revisions` |
| | At `33f915e`, streams through proxies were 35 to 50 s behind after a power loss, and a member with an old disk took 35 s to become ready. Neither was profiled |
| | A proxy whose only endpoint has a full disk refuses deletes. Seen once |
| Leases | clientv3 can select a cut-off proxy several times in a row, and so lose a lease of 3 s |
| Restores | An undelete may abort needlessly for a key that was deleted before `--since`, and then leased and expired after the guard |

Each round of testing of the fixes found further bugs: 28 in the first and 12 in the second. The fixes of the second round's finds have had no tester of their own.

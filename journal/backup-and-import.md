# Backup, restore and import

## What a backup contains

A backup must hold the history window, and an hour of raw versions is 14 to 58 GB. Two formats were considered:

| Option | For | Against |
|---|---|---|
| Logical: the state at the base revision, then every event | Independent of the engine | Decodes and encodes every version. Writing 2 million objects through the engine took 75 s (the import below), before any history |
| Physical: the files of one checkpoint | As small as the data directory, and only copies | Tied to the engine's format version |

The physical form won without a prototype of the other: 2 million objects are saved in 4.5 s and restored in 4.6 s. The
container is tar, because the standard library has it and its 512-byte blocks already satisfy `etcdctl snapshot save`,
which accepts only a size of 32 modulo 512.

## The revision after a restore

A restored cluster must not reuse a revision that a client has seen.

- **A fixed jump,** as with etcd's `--bump-revision 1000000000`, gives every member the same result with no coordination.
  But a billion revisions last only 35 hours at 8,000 writes/s, so an older backup reuses revisions. Restoring the same
  backup twice always does.
- **A jump that grows with the backup's age** fixes both cases, and fails when a second restore uses a newer backup.
- **The Unix time in microseconds** is above every earlier cluster's revision as long as none wrote a million revisions a
  second, and stays below 2^53 until the year 2255. The cost is that the members must be told the same number. The first
  restore prints the command for the others, and the revision is part of the digest that founders compare.

The third is the default. The engine property test therefore draws revision gaps of up to 2^52. A real kube-apiserver
accepted the 16-digit resource versions.

Two safety margins then broke that order, because each put a cluster ahead of the clock: a minimum jump of a billion, which is
17 minutes, and a day that an export added. A backup from such a cluster got the fixed jump, so a second restore started 61
revisions below the first one's last write (`test/backup/revision_test.go`).

| Option | Result |
|---|---|
| Let the minimum grow at half the clock's rate | Built first. It does nothing until the clock has passed the backup's revision |
| Add the backup's age to its revision | Fails as above: a newer backup gives a lower revision than an older one did |
| Add a random number | Half of the restores go backwards |
| Wait for the clock | Up to a day in a disaster |
| No margins, and a replicated offset | Chosen |

The state holds the largest amount by which the revision has exceeded the clock. It is constant after a cluster's first entries, and
a restored cluster inherits it, so all related backups use one clock. Without margins it stays zero unless an operator, a wrong
clock or a bumped etcd chose the revision. A backup at cluster version 1 has no offset, and uses its own excess.

The billion had been meant for a clock that is behind. Such a clock cannot order two restores, so if it is behind the backup's
time and does not clear the backup's revision by a billion, the restore now fails. One case cannot be closed: a backup cannot know
of a later restore with a `--revision` or a clock in the future.

## A backup without a quorum

The first version of `WriteBackup` was going to fall back silently to the local state when the read index timed out, so
that a survivor of a lost majority could be saved. That is unsafe: a nightly `etcdctl snapshot save` that reached a member
which was still catching up would replace a good backup with a nearly empty one. A backup now needs a quorum, unless the
request carries the marker that `--without-quorum` sets. The marker is also needed to pass admission, because a survivor
that was restarted does not serve.

## The log tail in a rescue

A backup without a quorum first held only the applied state. That lost an acknowledged put in 8 of 8 runs in which all
three members were killed and restarted apart: the commit index reaches the log only with the next entry, so no member
knew that its last entry was committed. The existing test hid this with one extra write before the kill.

| Option | Result |
|---|---|
| Sync the commit index before acknowledging | A second sync for every write, and a follower still would not know |
| The member applies its tail | It could never rejoin if the others return with a different tail |
| The member applies the tail to a copy of its storage | Needs disk and memory for a second engine on a machine that is already in trouble |
| `revctl snapshot save` applies it | The file would show its final revision, but saving needs a second copy on disk |
| The file carries the entries, and the restore applies them | Chosen. The restore opens an engine anyway, and apply is deterministic, so all new members agree |

The restore reads the file a second time for the log, so that it applies only entries whose checksum it has verified. Only
rescue backups have the new format version, so that the previous release still restores the others during an upgrade. A
rescue waits only 2 s for a new checkpoint: on a full disk it cannot complete, and the log holds the same data.

As a check, five members were killed under 32 writers and three random ones rescued, 20 times. Every one of the 8,209 to
32,258 acknowledged puts of each run was restored with its revision. The tails had one or two entries.

Survivors were first ranked as Raft ranks candidates. The earlier advice, the highest revision, ranks what members happen to have
applied. One case remains that no ranking of logs decides: a survivor holds an entry of term 2 that a lost leader committed
in term 4, while another holds a conflicting entry of term 3, and neither has an entry of term 4. The same two logs arise
if the entry of term 3 was the committed one. That ranking silently chose the second survivor. The manifest now has the end
of each term in the tail, and a copy is chosen only if it holds each other copy's last entry, or has a checkpoint that
proves that entry uncommitted. Otherwise the tool refuses. Appending one tail to the other was rejected: the writes would
get other revisions than their clients saw, and comparisons could have other results.

## A save that failed once

One `snapshot save` of 2 million objects failed, and its message was not kept. **The cause is unknown.** Two candidates were removed: a
member that lagged ended its backup, and a full output disk was reported as damage. A reading of the path for races found none:

- The manifest and its file set are taken under one lock, and a set keeps its replaced files mapped until it is released.
- A file is read by name, but no name is reused for other content. If the name is gone, the read uses the mapping.
- The buffer of a log file is reused only after every set that can reach it is released.

223 saves, three at a time, of 300,000 objects under a storm with a window of 3 s and a purge every 40 s all succeeded.
`test/backup/concurrent_test.go` keeps a small form of that run. A save can still fail by its timeouts on an overloaded host.

## Import

etcd's file holds every version since its last compaction, in revision order. The import reads it backwards to find each
key's newest record, then appends those in order. Older versions are dropped: they have no commit times, so they could
not be placed in the window, and the API servers are stopped during the cut-over anyway.

Two details came from etcd's source. The current revision is the maximum of the last record and the compaction markers,
because compaction can remove a final deletion. A key can name a lease that is not in the file; etcd keeps such a key
forever, so it is imported without a lease and a warning is printed. A third was missed at first:
`etcdutl snapshot restore --bump-revision` writes a record with no content, which the import called damage.

One run with etcd 3.7.4 and a real kube-apiserver, on a 32-core machine with a load average of 45 from other work:

| Step | Result |
|---|---|
| Data | 2 million generated objects of 2 KB outside `/registry`, and 288 keys of the API server |
| `etcdctl snapshot save` | 24 s, 7.1 GB |
| `revctl import` | 75 s, 94 s of CPU, 0.6 GB of anonymous memory, 1.4 GB on disk |
| First start until healthy | 17 s |
| Checks | Same revision and key count; the first 3,000 keys equal in every field; `kubectl get -o json` of 72 objects identical; an update with a resource version from etcd succeeded |

## The way back

The first procedure restored the cut-over snapshot with `--bump-revision 1000000000`, started that etcd, emptied it and
mirrored revstore into it. It had been run once, by hand, and had three faults:

- After a restore from backup, revstore's revision is about 1.8e15, so etcd came back far below it. A watch from a future
  revision is not an error; controllers just received nothing.
- Both stores had to run at once. With reused addresses etcd could not start, and the command that was to empty etcd would
  have emptied revstore.
- Equal key counts were taken as the end of the copy, but they also occur earlier while Events expire.

Mirroring into an empty etcd and bumping afterwards would be shorter, but the keys would get small mod revisions, which
clients have seen with other content. `deploy/export-to-etcd.sh` therefore bumps an empty etcd by revstore's own revision
first. That etcd listens only on Unix sockets, and the deletion of a marker key shows that the mirror is complete. A test
runs the code blocks of the guide against real etcd, on revstore's addresses, after two restores. `revctl export` has since
replaced the script; see [live-migration.md](live-migration.md).

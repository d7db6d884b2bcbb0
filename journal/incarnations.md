# Incarnation numbers

## Problem

A member runs on a copy of its directory on another machine, and later starts on the original in the same boot. The
original is verified, and no byte on that machine shows the other run, so the [location file](bugs/return-to-original-directory.md)
cannot help. With a voter that had missed the writes, it elected a leader without them.

## Options

All but the last were rejected by argument.

| Option | Verdict |
|---|---|
| Verification expires after some seconds | A stopped process that a bare majority needs would then wait for an operator |
| The access time shows that the original was read | Fails with `noatime` and with an empty second directory, and a backup would count |
| A verified member first asks a quorum whether it has rejoined since | Every restart waits for a round trip to a quorum, and two members that return together vouch for each other |
| The barrier entry names its member | The log carries that through snapshots and changes of the voters. But a fence writes no entry, and its reporters may never receive one |
| Members exchange only a hash of the numbers, and drop messages while it differs | Each reboot of any member would drop the leader's appends for a sync and a round trip |
| **Every message of Raft and of the rejoin protocol carries the highest known number of each member** | Chosen |

The numbers travel as the term does: a receiver stores them before its next vote or acknowledgement. So every set that the
[rejoin protocol](rejoin-protocol.md) relies on also learns them, without an argument of its own: the quorum of a barrier, the
reporters of a fence, a member that replaces its disk, a new voter. An ordinary restart keeps its number, and neither waits nor writes.

The leader never has to retract an acknowledgement, which had ruled out such vectors as the rejoin protocol itself. The barrier or
fence still does that work. A leader that it has not deposed has the number before it commits anything further.

The cost is 16 bytes for each member in each message of Raft, and two syncs on each member at each unverified start of any. The
files are overwritten in place, because a voter on a full disk must go on acknowledging. The log's header has no room. Earlier
releases ignore the field and the files, so no cluster version is needed, which an empty member could not know anyway.

A number is the wall time, or above the highest that a peer reports, plus a random part. A process that announced itself to some
peers and never rejoined can leave a number above that of its successor on another disk, if its clock was ahead. The successor
then rejoins once more, and loses nothing.

## The only voter

A copy from the time of one voter, restored with its member file, waited 1.5 s for a peer and elected itself. It has no peer to ask.

| Option | Verdict |
|---|---|
| A longer delay | Any delay is too short for a partition, and every reboot of a true single voter pays it |
| Wait for the learners that the copy lists | A reboot would wait for a learner that is down, and the copy may list none |
| Wait whenever the log is not *original* | `chown -R`, as by a Pod's `fsGroup`, and unstable inode numbers would stop ordinary restarts |
| **Wait if the log's last file was born after its last group was written** | Chosen. Only a copy does that |

As with the founding file, a peer URL on loopback is exempt, so test fixtures and `revstore dev` can be copied. An operator who moves a
true single voter needs one attestation. For an old copy, `--members-lost` makes the revision jump, where it used to reuse revisions.

## What cannot be detected

Each case has a second history that is within the fault model, in which the running members have the same state and receive the
same messages, and in which they are promised to serve.

| Case | The history that looks the same |
|---|---|
| A snapshot of the only voter's machine is restored after the cluster has grown, and no peer reaches it | The cluster never grew, and the machine lost power at the time of the snapshot. For files that are overwritten in place: their owner was changed |
| The only voter runs on another machine, and returns to the first | Its process was stopped meanwhile |
| A and the moved B resume by attestation, or by `--assume-no-disk-snapshots`, while C is down. Then the original B meets C | A and B were stopped meanwhile. C has heard nothing in either history |
| Of five, D and E are recorded as absent, and B moves with the help of A and C. A stops, C loses its disk, and the original B, D and E cover its recovery | B never moved, and only C lost its disk |

In the last case, B counts as intact without having met a quorum. Requiring that would make the second history wait. The case needs two
covering sets that share only members which have lost data, so a record of absence, or an even number of at least six voters. The location file still detects
all but the first case on one machine, so it stays.

## Tests

`move_scenario_test.go` and `TestScenarioRecreatedFilesOfSingleVoterWait` in the simulation each have a planted bug, and
`moveAndReturn` is one of its random faults. `TestReturnToOriginalMachineLosesNoWrite` and
`TestCopyOfReachableSingleVoterWaitsForAttestation` use real processes.

A candidate abandons its campaign when it learns a number. I could not script a failure without that rule: the pre-vote
already tells the candidate. It remains for a transfer of leadership, which has no pre-vote.

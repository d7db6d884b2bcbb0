# A snapshot gave a wiped member an earlier membership, and history was renumbered

**Found by** the simulation, in one of 40,000 new seeds: 93019456. Over 80,000 earlier ones had passed.

**How it showed.** Two founders grew to five voters. One founder was wiped, fetched a snapshot and restarted before it had any entry. Later the other was wiped. The two elected a leader and assigned revision 2 again. At no time had more than two of five lost data.

**Cause.** A snapshot only had to reach the start of the leader's log. Its source's last checkpoint preceded the growth, and listed the founders as the only voters. After the restart, that member heard only the other founder, whose report covered those voters. The fault model excludes such an old copy of a disk, but here the system made one itself. A cluster that has just grown from one voter needs only one lost disk.

My first guess was that the fetch ignored its minimum: the log showed `minIndex=20`, and then a snapshot at index 1. A later leader had lowered the minimum, which is not logged.

**Fix.** The request carries the index of the leader's applied membership, and a fetch must reach it.

**Rejected.** Raising the request's own index would send a snapshot to every follower that is catching up from before a change, even a record of absence. Taking the index from the rejoin reports could wait for good, if the only member that has applied it fails.

**Cost.** A source may first write a checkpoint. The field is optional, so the protection starts when the leader and the receiver are both upgraded.

**Test.** `TestScenarioSnapshotGivesWipedFoundersNoEarlierMembership`. Its first versions passed without the fix, because a truncated log had already raised the minimum.

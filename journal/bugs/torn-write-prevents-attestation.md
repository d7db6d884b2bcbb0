# After a power loss under load, only the jump ended the wait

**Found by** an independent model tester (ST12, K2).

## A torn last write

`attest --disk-not-restored` refused every log without an end marker, which power losses under load leave all the time.

**Fix.** It accepts such a log if its files are original. The kernel's change time then shows that nothing was written more than 50 ms after the last
intact header, so a tail that another program has zeroed is still refused. The header of a torn group now counts as a recorded write.

**What it costs.** A disk that loses its last 50 ms of *synced* writes leaves the same bytes, so the statement now includes that the disks honor `fsync`.
No rule can avoid that: two of five members with such a loss, beside a dead third, are within the fault model. The simulation's lost tail now has a
change time 100 ms later, because otherwise the operator's statement would be false. A clock that was stepped back hides the later change time too,
as one of the first 5,000 seeds showed, so its operator attests no lost tail of a member with a wrong clock.

**Open.** If the first write after a pause of 50 ms leaves its change time on the disk but not its header, the log looks modified. It then needs
`--latest-copy` or, if its end marker is gone too, `--members-lost`. `TestScenarioMajorityWithoutSnapshotsResumesAfterPowerLoss` met that in 6 of 20
groups of eight seeds, before and after this change. It now writes continuously, and the pause has an expected failure of its own.

## The advice of an empty member

It named a replaced voter as unreachable, from the list with which it had joined, and advised `--members-lost`. It now takes the voters from the
reports, and first points to the members whose disks can be attested.

## Five running voters with one empty disk (open)

They still need the one command. The proposal was to add a voter only once every current voter has logged that intent, so that no minority can hide a
growth. It is unsound, because a voter that is down must remain removable:

1. Of A to E, D and E are down, and are removed.
2. A, B and C add four voters, each with the consent of all, and accept writes.
3. After a power loss, A and B return from copies from before step 1 and C returns empty. That is three of seven.
4. D and E return too. These five have the same bytes as five voters of which only C has lost its disk.

`TestScenarioRemovedVotersAndEmptyDiskCannotHideGrowth` runs this. With the rule that would resume the second history, it elects a leader without the writes.

**Tests.** That one, `TestScenarioTornWritesAfterPowerLossCanBeAttested`, `TestScenarioEmptyMemberNamesNoReplacedVoter`, and the expected failures
`TestFiveVotersServeAfterPowerLossWithOneEmptyDisk` and `TestLogIsOriginalAfterPowerLossInFirstWriteAfterPause`.

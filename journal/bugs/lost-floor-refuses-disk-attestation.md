# An intact disk could not be attested after its floor was lost

**Found by** the simulation, in 1 of 8,000 new seeds.

**How it showed.** A rebooted member took its floor from another's uncommitted entry, and that member then lost its log.
All three voters ran, and two had every committed write. But the status advised `--members-lost`, or a rescue below
cluster version 5, and `--disk-not-restored` was refused.

**Cause.** Only a member without a floor accepted a statement about its disk.

**Fix.** A member that cannot reach its floor accepts it too, unless it is empty or may have lost synced data.

**Test.** `TestScenarioIntactDiskBelowLostFloorCanBeAttested`.

# The only voter started from a truncated or missing log, and reused revisions

**Found by** an independent model tester (consensus).

**How it showed.** After its log file was truncated or `replica/log` was deleted, a cluster of one became ready without the writes after its last checkpoint, and assigned their revisions again.

**Cause.** A missing log was created anew, and a file that ended early counted as a torn write. Both left the log only unverified, which a sole voter must accept, because every reboot does the same.

**Fix.** Each group records the size of its file in unused bits of its flags. A file without an end marker that is shorter than that is corrupt, and so is an active file too short for one header. The replica opens its storage first, and requires an existing log if the checkpoint lists it as the only voter. The only voter then refuses to start; any other member repairs a truncated log as it does other damage.

**Cost.** None. Earlier releases ignore those bits, so the version stays 1. A log has the protection from its first start with this release.

**Limit.** A cut in the part by which a write has extended the preallocated file leaves the same bytes as a power loss during that write. So do zeroed last sectors. Both took [a second fix](sole-voter-drops-synced-tail.md).

**Tests.** `TestTruncatedFileIsNeverAnAbsentEntry` cuts every file at every seventh byte. `TestScenarioSoleVoterRefusesToStartWithoutItsLog`.

**Rejected.** Extending the file with a sync of its own before such a write would close that limit, but a kill between the two writes would leave the log unverified. A required minimum size misses every cut above 1 MiB.

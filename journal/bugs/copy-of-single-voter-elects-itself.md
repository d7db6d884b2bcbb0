# A copy from the time of one voter elected itself

**Found by** an independent model tester.

**Cause.** A sole voter covers its own quorum, and read nothing outside its data.

**Fix.** Data that lacks a member of the member file or of `--initial-cluster` covers no quorum. An unverified sole voter also waits 1.5 s for contact, and one that is elected stops before it answers an unknown voter.

A copy that includes the member file [is detected by its birth time](../incarnations.md#the-only-voter), unless it is a snapshot.

**What failed.** The member file first listed unsynced changes, so a plain power loss during a promotion looked like an old copy.

**Tests.** internal/simulation/old_copy_scenario_test.go, and a planted bug.

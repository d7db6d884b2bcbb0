# An undelete reported a live key as skipped

**Found by** an independent model tester (core), whose record checker saw one extra change in 1.2 million calls.

**How it showed.** A put recreated a key between an undelete's plan and its commit. The response listed that key as absent, with `lease_expired`, in 124 of 198 races. The stored state was right.

**Cause.** The member added the plan's skipped keys to the response. Only commands below cluster version 3 omit them; later ones plan them again.

**Fix.** They are added only below that version.

**Test.** `TestUndeleteDoesNotReportKeyRecreatedAfterPlanAsSkipped` in `internal/api`.

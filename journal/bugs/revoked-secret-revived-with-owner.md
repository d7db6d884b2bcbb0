# A restore revived a Secret that had been revoked before its owner was deleted

**Found by** an independent model tester, and in 53 of 4,000 random histories by an oracle.

**How it showed.** An owned Secret was deleted, and then its owner. The restore of the owner recreated the Secret as "deleted with" it, with exit code 0. After names were reused, it also revived another owner's Secret.

**Cause.** The planner took every deletion after the restored revision for a part of the cascade, and united the owners of all objects that had one name.

**Fix.** [The planner was replaced](../rewind-planner.md). A deletion is cascaded only if the object's parents, by UID, had been deleted before it.

**Test.** `TestPlannerSatisfiesProperties` in `internal/kube/kubetest/model`, and `TestRepeatedRewindOmitsRevokedOrUnrelatedSecret` in `internal/kube`.

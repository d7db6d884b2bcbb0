# Unrelated deleted Namespaces slowed the undelete of a cluster-scoped object

**Found by** an independent model tester (rewinds), as a regression of [the fix for detached data](second-rewind-omits-detached-secret.md).

**How it showed.** After 200 Namespaces with 40 Secrets each were deleted, the plan for one ClusterRole took 123 s instead of 10 s on a link of 50 ms.

**Cause.** The search for detached data made a request for each Namespace and each ownerless object.

**Fix.** Such data has been deleted at least twice, which one listing for each type shows. The finder then measured 11 s.

**Test.** `TestUnrelatedDeletedSecretsCauseNoHistoryRequests`.

# A restore omitted the Secret of a dependent that was deleted just before its owner

**Found by** an independent model tester, as a regression of [the fix for reused names](reused-secret-name-omitted.md).

**How it showed.** After `kubectl delete certificate/tls database/main` and a second installation, a restore of the first Database neither wrote nor listed its Secret.

**Cause.** `isDeletedWithOwner` also rejected an owner in between, and with it the search for its data.

**Fix.** It applies only to data, as the tester proposed.

**Test.** `TestRestoreCoversDataOfReplacedDependentDeletedBeforeOwner` in `internal/kube`.

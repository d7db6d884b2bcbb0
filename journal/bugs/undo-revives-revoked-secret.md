# After an undone undelete, a narrower one recreated a revoked Secret

**Found by** two independent model testers (rewinds), as a regression of [the fix for detached data](second-rewind-omits-detached-secret.md).

**How it showed.** A Secret was deleted on purpose, and later its owner. `undelete -n shop` recreated both, so the operator ran the undo and undeleted only the owner. That recreated the Secret again.

**Cause.** Detached data got its former owners back, whether or not it had been deleted with them.

**Fix.** An owner counts only if its deletion, or that of the Namespace, had begun when the owned version was deleted.

That first also omitted a Secret that had been undeleted by name and was later deleted with its Namespace. In that case only its direct owner is now checked.

**Tests.** `TestUndoneUndeleteLeavesRevokedSecretDeleted` and `TestNamespaceRestoreCoversUndeletedSecretOfReplacedDependent`.

# An object in an ownership cycle was skipped with exit code 0

**Found by** [the oracle](../rewind-oracle.md), in seed 51303 of a generator that still continued after a cycle.

**How it showed.** A StatefulSet was owned by its own claim. A rewind that selected it skipped it as ownerless.

**Cause.** Owners are evaluated before their dependents. A cycle has no such order, so its first object saw only absent owners.

**Fix.** One object of each cycle is a conflict, which names the command that recreates it without the reference. Recreating a whole cycle was rejected: each member would depend on the evaluation of a later one.

**Test.** `TestOwnershipCycleIsRefusedUntilOneObjectIsRecreatedByName` in `internal/kube`.

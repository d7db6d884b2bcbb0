# An object was restored into a Namespace that the garbage collector was about to delete

**Found by** [the oracle](../rewind-oracle.md), in racing seed 5277.

**How it showed.** A custom resource owned the Namespace, and had just been deleted with its CRD. A restore into the Namespace succeeded, and the object was deleted again.

**Cause.** An owner of a kind without a live CRD counted as unresolvable, and so as retaining its dependents. The garbage collector consults its cache of absent owners before it resolves a kind.

**Fix.** The check for pending cascades also resolves kinds through the CRDs that were deleted in the window. If a restart has emptied that cache, the Namespace stays, and the refusal lasts until the CRD is undeleted, the reference is removed or the window has passed.

**Test.** `TestCreationIsRefusedIfOwnerOfNamespaceWasDeletedWithItsDefinition` in `internal/kube`.

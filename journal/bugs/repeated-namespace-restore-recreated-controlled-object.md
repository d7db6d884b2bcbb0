# A repeated restore of a Namespace recreated a controlled object

**Found by** [the oracle](../rewind-oracle.md), in sequential seed 112943.

**How it showed.** An object had lost its controller's reference to the garbage collector before its Namespace was deleted. The first restore left it to the recreated controller, and the repetition recreated it.

**Cause.** An object gets the earliest base revision of its recreated parents. In the repetition the controller was live, so only the Namespace counted, at whose base revision the object had no controller.

**Fix.** The content of a recreated Namespace or CRD also takes the base revisions of the owners that an earlier restore has recreated, and the scan reads those versions.

**Test.** `TestRepeatedRestoreOfNamespaceOmitsNewerObjectThatLostItsController` in `internal/kube`.

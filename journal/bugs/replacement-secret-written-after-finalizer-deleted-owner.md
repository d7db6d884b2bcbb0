# An undelete wrote a replacement Secret instead of the original

**Found by** [the oracle](../rewind-oracle.md), in sequential seed 1045679.

**How it showed.** A finalizer deleted a ConfigMap, the garbage collector deleted its Secret, and an operator with a stale cache replaced that. An undelete that excluded the ConfigMap wrote the replacement, with exit code 0.

**Cause.** The finalizer's deletion looks direct, so the two Secrets had different base revisions, and the original was a candidate only as a child of the ConfigMap.

**Fix.** Data that had the name at the base revision is a candidate if its cascade began while an ancestor's third-party finalizer was pending. The name is then a choice.

**Test.** `TestReplacementOfSecretWhoseOwnerFinalizerDeletedIsChoice` in `internal/kube`.

# An undelete omitted a Secret that was adopted again after an orphan deletion

**Found by** [the oracle](../rewind-oracle.md), in sequential seed 2099228.

**How it showed.** An owner was deleted with `--cascade=orphan`. An operator with a stale cache added the reference to its Secret again, and the garbage collector dropped it, because a second owner remained. After that one's deletion, an undelete of the first omitted the Secret, with exit code 0.

**Cause.** An owner that had orphaned its dependents never counted as a former owner. The scan also skipped the versions between two that lacked the reference.

**Fix.** A reference that was written after the owner's removal counts, and the scan reads all later versions of a removed object, other than a Pod, that has lost a reference.

**Test.** `TestUndeleteCoversSecretThatWasAdoptedAgainAfterOrphanDeletion` in `internal/kube`.

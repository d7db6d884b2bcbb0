# A rewind omitted the terminating child of a former owner

**Found by** [the oracle](../rewind-oracle.md), in racing seed 2042857.

**How it showed.** An object lost its first owner's reference to the garbage collector, and was still terminating after its second owner's deletion. A restore of the first owner omitted it with exit code 0, although it recreates it a moment later.

**Cause.** The check for unfinished deletions followed only present references, while rule 3 also follows former ones.

**Fix.** Such a child is a conflict until it is gone.

**Test.** `TestUndeleteRefusesFormerOwnerOfTerminatingSecret` in `internal/kube`.

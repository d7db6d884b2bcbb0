# A rewind let a controller delete what its plan kept

Found by an independent model tester (row RW2, three reproductions). The cases of `--exclude` and `kubectl rewind` were a reviewer's lead.

## Symptom

- `revert --skip-conflicts` pruned a Deployment, and the garbage collector deleted the Secret whose conflict it had skipped.
- The undelete of a force-finalized Namespace or CRD did not mention its terminating objects.
- Without keys, a copied Secret kept the old UID of its recreated owner, and was collected.
- A prune deleted an excluded, controlled dependent. In `kubectl rewind`, it deleted hidden ones that were older, had a finalizer or belonged to a Pod, and visible data behind a hidden owner.

## Cause

An owner is evaluated before its dependents, and assumed that each of their steps without a source would end as a deletion. The other cases had no check.

## Fix

`refuseHarmfulWrites` is the last pass of each plan, and follows the API server's refusals in `kubectl rewind`. It checks every prune against the final actions, until nothing changes.
An exclusion or a negative label term protects a controlled dependent too, and the prune's row names the others. `rewind-apiserver` applies the same test to what the user cannot list.
Terminating content is a conflict. So is the prune of a Node with Pods, which a search for other deletions without an owner reference found.

## What was not fixed

An update can also cause deletions, as with a lower history limit or a Job's time to live. Only the StatefulSet's claim policy is checked.

An encrypted Secret with an owner still cannot be recreated without the keys. Its row is now a conflict, which `--allow-unchecked` turns into a stated risk.
Keeping the UIDs of all possible owners was rejected unbuilt: unless kube-controller-manager has restarted, which the store cannot show without leader election, it would collect every new dependent of these owners too.

## Wrong guess

The first version also refused the update of a live encrypted object, which failed `TestUndoOfRawRestoreRevertsEncryptedObject`. That object has outlasted its possible owner, so its row only states the risk.

## Cost

`undelete namespace/NAME --raw` now usually needs `--allow-unchecked`, as the manual gives it. `--prune` with `--exclude pods` refuses a Deployment that has Pods. The undelete of a CRD lists its live objects once more.

## Tests

internal/kube/collateral_test.go, and `TestPruneIsRefusedIfItDeletesUnseenObject` in rewind/internal/view.

# The undelete of a force-finalized Namespace preceded the end of its controller's pass

Found by the model that fixed [the same mistake in `--cancel-deletion`](cancellation-precedes-end-of-pass.md), and reproduced once on Kubernetes 1.34.

## Symptom

A webhook delayed each deletion by 10 s, and the Namespace was finalized by hand. `undelete namespace/shop` exited with 0, and the pass in flight then deleted three of four objects.

## Cause

The removal of a Namespace was taken for the end of its deletion.

## Fix

A Namespace that has left any content is a conflict, until kube-controller-manager has been restarted and the command gets `--allow-unchecked`.

The barrier was rejected unbuilt. It needs a terminating Namespace, and one that is created for it would be the last deleted object of its name.

## Cost

The refusal also applies if the pass ended long ago. A pass that has deleted everything and then stalls is not detected.

## Test

`TestUndeleteOfFinalizedNamespaceNeedsRestartedController` in internal/kube.

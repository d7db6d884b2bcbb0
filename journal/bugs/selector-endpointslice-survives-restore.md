# Open: EndpointSlices remain after a restore removes a Service's selector

Found by an independent model tester of the rewind fixes.

## Symptom

The Endpoints are restored and mirrored, but the selector's EndpointSlice still lists the selected Pods, also with `--prune`. The exit code is 0.

## Cause

The plan leaves EndpointSlices to their controller, which ignores a Service without a selector.

## Still open

No fix was built; two were considered. Deleting the slices in the same write needs a new kind of step, which deletes without `--prune` and outside
the selection, and tolerates the controller's updates. A controller with a stale Service could also create a slice again. A conflict would refuse
every restore that removes a selector. [The docs](../../docs/rewind.md#undo-a-deletion) give the command that deletes the slices.

## Test

In internal/kube: `TestRestoreThatRemovesSelectorDeletesItsEndpointSlices`, an expected failure.

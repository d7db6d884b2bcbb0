# EndpointSlices remained after a restore removed a Service's selector

Found by an independent model tester of the rewind fixes.

## Symptom

The Endpoints were restored and mirrored, but the selector's EndpointSlice still listed the selected Pods, also with `--prune`. The exit code was 0.

## Cause

The plan left EndpointSlices to their controller, which ignores a Service without a selector. It also left the Endpoints that their controller
had created for a Service without any, which Kubernetes then mirrors into a new slice.

## Fix

`addSelectorDeletions` deletes the slices and empties those Endpoints in the batch of the Service, after the Service, and only if that is written. The controllers' updates and deletions do not stop
the restore. A slice that was created after the plan does. A slice that is undecodable or has finalizers is a conflict.
Deleting the Endpoints failed with a real controller, which recreated them with the selected Pods.

## Cost

Three reads of the slices and Endpoints of each Service that loses its selector.

## Test

In internal/kube: `TestRestoreThatRemovesSelectorDeletesItsEndpointSlices`, `TestRemovalOfSelectorEmptiesEndpointsUpdatedAfterPlan`,
`TestRestoreKeepsEndpointSlices` and `TestOnlyNewEndpointSliceStopsRemovalOfSelector`.

## Still open

If the API server is down during the restore and kube-controller-manager keeps running, the selected Pods can be listed again when the API server returns: 3 of 6 runs, against none of 13 without an outage.
The probable cause is that the controllers' caches reconnect separately, so one acts on the old Service. No write prevents that, and revctl has exited by then.
`TestRestoreDeletesEndpointSliceCreatedAfterRemovalOfSelector` is the expected failure.

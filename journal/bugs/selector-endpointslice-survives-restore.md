# EndpointSlices remained after a restore removed a Service's selector

Found by an independent model tester of the rewind fixes.

## Symptom

The Endpoints were restored and mirrored, but the selector's EndpointSlice still listed the selected Pods, also with `--prune`. The exit code was 0.

## Cause

The plan left EndpointSlices to their controller, which ignores a Service without a selector. It also left the Endpoints that their controller
had created for a Service without any, which Kubernetes then mirrors into a new slice.

## Fix

`addSelectorDeletions` deletes both in the batch of the Service, after the Service, and only if that is written. The controllers' updates and deletions do not stop
the restore. A slice that was created after the plan does. An undecodable slice, or an object with finalizers, is a conflict.

## Cost

Three reads of the slices and Endpoints of each Service that loses its selector.

## Test

In internal/kube: `TestRestoreThatRemovesSelectorDeletesItsEndpointSlices`, `TestRestoreKeepsEndpointSlices` and `TestOnlyNewEndpointSliceStopsRemovalOfSelector`.

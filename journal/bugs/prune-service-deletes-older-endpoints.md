# The prune of a Service deleted older Endpoints

Found by an independent model tester (area: operator's tools).

## Symptom

`restore --prune` exited with 0, and Endpoints that had existed at the restored revision were gone. The printed undo did not cover them.

## Cause

The endpoints controller deletes the Endpoints of a deleted Service by name. `checkDeletion` follows only owner references.

## Fix

`checkEndpointsDeletion` makes the Service a conflict if its Endpoints are older, or are neither pruned nor rebuilt. The suggested fix covered only
Services without a selector, but one with a selector also takes older Endpoints with it.

## Cost

One read for each pruned Service. A Service with manual Endpoints cannot be pruned without them.

## Test

`TestPruneOfServiceProtectsEndpoints` in internal/kube.

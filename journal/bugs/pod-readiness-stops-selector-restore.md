# A Pod's status update stopped the restore that removes a Service's selector

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

A Pod became ready between the plan and its confirmation, and the restore failed with `concurrent change`.

## Cause

A regression: `prepareWrites` compared the content of Endpoints that the endpoints controller still maintained.

## Fix

It omits that comparison if the live Service has a selector in both evaluations. The controller's label does not decide it, because that outlasts the selector.

## Cost

A user's concurrent update of such Endpoints does not stop the restore either.

## Test

`TestOnlyManualEndpointsUpdateStopsRestore` in internal/kube.

# A restore that removed a selector left the Endpoints empty

Seen once by an independent model tester (area: operator's tools), and reproduced with a control plane.

## Symptom

A selector was added to a Service with manual Endpoints. `restore service/x` removed it and exited with 0, and the Service had no backend.

## Cause

The endpoints controller had overwritten the Endpoints. They counted as a dependent only of a deleted Service.

## Fix

`collectManualEndpoints` adds them to a plan that removes the selector of a live Service.

## Cost

Two reads for each such Service. Endpoints that the controller has created anew are a conflict, whose message gives the order of the steps.

## Test

`TestRestoreThatRemovesSelectorCoversEndpoints` in internal/kube.

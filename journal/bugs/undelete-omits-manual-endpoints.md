# An undeleted Service without a selector had no Endpoints

Found by an independent model tester (area: kubernetes).

## Symptom

`undelete service/db` exited with 0, and the Service had no backend.

## Cause

The API server deletes the Endpoints of the same name itself. They have no owner reference, and only references were
followed.

## Fix

`listUsageKeys` makes those Endpoints a dependent of a Service without a selector.

## Cost

None.

## Test

`testManualEndpoints` in test/kubernetes.

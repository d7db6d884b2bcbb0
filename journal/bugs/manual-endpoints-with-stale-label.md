# Manual Endpoints were not restored if their Service once had a selector

Found by an independent model tester (area: operator's tools).

## Symptom

`undelete service/db` exited with 0 and skipped the Endpoints as rebuilt. The Service had no selector, so it had no backend.

## Cause

`findExclusion` decided by the label `endpoints.kubernetes.io/managed-by`, which remains after the selector is removed.

## Fix

Sources, prunes and undos ignore the label if the Service has no selector. `changes` still decides by the label, and shows these Endpoints with `--all`.

## Cost

One read of the Service for each labeled Endpoints object in a plan.

## Test

`TestSelectorOverridesStaleLabelOfEndpoints` in internal/kube.

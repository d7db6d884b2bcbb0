# `history` attributed the removal of a field to its former owner

Found by an independent model tester (area: kubernetes).

## Symptom

One manager removed a key of a ConfigMap, and `history` named the manager that had applied it.

## Cause

If no entry had a new time, the former owners of the first changed field were taken for the writer. Kubernetes records nobody
for a removal.

## Fix

The fallback considers only the present owners of a field that was set. A status manager is not named for a change outside
the status.

## Cost

A removal by its owner, within a second of its previous write, has no manager either.

## Test

`TestDescribeChangeNamesNoManagerForRemoval` in internal/kube.

## What failed

Comparing the entry's time with the commit time would depend on two clocks, and still be wrong within one second.

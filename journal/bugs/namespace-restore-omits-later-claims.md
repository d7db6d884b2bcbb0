# A restored Namespace lacked the newer claims of an operator's StatefulSet

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

With the default `whenDeleted: Retain`, the claims were neither restored nor mentioned.

## Cause

Such claims have no owner reference, and `listUsageKeys` needs a source, which a newer or skipped StatefulSet lacks.

## Fix

`listRetainedClaims` reads the StatefulSet and its claims just before the deletion of their Namespace began.

## Cost

A few reads for each such StatefulSet and claim.

## Test

`TestNamespaceRestoreCoversOwnerlessClaimsOfLaterStatefulSet` in internal/kube.

## What failed

The first version still omitted the claims if only the owner was selected, because `selectDependents` found no reference to them.

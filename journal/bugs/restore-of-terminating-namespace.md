# `restore -n` to a revision during the deletion of the Namespace restored almost nothing

Found by an independent model tester (area: kubernetes), and reproduced by another (area: operator's tools).

## Symptom

The plan had 2 of 156 objects.

## Cause

Only the Namespace object was read before its deletion began. The content was read at the given revision.

## Fix

`findIntactRevision` moves the whole selection back, as for the target `namespace/NAME`. In a wider selection,
`addIntactContent` moves only the content of each terminating Namespace or CRD.

## Cost

One read.

## Test

`TestRestoreOfNamespaceContentPrecedesItsTermination` in internal/kube.

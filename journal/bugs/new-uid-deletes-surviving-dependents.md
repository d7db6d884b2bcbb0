# A new UID made the garbage collector delete surviving Pods, and a Job repeat its orphan's work

Found by an independent model tester (area: operator's tools).

## Symptom

Two regressions of the [new UID for owners](undeleted-owner-counts-as-absent.md). A Deployment was deleted and undeleted
while the controller manager was down; at its start, the ReplicaSet and the running Pods were deleted. A Job that had been
deleted with `--cascade=orphan` and was undeleted from a backup started a second Pod beside its first.

## Cause

The fix assumed that a live dependent is lost anyway, which holds only while the collector's cache exists. The backup showed
the Pod with its reference, so the Job got a new UID and selector.

## Fix

`listAdoptions` gives the live dependents the new UID in the same batch, also in the labels of a Job's Pods. One that the
collector deletes first is dropped from the write. A Job takes the UID that the label of an orphaned Pod names.

## Cost

More writes in such a plan. The Pods of the namespaces of all deleted owners are read.

## Test

`TestSurvivingPodGetsNewUIDOfItsJob` in internal/kube.

## What failed

Keeping the UID until the collector has deleted something was rejected: the store does not show whether the collector is
stopped or only behind.

# The status of a custom resource without that subresource was not restored

Found by an independent model tester (area: operator's tools).

## Symptom

After a bad change of the field `status`, `restore` printed "Nothing to restore" and exited with 0.

## Cause

`status` was ignored for all types, although without the subresource it is an ordinary field.

## Fix

`managedFields` shows who has written it. If that is only kubectl or Helm, it is restored like any field, and a change after the plan stops
the restore. If such a manager has changed a field of a status that a controller has written too, it is a conflict. A controller's status is kept, as with
the subresource, and the plan says so. `--repeat-work` restores the status in all cases.

## Cost

A user's own program counts as a controller, so its status needs `--repeat-work`.

## Test

status_test.go and `TestDifferentStatusIsReportedWithoutSubresource` in internal/kube; `testCustomStatus` in test/kubernetes.

## What failed

Always restoring the field was rejected: workflow engines record finished work there, and would repeat it. The first fix only reported the
difference, so a restore of a set, or of an object with another changed field, kept the bad status and exited with 0.
A conflict for every status with both kinds of manager refused objects whose manifest merely has `status: {}`.

Restoring a user's status at first also reverted one that `kubectl patch --subresource status` had written, which the reproduction of
[another bug](restore-across-storage-versions.md) showed. CRDs are stored as v1beta1, where subresources that all versions share are in `spec.subresources`, and
only those of each version were read.

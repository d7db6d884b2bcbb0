# The status of a custom resource without that subresource was not restored

Found by an independent model tester (area: operator's tools).

## Symptom

After a bad change of the field `status`, `restore` printed "Nothing to restore" and exited with 0.

## Cause

`status` was ignored for all types, although without the subresource it is an ordinary field.

## Fix

`managedFields` shows who has written it. If that is only kubectl or Helm, it is restored like any field, and a change after the plan stops
the restore. If the live status has such a manager and a controller has written it too, it is a conflict. A controller's status is kept, as with
the subresource, and the plan says so. `--repeat-work` restores the status in all cases.

## Cost

A user's own program counts as a controller, so its status needs `--repeat-work`.

## Test

status_test.go and `TestDifferentStatusIsReportedWithoutSubresource` in internal/kube.

## What failed

Always restoring the field was rejected: workflow engines record finished work there, and would repeat it. The first fix only reported the
difference, so a restore of a set, or of an object with another changed field, kept the bad status and exited with 0.

# A different status was reported as unchanged for a CRD without that subresource

Found by an independent model tester (area: operator's tools).

## Symptom

After a bad change of the field `status`, `restore` printed "Nothing to restore" and exited with 0.

## Cause

`status` was ignored for all types, although without the subresource it is an ordinary field.

## Fix

The live status is still kept. If nothing else differs, a named object is a conflict and one in a set is listed as skipped,
with `--raw` as the way to restore it. An update names the difference.

## Cost

A repeated restore of such an object is refused once its controller has written the status.

## Test

`TestDifferentStatusIsReportedWithoutSubresource` in internal/kube.

## What failed

Restoring the field was rejected. Workflow engines record finished work there, and would repeat it.

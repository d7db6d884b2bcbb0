# A Job that was undeleted after an orphan deletion completed without its work

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

A Job with 2 of 4 completions was deleted with `--cascade=orphan` and undeleted. It then counted 4, and deleted its running Pod.

## Cause

The restore kept the counters. The Job controller adds its tracking finalizer to each Pod that it adopts, and so counts the finished ones again.

## Fix

`subtractOrphans` removes the counted orphans from `succeeded` and `failed`, and guards the write with their revisions. It is a conflict
if a `podFailurePolicy` may have ignored a failed one.

## Cost

That conflict, and two reads and a guard for each finished orphan.

## Test

`TestJobDoesNotCountOrphanedPodsTwice` in internal/kube.

## What failed

Writing owner references into the orphans was rejected without a trial. The controller can see the Job first and adopt them anyway,
and Pods that are written before the Job are deleted by the garbage collector.

# A Job that was undeleted during garbage collection repeated the work of its Pods

Found by an independent model tester (area: second fixes of Kubernetes rewinds).

## Symptom

A Job with 80 parallel Pods was undeleted 0.3 s after its deletion. It had up to 141 Pods, and counted 32 or 34 of 80 successes.

## Cause

Inferred from the history, not traced in the controller: after the deletion, it lists the Pods once and removes their tracking finalizers at
its rate limit, also after their adoption. It also syncs the new Job before its cache shows the adoptions.

## Fix

`hasPendingCleanup` makes the Job a conflict if one surviving Pod still has the finalizer, while another is terminating or has lost it
uncounted. The message says to repeat the command when the Pods are gone.

## Cost

The undelete waits for the garbage collector, which needs a running kube-controller-manager.

## Test

`TestJobIsConflictWhileItsPodsLoseTheirFinalizers` in internal/kube.

## What failed

No write can cancel the controller's pending removals, so the adoption cannot be made right. The check needs evidence in the store: it does
not see a cleanup that has written nothing when the plan is made, which looks like a stopped controller. The early sync remains possible
whenever Pods are adopted.

# A Job ignored the success of a Pod that had survived its deletion

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

Jobs were undeleted while the garbage collector had a backlog. Each surviving Pod succeeded, and its Job started another.

## Cause

The Job controller removes its tracking finalizer from the Pods of a deleted Job, and takes a finished Pod without it as counted.
The adoption restored the owner reference and the labels, but not the finalizer.

## Fix

`restoreJobTracking` adds the finalizer to each adopted Pod of an unfinished Job, unless the Pod was finished and without it just
before the Job's deletion began.

## Cost

One more read of each adopted Pod.

## Test

`TestAdoptedPodIsTrackedUnlessItsJobHasCountedIt` in internal/kube.

## What failed

The live phase does not decide it: a Pod that finishes between the deletion and the undelete is uncounted too. A removal that the
controller has already sent when the restore is written can still arrive after it, because it has no precondition. That was not observed.

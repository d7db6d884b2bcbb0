# A plan was quadratic in the number of Jobs whose names shared 40 bytes

Found by an independent model tester of the fix in [delete-all-fails-jobs.md](delete-all-fails-jobs.md), which caused it.

## Symptom

The plan for 800 such Jobs took 35 seconds instead of 0.6.

## Cause

`scanJobPods` listed the Pods under the first 40 bytes of the Job's name, so each Job decoded the Pods of all others.

## Fix

`getPodNamePrefix` uses the name and a hyphen, truncated as by Kubernetes: to 58 bytes, less the longest index suffix of an Indexed Job.

## Test

`TestJobReadsOnlyPodsWithItsGeneratedName` in internal/kube.

## Still open

Jobs whose names share 58 bytes, or 51 if they are Indexed, still read each other's Pods (`TestJobsWithSameTruncatedNameReadOnlyTheirPods`,
an expected failure). A fix needs one listing per prefix and plan.

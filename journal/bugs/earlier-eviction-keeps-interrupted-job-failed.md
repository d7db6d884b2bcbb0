# An interrupted Job stayed failed because of an earlier eviction

Found by an independent model tester of the rewind fixes.

## Symptom

A Job with a TTL of 5 seconds continued after an eviction. Its next Pod was deleted, and then the Job. The undeleted Job did not resume.
It was a regression from [this fix](expired-job-repeats-after-eviction.md).

## Cause

For a Job with an expired TTL, `isFinishedByEviction` accepted any eviction, also one that had not finished the Job.

## Fix

That rule ignores an evicted Pod that had failed, or lost its tracking finalizer, when the Job created another Pod.

## Test

In internal/kube: `TestJobResumesOnlyIfItContinuedAfterEviction`.

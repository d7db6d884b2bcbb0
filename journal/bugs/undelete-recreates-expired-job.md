# An undelete failed after it had recreated a Job whose TTL had expired

A lead of an independent model tester, reproduced by a model developer.

## Symptom

`undelete -n --since` recreated a Job that `ttlSecondsAfterFinished` had deleted. It was deleted again, and the exit code was 1.

## Cause

The TTL counts from the Job's final condition, which the recreated Job keeps.

## Fix

`skipExpiredJob` skips such a Job, unless it is named.

## Cost

The history of the Jobs with a TTL is read one Job at a time.

## Test

`TestJobIsSkippedOnlyIfItsTTLWouldDeleteIt` in internal/kube.

## What failed

The first version skipped every such Job, and so also the ConfigMaps, Secrets and claims that it owned. Removing the TTL was rejected, because the
Job would stay and block the next one of its name. A conflict for a named Job failed `testDeletedAgain` in test/kubernetes, which
uses that case to test the final check of a restore.

## Still open

The Job is still recreated if it is named or has surviving or orphaned Pods, or if the plan has an object that it owns or that is undecodable
(`TestExpiredJobThatOwnsDataIsSkipped`, an expected failure).

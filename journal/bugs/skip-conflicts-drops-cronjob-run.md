# `--skip-conflicts` dropped a CronJob's interrupted run

Found by an independent model tester (area: operator's tools).

## Symptom

A quota made the Job a conflict, and the CronJob was written alone. After the quota was lifted, there was nothing to undelete.

## Cause

Jobs are resumed only for an absent CronJob.

## Fix

`refuseCronJobWithoutRun` makes the CronJob a conflict too. Excluding the Job recreates it without that run.

## Cost

The CronJob stays absent until that conflict is resolved or the Job is excluded.

## Test

`TestCronJobIsConflictIfItsInterruptedJobIs` in internal/kube.

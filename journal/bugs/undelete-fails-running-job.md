# An undeleted Namespace had its running Job marked as failed

Found by an independent model tester (area: kubernetes).

## Symptom

A Job with `backoffLimit: 0` returned with the condition Failed, and never ran.

## Cause

Kubernetes deletes a Namespace's Pods first, and the Job controller counts each as failed. The recreated Job got its last
status, so that finished work is not repeated.

## Fix

`resumeJob` takes the conditions and the failure counts from the Job's last version before the Namespace's deletion began.
Completions stay those of the last version, and a Job that completed is unchanged.

## Cost

One listing of the Namespace's versions for each recreated Job. A real failure during the deletion is forgotten too.

## Test

`TestJobKeepsCompletionsButNotFailuresOfNamespaceDeletion` in internal/kube; `testInterruptedJob` in test/kubernetes.

## What failed

Taking the whole earlier status is simpler, but would repeat the Pods that succeeded during their grace period.

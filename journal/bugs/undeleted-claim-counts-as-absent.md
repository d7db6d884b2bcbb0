# The garbage collector regarded an undeleted claim as absent

Found by an independent model tester (area: kubernetes).

## Symptom

A claim that had owned an object was undeleted. The garbage collector deleted later dependents of it.

## Cause

[Other owners get a new UID](undeleted-owner-counts-as-absent.md). A claim kept its own, because its volume names it.

## Fix

A claim that a dependent outlived gets a new UID too, and `rebindVolume` writes it to `spec.claimRef` of its volume in the same restore. A
volume that is restored later gets the UID of the live claim. Comparisons of volumes ignore the last group of that UID.

## Cost

The claim is a conflict if its volume is excluded or cannot be decrypted. The volume controller watches the two types separately, so the claim
can be Lost until that controller's next resync.

## Test

`TestUndeletedClaimAndItsVolumeAvoidUIDThatCollectorCaches` in internal/kube; `testClaimWithDependent` in test/kubernetes.

## What failed

This was first rejected because an external provisioner derives a volume's name from the UID. It does so only for an unbound claim, which has no data yet.

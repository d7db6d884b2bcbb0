# The restore of a scale-down recreated the claim of a terminating volume

Found by an independent model tester (area: rewinds).

## Symptom

The plan had no warning and the exit code was 0. The claim became Lost, so its Pod could never start. A regression of 40c9d42.

## Cause

Only an absent volume was tested for, and only while the plan was made.

## Fix

`skipClaimWithoutVolume` also skips the claim if its volume is terminating. It is part of the evaluation, so a deletion after the plan
stops the restore. A Released volume with the policy Delete is a conflict, because a provisioner deletes the storage before the object.
Any other recreated claim of a terminating volume gets a warning.

## Cost

The restore is refused until such a Released volume is gone or has the policy Retain.

## Test

`TestClaimOfTerminatingVolumeIsSkipped` and `TestClaimOfReleasedVolumeRequiresRetainPolicy` in internal/kube.

## What failed

The first version tested only the deletion timestamp, and still recreated the claim of a volume that was being reclaimed.

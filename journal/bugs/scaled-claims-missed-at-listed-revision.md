# The restore of a StatefulSet to its listed revision omitted its claims

Found by an independent model tester (area: rewinds).

## Symptom

After a scale-down, a restore to the revision that `revctl changes` lists gave the replica an empty claim, without a message. At a
revision at which the claim was Pending, the restore was refused, even if the volume was gone. A deleted StatefulSet had both faults.

## Cause

Claims were read at the restored revision, but they are created and bound after the version of the StatefulSet that adds their replicas.

## Fix

If the claim was absent or unbound then, `readBoundSource` reads the last intact version of the first bound claim that was deleted
afterwards. It is recreated without the reference to its Pod, or skipped if its volume is gone.

## Cost

One history read for each such claim. A restore can write a claim that is newer than the restored revision.

## Test

`TestRestoreCoversClaimBoundAfterRevision` in internal/kube.

## What failed

Reading the claim before its last deletion was rejected: after a second scale-up and scale-down, that claim is the empty one.

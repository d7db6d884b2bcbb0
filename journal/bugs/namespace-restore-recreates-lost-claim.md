# `restore -n` recreated a scaled-down claim whose volume was gone

Found by an independent model tester (area: rewinds).

## Symptom

The claim became Lost, as the plan warned, and its Pod could never start. `restore statefulset/db` skipped the same claim.

## Cause

`collectReplicaClaims` omitted the claims that were already selected, so its check of the volume did not apply to them.

## Fix

It sets `requiresVolume` in the selected claims of the replicas that the plan adds to a live StatefulSet, unless the plan has the volume.

## Test

`TestRestoreOfNamespaceSkipsScaledClaimWithoutVolume` in internal/kube.

## What failed

Skipping every claim without a volume was rejected: after a Namespace's deletion, a volume with the reclaim policy Delete can only be
restored after its claim. The selected claims of a deleted StatefulSet are still recreated, with the warning.

# A restored StatefulSet got the volumes of a later one with the same name

Suspected by an independent model tester (area: rewinds), and reproduced with a control plane.

## Symptom

A StatefulSet was deleted before its claims were bound. Another with its name was created, and deleted with its claims. The restore of
the first recreated those claims, and the second's retained volumes were bound to them.

## Cause

[`readBoundSource`](scaled-claims-missed-at-listed-revision.md) took the first bound claim with the replica's name, whenever it was created.

## Fix

The restored StatefulSet must have existed when the claim was created or deleted. Any other is skipped. A claim that a later StatefulSet
only inherited, as after an orphan deletion, is still restored.

## Cost

One or two reads for each such claim.

## Test

`TestRestoreSkipsClaimOfLaterStatefulSet` in internal/kube.

## What failed

The first version passed its test and changed nothing under a control plane. A real claim is terminating before its deletion, and its
source then [had no creation revision](foreground-deletion-revives-earlier-claims.md). The test now has that version.

# An undelete from a backup revived a revoked Secret

Found by manual attempts against the planner, and listed by a reviewer (row RW6).

## Symptom

If the deletions of a Secret and of its Namespace or owner had both left the window, `undelete --from-backup` recreated the Secret, although it may have been revoked first.

## Cause

The deletions between the backup and the window count as simultaneous. The plan only said "possibly deleted with".

## Fix

Such a Secret is the choice `revoked-secret`, unless the command names it or selects a set. `--allow-unchecked` answers for all.

## Cost

An unattended undelete of a Namespace from an old backup needs that flag. Three tests that expected the recreation now give an answer.

## The row's seeds

Concurrent-incident 9024385, which omitted a terminating claim, passed before this change; `TestCancellationKeepsClaimOfTerminatingPod` shows that it is kept.
Racing 6042137 passes because [the oracle was relaxed](../changed-tests.md#the-rewind-oracle). The relaxation for racing 8022048 was wrong, and that seed is open.

## Test

`TestUndeleteFromBackupAsksAboutSecretWhoseDeletionHasExpired` in internal/kube.

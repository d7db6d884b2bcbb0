# Undeleting a Secret made a revoked token valid again

Found by an independent model tester (area: kubernetes).

## Symptom

A token that was bound to a Secret failed its review after the deletion, and passed after the undelete.

## Cause

The token names the UID, which a Secret kept.

## Fix

A Secret is recreated with a new last group in its UID. One that cannot be decrypted can neither get that nor be recognized
as a token Secret, so `--raw` needs `--revive-credentials` or `--allow-unchecked` for it.

## Cost

Secrets are sent instead of being copied by the server, so more than 32 MiB of them, or 8 MiB of those above 64 KiB,
need `--in-batches`.

## Test

`testTokenBoundToSecret` in test/kubernetes; `TestEncryptedValueIsRefusedIfRuleCannotBeChecked` in internal/kube.

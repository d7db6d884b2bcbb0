# A restore with --raw recreated an unrelated Secret that was newer than the revision

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

`restore -n shop --raw --allow-unchecked` recreated an encrypted Secret that never had an owner and had been deleted on purpose.

## Cause

A regression: `readUndecodableData` gave the step a source and relied on the evaluation to refuse it, which `--raw` overrides.

## Fix

The step is a final conflict. Its message names `--encryption-config`, an exclusion, and the revision that has the Secret.

## Cost

Without keys, such a restore needs `--exclude` or `--skip-conflicts`.

## Test

`TestEncryptedLaterDataIsConflictInSelection` in internal/kube.

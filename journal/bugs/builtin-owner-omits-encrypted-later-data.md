# Open: without keys, a restored built-in owner lacks its newer encrypted data

Recorded as open by the model developer of [the fix for newer data](restore-omits-later-dependents.md).

## Symptom

That data is neither recreated nor listed.

## Cause

Its owner references cannot be read, and `readUndecodableData` covers only custom resources.

## Fix

None. `--encryption-config` avoids it.

## Test

`TestRestoreOfBuiltInOwnerRefusesEncryptedDataCreatedAfterRevision` in internal/kube.
It is an expected failure.

## What failed

`readUndecodableData` was applied to every owner. On a control plane, `restore -n` of a deleted Deployment was then refused because of an unrelated
Secret that had been deleted with it, as a Helm release record is. That restore must work without flags.

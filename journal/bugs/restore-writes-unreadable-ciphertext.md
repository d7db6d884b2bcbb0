# A restore wrote ciphertext that the API server could not read

Found by an independent model tester (area: kubernetes).

## Symptom

After a rotation, `undelete` exited with 0 and every list of Secrets failed. That happened with the right file if both keys
had one name, with `--raw` in the same case, and with an outdated file before any Secret was written.

## Cause

Keys were identified by the name in the prefix of a value, and the last write counted as proof although its object was
deleted.

## Fix

With `--encryption-config`, old ciphertext is copied only if the first key decrypts it, and a live value must be encrypted
with that key. Values of other types count if the type has none. With `--raw`, a live value of the same key name must be at
least as old as the source: replacing a key rewrites all live values. KMS v2 has key IDs, and needs no such rule.

## Cost

`--allow-unreadable` is needed for the only value that a key encrypts, and with `--raw` for the oldest value of a type.

## Test

`TestKeyIsNotIdentifiedByItsName` in internal/revctl; `TestKeyNameIsConfirmedOnlyByOlderLiveValue` in internal/kube.

## What failed

The API servers' identity Leases would show that none has restarted since the last write. That was rejected, because the
configuration can be reloaded without a restart.

# `kubectl rewind` took an undecodable object for an absent one

Found by an independent model tester (area: kubectl rewind).

## Symptom

While the KMS refused to decrypt, a recreated Secret did not get its owner reference, and the command exited with 0.

## Cause

`readLiveVersion` tested for a decoded object instead of a key, and the update of an absent object is dropped.

## Fix

A live value that cannot be decoded is an error. The same command adds the reference once the KMS works.

## Test

`TestUndecodableObjectIsNotAbsent` in rewind/internal/plugin.

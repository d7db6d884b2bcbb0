# Conflicts were missed for objects stored as JSON, and for the value of a taint

Found by an independent model tester (area: kubernetes).

## Symptom

With `--storage-media-type=application/json`, restores removed a Pod CIDR, a Pod's node and a claim's volume. Restoring a
NoExecute taint with another value evicted a Pod.

## Cause

The check switched on the Go type, which only a protobuf value has. Taints were compared by key.

## Fix

The check switches on the resource. Taints are compared by key, value and device selector, and those of a deleted Node with
its last version.

## Cost

None.

## Test

`TestIrreversibleChangeIsConflictInEachEncoding` in internal/kube.

# Open: what a Kubernetes restore still cannot see

Found by an independent model tester (area: kubernetes).

## Symptom

An adoption by a pruned object, or the assignment of a Pod CIDR, is missed between the last check and the write. A restore
can exceed a ResourceQuota. Without the keys, an undelete misses an encrypted object that the garbage collector has yet to
delete. An undeleted claim that owned something keeps a UID that the collector regards as absent.

## Cause

A guard covers one known key, not a range. Quota is evaluated by admission, which a restore bypasses. Encrypted references
cannot be read. A claim's volume names its UID.

## Fix

None.

## Test

The expected failures in internal/revctl/known_issues_test.go.

## What failed

No fix was built. A guard on a range would fail with every status update in the namespace. Refusing each undelete beside an
encrypted Secret would refuse most undeletes. A new UID for a claim needs a write of its volume in the same restore, and an
external provisioner derives names from that UID.

# Open: what a Kubernetes restore still cannot see

Found by an independent model tester (area: kubernetes).

## Symptom

An adoption by a pruned object, or the assignment of a Pod CIDR, is missed between the last check and the write.

## Cause

A guard covers one known key, not a range.

## Fix

None.

## Test

The expected failures in internal/revctl/known_issues_test.go.

## What failed

No fix was built. A guard on a range would fail with every status update in the namespace.

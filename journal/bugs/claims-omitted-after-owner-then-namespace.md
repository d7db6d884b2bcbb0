# Newer ownerless claims were omitted if their owner was deleted before its Namespace

Found by an independent model tester of the rewind fixes.

## Symptom

A custom resource was deleted, and then its Namespace. The restore of the Namespace recreated it without the newer claims of its StatefulSet, with exit code 0.

## Cause

`listRetainedClaims` tested whether the Namespace was terminating at the owner's deletion, not at the claim's.

## Fix

It also accepts a claim whose own deletion began during that of the Namespace. That includes the claims of a cluster-scoped owner.

## Cost

The restore of a cluster-scoped owner alone is refused while the Namespace of such a claim is absent, as it is for an owned Secret.

## Test

In internal/kube: `TestRestoreCoversOwnerlessClaimsIfNamespaceWasDeletedAfterOwner`, `TestRestoreCoversOwnerlessClaimsOfClusterScopedOwner` and
`TestClusterScopedOwnerOmitsClaimsOfEarlierDeletedNamespace`.

# revctl denied `TYPE/NAME` to a user of one namespace

## Symptom

A user with `/registry/configmaps/shop/` was denied `history cm/x -n shop`, and every restore.

## Cause

A short name is looked up among the CRDs, and an error's hint lists all of `/registry/`. A restore guards the Namespace, and the
store demanded write permission for that guard, against its own rule.

## Fix

A denial of these lookups is ignored, and a guard needs read permission. The rules of a restore still need the Namespace and its
quotas: to skip them would silently weaken the restore. So a denial names its keys.

## Test

`TestRevctlNamesObjectsForUserOfOneNamespace` in test/access.

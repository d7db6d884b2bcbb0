# A negative selector with `-n` pruned cluster-scoped objects

Found by an independent model tester (row RW3).

## Symptom

`restore -n shop -l '!hotfix' --prune` planned to delete the Nodes and ClusterRoleBindings that were newer than the revision.

## Cause

Any selector extended `-n` to the cluster-scoped objects, so that a release's ClusterRoles are rewound with it. Nearly every object satisfies a negative term.

## Fix

Only a selector with a positive term extends the selection. All terms must match, so a cluster-scoped object then matches through that term.

## Cost

`changes`, `diff` and `get` with such a selector omit cluster-scoped objects too.

## Test

`TestNegativeSelectorPrunesNoClusterScopedObject` in internal/revctl.

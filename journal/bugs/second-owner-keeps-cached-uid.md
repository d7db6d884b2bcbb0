# An undelete of several owners kept a UID that the garbage collector had cached as absent

Found by an independent model tester (area: operator's tools).

## Symptom

Two custom resources with a finalizer and one Pod each were undeleted with one command. Only the first got a new UID. The
collector later deleted a Secret of the second, as in [the original bug](undeleted-owner-counts-as-absent.md).

## Cause

Apart from its own steps, a plan knew the references at two revisions: now, and before the first deletion of all its owners.
That missed later owners' Pods, dependents that `--object-only` or `--exclude` omits, those created after a backup, those of an
object whose name was reused, and all Leases.

## Fix

For the owners that would still keep their UID, `readMissingReferences` lists the changes since their first deletion. It reads
each deleted version, each replaced one that was current at an owner's deletion, and the live Leases. If the history after a
backup has expired, a custom resource, Deployment, StatefulSet, DaemonSet or CronJob gets a new UID without evidence.

## Cost

One more listing of the changed keys, of the whole cluster unless all those owners are in one namespace, and those reads.

## Test

`TestOwnerUIDDependsOnReferencesAtItsOwnDeletion` in internal/kube; `TestUndeleteFromBackupRenewsUIDOfOwnerWithLaterDependent` in internal/revctl.

## What failed

A scan for each owner would read a namespace thousands of times. A new UID for every object whose history has expired broke
`TestRestoreFromBackup`, which requires that a ConfigMap keeps its own.

## Still open

Any other built-in object keeps its UID if all its dependents were created after the backup and that history has expired
(`TestUndeleteFromBackupRenewsUIDOfConfigMapWithExpiredDependent`, an expected failure). A restart of kube-controller-manager empties the cache.

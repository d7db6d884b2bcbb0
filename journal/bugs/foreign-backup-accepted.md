# `--from-backup` applied the backup of an unrelated cluster

Found by an independent model tester (area: backup, and separately kubernetes).

## Symptom

With two stores of plain keys, a restore from the other's backup overwrote one key and deleted another.

## Cause

Different cluster ids were overridden by an equal `kube-system` Namespace, and two absent keys were equal.

## Fix

Without that Namespace, the cluster's history must have the backup's last revision with the same commit time, as it has after
`snapshot restore`.

## Cost

A restored store of plain keys refuses the backups of its predecessor once their last revision has left the window. `get
--from-backup` still reads them.

## Test

`TestBackupOfAnotherStoreOfPlainKeysIsRefused` in internal/revctl.

## What failed

An overriding flag was rejected: differences are found by revision, which means nothing between unrelated clusters.

# A restored Node shared a Pod CIDR that was assigned just before

Found by an independent model tester (area: kubernetes).

## Symptom

Another Node got the Pod CIDR between the last check and the write, and both kept it.

## Cause

No guard covered the other Nodes, and the allocator makes its choice in the controller manager's memory before it writes it.

## Fix

A restore that claims a Pod CIDR guards each Node that has none, and has a [range guard](prune-misses-late-adoption.md) against the creation of
Nodes. If a live Node has a Pod CIDR, which shows that the allocator runs, a Node that awaits one is a conflict. Any later Node follows the restored one in the
allocator's watch. The range guard also covers provider IDs, CSI volume handles, CRD kinds and `globalDefault`.

## Cost

Cluster version 4. A Node that never gets a Pod CIDR, beside others that have one, makes such a restore need `--allow-unchecked`.

## Test

`TestUndeleteRefusesPodCIDRAssignedJustBeforeWrite` in internal/revctl.

## What failed

Guards alone miss an assignment that is chosen before the restore and written after it. Restoring the Node without its Pod CIDR was rejected,
because its Pods still have those addresses.

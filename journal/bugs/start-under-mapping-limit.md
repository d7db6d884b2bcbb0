# A member or proxy crashed at its start under `ulimit -v` or `ulimit -d`

Found by an independent model tester (area: huge pages and prefetches). It was never released.

## Symptom

`fatal error: out of memory` under `ulimit -v 3000000`, `ulimit -d 1048576` and `ulimit -d 2097152`, on a machine with 126 GiB. A member of `6b4f00e` started under all three.

## Cause

The advice for [huge pages](../cache-misses.md) grows the heap by up to 2 GiB without touching it. These limits count untouched mappings, and the runtime exits if it cannot grow the heap. The commit limit of `vm.overcommit_memory=2` counts them too; that mode was not run.

## Fix

No advice is given if either limit is finite, or in that mode. A smaller range that fits was rejected: the runtime never unmaps it, and data files need the same address space later.

## Cost

Such a process has no huge pages, even under a generous limit.

## Test

`TestHugePageAdviceFitsResourceLimits` in internal/node.

# `snapshot restore` failed with a bare `too many open files`

A lead, confirmed by an independent model tester of the core, with a hard limit of 64 and a store of 1 GiB.

## Cause

The files have no name until all are written, so that a killed restore leaves no value. Each needs its descriptor until then.

## Fix

Only the refusal: it names the cause and `ulimit -n`, and nothing is written. Naming files early would bring back [the values of a killed process](killed-processes-leave-values.md).
Go raises the soft limit, so only a hard limit below about one descriptor for each 16 MiB is affected.

## Test

`TestStagingNamesTheRemedyForItsDescriptors` in internal/vfs.

# The spare buffers of storage files took an eighth of a small budget

**Found by** repeating `test/resources` with `-memory-budget 268435456` after the three uncharged allocations of an independent model tester (area: stress) were fixed.

**How it showed.** 1 of 10 runs still peaked at 258 MiB. A sampler in the members found a live heap and stacks of 233 MiB, above Go's limit of 230 MiB.

**Cause.** No single allocation was out of bounds. The largest was 49 MiB in three buffers of log files. Up to two spare buffers of 16 MiB came on top of the two unwritten files, whatever the budget, and those already exceed their share of 8 MiB.

**Fix.** The engine keeps no spare buffer if the share is below two files, which is a budget below 1 GiB. The next 14 runs passed, with at most 237 MiB, and at most 205 MiB of live heap and stacks.

Smaller files for small budgets were rejected, because the size of a file also sets that of its dictionary and the thresholds of disk space.

**Cost.** Such a member allocates a buffer for each log file.

**Tests.** `TestSmallBudgetKeepsNoSpareBuffer` in `internal/storage/segment`, and `TestMembersSurviveRandomRequestsWithinTheirLimits` with that budget.

One further run failed because all three probes timed out. All members' logs show pauses of 3.5 s at the same moments, for a minute, on a host that was shared with other tests.

At `13c015f`, the test passed 40 times in a row at its default size, with peaks of 432 to 459 MiB. Only a few builds and single tests ran beside it. It then passed 10 times with 256 MiB, on a busy host.

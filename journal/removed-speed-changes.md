# Speed changes that were removed

## Problem

Commit `33f915e` held a round of work on speed, mixed with fixes. It failed CI, because a member exceeded its memory bound in 1 of 20 runs of `test/resources`, and the work that followed was for correctness alone. The speed changes had added code to the paths of writes, lists and watches that no independent tester had examined.

## Decision

Commit `0675797` removed each change that no fix needed, and restored the published figures of `b848b8a`. The entries below keep their measurements, but describe code that only `33f915e` has.

| Removed | Entry |
|---|---|
| Sending a page while it is read | [page-pipeline](page-pipeline.md) |
| LZ4 blocks, and the changed congestion detector | [watch-batches](watch-batches.md#lz4-in-place-of-the-fixed-tokens), [response-compression](response-compression.md#a-client-without-a-processor) |
| Shared pages and the guaranteed read slot | [watch-catch-up](watch-catch-up.md#a-guaranteed-slot) |
| Concurrent preparation and raw socket reads in proxies | [proxy-cost](proxy-cost.md) |
| Moving leadership off a slow machine | [leader-placement](leader-placement.md) |
| The tuning of the generator | [load-generator](load-generator.md#a-fourth-profile) |

The [scorecard](scorecard.md) was measured with them. [Reused peer buffers](large-values.md) and [the shorter overload queue](proposal-intake.md#the-shorter-overload-queue) have returned. LZ4 blocks, the detector, concurrent preparation, the eviction of taken events and the tolerance for a large catch-up have [returned](watch-path.md#the-returned-changes).

Three changes looked like speed work and stayed, because they keep promises: a proxy's read-ahead of history, without which a resuming watcher never catches up; the limit on forwarded calls, which bounds memory; and [fairness between clients](client-fairness.md).

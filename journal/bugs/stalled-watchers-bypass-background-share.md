# Watchers that received nothing read history without a throttle

**Found by** the scenario `catch-up` (area: watches).

**How it showed.** When 500 watchers started a million events behind and did not read, the write p99 of that step was sometimes more than doubled. No event was lost.

**Cause.** A read is exempt from the background share while its cursor advances at less than 1.5 times the write rate. A watcher's first reads are small, so all but the first were exempt, although they only filled its stream's buffers. Exempt reads also started at once, so 50 lagging watchers hardly shared them.

**Fix.** The first eight reads are never exempt, and an exempt read briefly waits for the other watchers of its range. [The measurements](../watch-catch-up.md#the-start-of-500-stalled-watchers) also show the generator's part.

**Tests.** `TestReadsThatOnlyFillTheBuffersOfAStreamWaitForTheBackgroundShare` and `TestExemptReadWaitsForOtherWatchersOnlyWhileItsDeficitIsSmall` in `internal/watch`.

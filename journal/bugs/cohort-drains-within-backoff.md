# A busy client with one endpoint was shed before its first retry

**How it showed.** With a `BackoffWaitBetween` of 50 ms, a burst of calls to a slow member [timed out](../shedding-check.md).

**Cause.** The two pings of a cohort were 30 ms apart, which is less than that backoff.

**Fix.** They are 90 ms apart.

**Test.** `TestBusyClientIsNotDrainedWithinSupportedBackoff`.

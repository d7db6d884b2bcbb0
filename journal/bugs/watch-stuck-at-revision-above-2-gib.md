# A watch could not pass a revision above 2 GiB

**Found by** independent model testers (areas: stress, scale).

**How it showed.** After one deletion of over 2 GiB of values, a watcher with `prev_kv` and without `fragment`, as in kube-apiserver, ended with ResourceExhausted at each attempt, together with the other watchers of its stream.

**Cause.** The revision needs one gRPC message, whose length has 31 bits. The error of the send ended the stream.

**Fix.** When the measurement exceeds that limit, only that watcher ends, with the compacted error and the next revision. Clients list again after it.

**Cost.** The watcher misses those events, and is told so. It still waits for the measurement.

**Test.** `TestRevisionAboveTheMessageLimitEndsOnlyItsWatcher` in `internal/watch`.

# A time among lost writes selected an older state

A model tester restored an archive `--at` a time shortly before `attest --members-lost`. It got the last write of the
survivor, which was older than points that the same archive had for earlier times.

**Cause.** The jump of a restore is dated at its predecessor, and `ResolveTime` refuses the times that select it. The jump
after a loss has the present time, so the times before it selected its predecessor, in the cluster as well.

**Fix.** A time after a revision whose successors were skipped is a `HistoryGap`. It changes no stored data.

Test: `TestResolveTimeRefusesTimesOfLostWrites`.

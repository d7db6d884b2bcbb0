# A true `--disk-not-restored` lost writes

**Found by** an independent model tester.

**Cause.** The statement excludes a copy, but not a lost log, a zeroed tail or an unfinished catch-up.

**Fix.** A flag in the log's groups records each of these until the log is complete. While it is set, the statement is neither advised nor accepted.

**Cost.** A torn write leaves the same bytes as a lost tail, so it is refused too.

**What failed.** The first fix missed a second loss of the log while the marker of the first one existed. Two of 3,000 seeds showed that.

**Rejected.** `synced-end` on every voter adds a write to each sync, and a power loss drops it.

**Tests.** `TestScenarioDamagedLogCannotBeAttested`, and two planted bugs.

# With two survivors, the advice to omit the damaged one could lose writes

**Found by** a model's reading of the code, as a lead.

**How it would show.** A rescue that met damage failed and advised omitting that member from `--endpoints`. The other survivor's backup then succeeded, without the writes that only the damaged one had.

**Cause.** A damaged member sent no manifest, so its log was never compared, and the advice stated no cost.

**Fix.** That of [the rescue that took the last copy out of service](rescue-quarantines-last-copy.md): a damaged survivor is ranked like any other. If it is the most recent, the command fails, writes no file, and says when another survivor's backup is complete.

**Cost.** None.

**Test.** `TestRescueDoesNotFallBackFromDamagedSurvivorToOlderOne` in test/backup, which was written after that fix.

**What remains.** The writes that only a damaged survivor has can be copied only key by key.

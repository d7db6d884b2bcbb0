# A leader with the right hash stayed unconfirmed on slow links

**Found by** reading the [fix that pauses the elapsed time](unconfirmed-copies-expire.md), which caused it. Reproduced in the simulation.

**How it showed.** Two of five voters had diverged, and the reports of the two other right ones took a second. On an idle cluster, the leader still served nothing after 30 s.

**Cause.** Members sample their hash once per second of elapsed time, which the unconfirmed leader had paused. That left only the sample after the last entry, and the leader had appended another idle entry before each report arrived.

**Fix.** Members also sample before each entry that has no command and leaves the elapsed time unchanged. They keep eight samples, so a report may take about 4 s. Samples are not replicated state.

**Cost.** None. Released versions take no such samples, so they confirm a pausing leader only after a write.

**Test.** `TestScenarioDelayedReportsConfirmHashWhileTimeIsPaused` in `internal/simulation`.

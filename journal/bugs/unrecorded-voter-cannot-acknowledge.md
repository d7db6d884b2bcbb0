# A voter that could not acknowledge prevented its own absence record (partly open)

**Found by** an independent model tester (core), as a regression of [the indirect pings](reachable-voter-recorded-as-absent.md).

**How it showed.** The link between leader A and voter C was cut for 36 s, and the disk of C was full or frozen. A or B rebooted, and no write succeeded again.

**Cause.** C answered the pings unless a write of its log was stalled. Without a leader it writes nothing, so it never was. No record was made, and the rebooted member needed C to store a term or an entry.

**Fix.** A voter answers a ping only after a durable write of its log, and only while its free space is above the margin. If nothing else is queued, it rewrites the log's end marker, which does not grow the log as a repeated hard state would.

**Safety.** Only the times at which the record is made and cleared change (`rejoin/doc.go`).

**Cost.** One sync per ping on the disconnected voter. A nearly full voter is recorded even if its backlog would fit.

**Tests.** The two `disconnected` cases of `TestScenarioVotersThatCannotReplaceRebootedOneAreAbsent`, and `TestRewriteEndMarkerPreservesVerification`.

## Still open

A healthy C is not recorded however far it lags. After a reboot of A, the barrier needs C, so writes wait for its catch-up: over 45 s for 110 MB at 20 Mbit/s. If C has no room for the backlog, they wait for space. `TestRebootedVoterNeedsNoCatchUpOfDisconnectedOne` is expected to fail.

| Option | Result |
|---|---|
| Record a voter that lags, or remove the pings | On a busy cluster, the loss of A stops B and C until an operator attests. That is worse than a wait that ends by itself |
| Relay the probes of A through B, and fence while B leads | Not tried. A fence deposes a leader, so it needs a rule for when a barrier is too slow |

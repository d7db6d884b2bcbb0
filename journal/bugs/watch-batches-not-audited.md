# WatchBatches wrote no audit line

A lead of an independent model tester.

**Cause.** `needsAudit` lists the calls that read hidden history, and lacked this one, which always can.

**Fix.** While authentication is enabled, each such stream is audited with its watchers, by the server of its client.

**Test.** `TestWatchBatchesIsAudited` in test/access.

**Cost.** One line for each stream.

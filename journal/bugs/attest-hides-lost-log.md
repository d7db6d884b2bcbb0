# After an attestation, the rescue of a survivor without its log succeeded

**Found by** an independent model tester (operator's tools), as a gap in [the first fix](rescue-succeeds-after-lost-log.md).

**How it showed.** The survivor restarted without its `.wal` files, and the operator ran `member attest`, as `revctl status` advised. The rescue exited with 0, and had none of 20 keys.

**Cause.** The loss was inferred from a commit index of zero on an untrusted member. An attestation grants trust. A leader can also raise the commit index, and fail before it has refilled the log.

**Fix.** A start that finds a checkpoint and an empty log, or a log that begins after the checkpoint, creates the marker `log-lost`. The member removes it once it has applied an entry of its own.

**Cost.** An empty file, which earlier versions ignore.

**Test.** `TestRescueReportsLostLogAfterAttestationUntilMemberHasCaughtUp` in `test/backup`. The failure of the leader has no test of its own.

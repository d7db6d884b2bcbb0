# An applied restore failed with an error that means "not applied"

**Found by** an independent model tester (area: record).

**How it showed.** `ApplyRestore` with over 1 MiB of writes returned `no leader` or `member is catching up`, and all its keys were written.

**Cause.** `superviseStream` ends a stream when its member loses the leader or stops serving. That suits a watch, but `RestoreStream` and a migration's `ApplyStep` may already have proposed their write.

**Fix.** These two streams end by themselves, with the result of their proposal. Converting the two errors to a timeout would have been true too, but would discard an answer that usually arrives.

The other errors of writes were traced by reading:

| Path | Result |
|---|---|
| Unary calls that require a leader | Already converted to a timeout |
| `ExecuteTxns` ending with `there is no connection available` | Sent only after the results of all started transactions |
| A member that forwards after a refusal | Its refusals all precede the proposal, also in `MemberAdd` |
| gRPC asking a session for a second connection | Only for a call that the server has not accepted |
| An error after apply, while ranges are read | Always `the transaction was applied, but ...` |
| An oversized dry run of a restore, forwarded | **Wrong the other way:** reported as applied. It now counts as a read |

**Cost.** A streamed restore without a leader can take the full 7 s to fail.

**Test.** `TestProposedRestoreStreamIsNeverReportedAsNotApplied` and `TestOversizedForwardedDryRunIsNotReportedAsApplied` in `internal/api`.

# A member reported the end of its recovery before it had stored that

**Found by** simulation seeds 77001948, 77027130, 77033921 and 77039055 of 40,000, at `989263b3` with `-tags invariants`.

**How it showed.** A member that had lost its data caught up, logged `log is complete`, and set `revstore_log_trusted`. It crashed
0 to 5 ms later, or was paused until its crash, together with others. At its next start it counted as a lost disk again, and the cluster
waited for an attestation, although by every report only reboots had happened. Nothing was lost.

**Cause.** `markTrusted` published the status at once, and only queued the write of the log's *complete* flag. A stalled disk widens that window
without a bound. Votes were never affected, because the same step writes the flag before it releases them.

**Fix.** The status, the metric and the message follow that write. So do the member's first proposal and the confirmation of its id.
The reports of the rejoin protocol are unchanged: they describe the log's entries, which are durable.

**Cost.** An unverified member serves one sync later.

**Test.** `TestScenarioPowerFailsWhenMemberReportsCompleteLog`. The four seeds pass too, but they take other paths now.

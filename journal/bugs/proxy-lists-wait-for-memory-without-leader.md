# Without a leader, lists through a proxy failed one group after another

**Found by** an independent model tester (clients).

**How it showed.** Two of three members were killed. Of 120 concurrent lists through a proxy, the last failed after 23 s, not the promised 7 s.

**Cause.** The [limit on the wait for a slot](proxy-calls-wait-for-slots-without-timeout.md) missed the queue before it. Four lists fit the memory for responses, and each group that failed counted as progress of that queue.

**Fix.** A forwarded call that gets its memory after 3 s, while the link reaches no leader, fails at once as not sent. That also covers `RangeStream`, backups, and a member that forwards.

**Cost.** A serializable read or a backup that has waited that long fails too, although a member without a leader could answer it. Clients can repeat it.

**Test.** `TestForwardedListsThatWaitForMemoryFailInTimeWithoutServer` in `internal/api`.

# Behind a stalled member, lists through a proxy failed one group after another

**Found by** an independent model tester (gateway), in an [earlier fix](proxy-lists-wait-for-memory-without-leader.md).

**How it showed.** The proxy's only endpoint heard its leader but could not reach it. 40 concurrent lists failed in groups of four, 7 s apart.

**Cause.** A queued call expired only if the server was silent or reported no leader.

**Fix.** It also expires if the server confirms no barrier and its last call has timed out. A late barrier alone was rejected as the condition: behind a proxy with a slow link, lists still succeed.

**Cost.** A serializable read that has waited 3 s in that queue fails too. Clients can repeat it.

**Test.** `TestQueuedCallExpiresAfterTimeoutOnStalledSession` in `internal/upstream`.

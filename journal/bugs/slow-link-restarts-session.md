# A proxy on a slow link kept replacing its healthy session

**Found by** an independent model tester (area: fixes of the proxy), in the fix for [a member that cannot serve](proxy-stays-on-member-that-cannot-serve.md).

**How it showed.** Behind a buffering relay at 2 Mbit/s, a proxy opened a new session every 3.5 s, and never passed a revision of 5 MB.

**Cause.** A barrier that was incomplete for 2 s counted as a stall. Its completion only waited in the connection, behind the revision. A new connection had no such backlog, so it looked better, and started the revision again.

**Fix.** After those 2 s the session sends a health check on the same connection. It is stalled only if that answer overtakes the barrier's. Asking the same server on a second connection was rejected, because behind a load balancer that can reach another member.

**Cost.** A real stall is detected one round trip later.

**Test.** `TestLinkKeepsSessionWhoseBarrierWaitsBehindResponses` in `internal/api`.

# A member without a leader refused renewals that it could forward

**Found by** an independent model tester (clients).

**How it showed.** Connections to a follower's peer port were cut, while it could still reach the others. Clients that listed only this member lost 15 of 15 leases of 6 s. With the fix they lost none.

**Cause.** clientv3 sets `hasleader` on every renewal stream, so the member refused the stream before its fallback could act. The fallback's tests used plain gRPC streams.

**Fix.** For renewal streams, a leader that the fallback reaches counts as the member's own. The check starts the fallback's link and does not wait for it, so an isolated member refuses as quickly as before, and an idle stream still ends 3 s after the cluster loses its leader. Exempting renewals altogether was rejected, because `KeepAlive` with `WithRequireLeader` depends on that error.

**Cost.** A member that has renewal streams connects to another member during an election.

**Tests.** `TestMemberWithoutLeaderKeepsRenewalStreamWhileFallbackReachesOne` and `TestIdleRenewalStreamOutlastsWatchOfMemberWithoutLeader` in `internal/api`.

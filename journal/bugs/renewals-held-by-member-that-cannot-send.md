# A member that could not send held renewals until their leases expired

**Found by** an independent model tester (clients).

**How it showed.** A follower's outgoing connections were cut, while it still heard its leader. Clients that listed all three members lost 4 of 15 leases of 6 s. With the fix they lost none.

**Cause.** A member sent its client to another endpoint only when it knew no leader. This one knew its leader, and neither its proposal nor its fallback could arrive.

**Fix.** A follower whose fallback reaches nobody tries a read barrier for 250 ms, and ends the stream if that fails too. A proxy passes such a refusal on, and does not repeat the renewal on the same session.

Ending the stream whenever the fallback is disconnected was tried first, but it never lets a slow or sole member finish a renewal.

**Cost.** One read barrier at a time while renewals are late. Its timeout [has since changed](renewal-redirect-comes-too-early-or-late.md).

**Tests.** `TestFollowerThatCannotSendEndsStreamWithUnansweredRenewal` and `TestProxyPassesOnRedirectOfItsMember` in `internal/api`. `TestSlowFollowerWithoutFallbackAnswersRenewal` guards against that first version.

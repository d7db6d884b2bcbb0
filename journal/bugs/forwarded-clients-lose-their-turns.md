# A member's forwarded clients lose their turns (open)

**Found by** a developer, from a lead that nobody had reproduced.

**How it shows.** A lagging member forwards the scans of 60 busy connections. The scan of an idle connection takes 8 to 10 s, and under 0.2 s if all use the serving member directly.

**Cause.** The receiving member drops a forwarded client's identity with its last call, and a new identity is last in every queue, as [in the gateway](gateway-clients-share-quotas.md).

**State.** `internal/grpcserver` must keep the identities between calls.

**Test.** `TestForwardedCallsOfOneConnectionKeepItsIdentity` in `internal/api` is the expected failure.

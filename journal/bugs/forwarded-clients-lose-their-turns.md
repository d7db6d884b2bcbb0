# A member's forwarded clients lost their turns

**Found by** a developer, from a lead that nobody had reproduced.

**How it showed.** A lagging member forwarded the scans of 60 busy connections. The scan of an idle connection took 8 to 10 s, and under 0.2 s if all used the serving member directly.

**Cause.** The receiving member dropped a forwarded client's identity with its last call, and a new identity is last in every queue, as [in the gateway](gateway-clients-share-quotas.md).

**Fix.** The connection of a forwarding member keeps the identities of its last 4,096 to 8,192 clients. The scan then took under 0.2 s.

**Cost.** Those entries are outside the memory budget. A client whose entry was dropped waits like a new connection, once.

**Test.** `TestForwardedCallsOfOneConnectionKeepItsIdentity` in `internal/api`.

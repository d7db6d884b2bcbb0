# A revoked certificate kept its connections

**Cause.** Only the handshake read the revocation list and the authorities. A watch, or a member's copy of the log, continued forever.

**Fix.** Each second, new connections are verified against the current files, and all of them after a change. That includes those that a member has dialed: Raft's messages flow in that direction, so closing the accepted ones alone would keep feeding a revoked peer. The set holds weak pointers, so four kinds of owner need no hook in `Close`.

**Rejected.** Closing on expiry, which would turn a late renewal into an outage. Closing while the list is unreadable, which a non-atomic write causes.

**Tests.** `TestRevokedClientLosesItsConnections`, `TestRevokedPeerReceivesNoWrites`.

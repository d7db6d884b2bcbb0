# Calls within `--max-concurrent-streams` were refused

**Found by** an independent model tester (area: reports).

**How it showed.** With a limit of 100, and watches that were opened and canceled on the same connection, about 6% of the puts failed with REFUSED_STREAM.

**Cause.** The limit counted streams that the client had reset, until their handlers returned. For the client they were closed.

**Fix.** The advertised limit applies to open streams. Open and reset calls together are still limited to 65,536, which bounds a flood of resets.

**Cost.** With a lower limit, a connection can have more running handlers than that limit.

**Test.** `TestResetCallsDoNotCountTowardTheAdvertisedLimit` in `internal/grpcserver`.

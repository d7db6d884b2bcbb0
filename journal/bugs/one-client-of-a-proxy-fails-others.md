# One client of a proxy made other clients' calls fail

**Found by** independent model testers (areas: remainder, stress, leads).

**How it showed.** A client that stopped reading a list made the member close the proxy's connection, with everybody's writes. 1,500 sorted lists of one client had 86 of another's 100 point reads refused. A bulk load of 8 MiB was refused although it fitted the budget.

**Cause.** A member sees a proxy as one client, for its quotas and for the disconnection of a stalled reader. The proxy's queue of writes had a fixed limit of 4 MiB.

**Fix.** A proxy marks its calls as sharing a connection, and the member then ends only the stalled call. The proxy's clients take turns for 512 forwarded unary calls, which is half of a member's lowest limit. Its queue has the share of pending writes.

Giving each of a proxy's clients its own quota on the member, as for a forwarding member, was rejected: on the client port, anybody could multiply a quota that way.

**Cost.** Beyond 512 concurrent forwarded calls, further ones wait in the proxy. Two flooding proxies can still fill a small member's limit together.

**Test.** `TestDisconnectingACallOfASharedConnectionKeepsTheOthers` in `internal/grpcserver`; `TestFloodOfForwardedCallsLeavesTurnsAndQuotaToAnotherClient` and `TestLinkQueuesWritesUpToItsConfiguredLimit` in `internal/api`.

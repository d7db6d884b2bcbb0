# One client's watchers stopped all watchers of a proxy

**Found by** an independent model tester (area: clients and connectors).

**How it showed.** A direct client used up a member's memory for watchers. A proxy with 200 watched keys then had its whole subscription refused, ten times a second, and its running watchers got nothing.

**Cause.** The new limit on watchers charged a delta stream's ranges to the same total. A comment claimed that the proxy would try another server, but [it never did](proxy-stays-on-member-that-cannot-serve.md).

**Fix.** Delta streams may exceed that limit by a quarter, which watchers cannot take. Moving alone would not suffice, because a leaking client that reconnects fills every member.

**Cost.** Up to 1/64 of the budget. Enough proxies with many ranges can still fill it, and then move.

**Test.** `TestWatchersAndTheirKeysAreChargedToTheBudget` in `internal/api`. Its first selection now fits the reserve, and its second is refused.

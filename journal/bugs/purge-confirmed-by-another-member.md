# A purge through a proxy was confirmed for a member that was down

**Found by** an independent model tester (backup).

**How it showed.** The proxy's member crashed while `revctl purge` waited. The command printed "Every member has erased the purged versions", and the value was in the stopped member's files.

**Cause.** revctl took the proxy for the member whose id was in its forwarded status, checked that id once, and then polled `GetRetention`, whose response named no member. The proxy failed over, and another member's answer was counted.

**Fix.** The response carries the id of the member that answers. If another member answers, revctl continues at the expected member's advertised URLs.

**Cost.** One field. A member of an earlier release omits it, and is identified by a status call on the same connection before each poll.

**Test.** `TestPurgeCountsNoConfirmationOfAnotherMember` in internal/revctl.

**What failed.** That status call alone was the first fix. It made the reproduction pass, but a proxy can change its member between the two calls.

# A client with a password loses its lease beside a proxy that cannot send

**Open.** The cause is not established, and no fix has been tried.

**Found by** a full run of the checks, in which seed 28 of `TestClientsWithPasswordLeaveServerThatCannotRenew` failed. The client has two proxies, one of which can receive from the members but not send to them, and loses a renewed lease of 10 s.

The test runs in virtual time, but its seed does not fix the scheduler's or the client's choices. That seed failed 31 of 397 runs at `cfc34721`, and 43 of 435 at `79402829`, so the bug is older than the changes between them.
The test's other five cases passed 171 of 171 runs each.

**Test.** `TestClientWithPasswordAlwaysLeavesProxyThatCannotSend` runs that seed unchanged, and reports a loss as an expected failure.

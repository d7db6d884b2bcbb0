# A watcher on a proxy received a write that preceded it

**Found by** an independent model tester.

**Symptom.** A watch without a start revision received a write that the same proxy had acknowledged before: 23 of 24 times behind a member that forwarded its calls, and 2 of 1,500 just after a busy proxy had moved.

**Cause.** The proxy waited only for the revision of its upstream server, which in both cases had not applied the write.

**Fix.** If that revision is below one that the proxy has returned, it also waits for a barrier. Reads already did.

**Test.** `TestWatcherOfProxyStartsAfterTheRevisionsThatItHasReturned`.

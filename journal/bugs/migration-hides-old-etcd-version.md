# A migration hid an old etcd's version from kube-apiserver

**Found by** an independent model tester (migration).

**How it showed.** With etcd 3.5.7 behind revstore, a consistent list at revision 425 lacked an object that was created at 423.

**Cause.** That etcd can answer a progress request before earlier events. kube-apiserver avoids the feature below 3.5.13, but revstore reports its own version while it forwards watches.

**Fix.** `follow` and `cutover` refuse a source with an address older than 3.5.13. `abort` does not, so that it can always remove a fence.

**Cost.** An older etcd must be upgraded or imported. An address that is down at the start is checked only when a session uses it.

**Tests.** `TestSourceWithOldMemberIsRefused` in test/migration.

**Rejected.** Reporting the source's version: the API server would keep its workaround after the cutover, and the source's members can differ.

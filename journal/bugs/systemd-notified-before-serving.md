# systemd got `READY=1` before the member served

**Found by** an independent model tester.

**How it showed.** For up to 0.6 s after the notification, `/readyz` returned 503, so a dependent unit could start too early.

**Cause.** The notification followed the opening of the listeners. That was deliberate: a member may need others that an operator starts only after `systemctl start` has returned.

**Fix.** A member or proxy notifies once it serves and knows a leader. To keep sequential starts working, it also does after 10 s without a leader, and after a minute in any case, below systemd's default timeout of 90 s.

**Cost.** `systemctl start` takes 10 s for a member whose cluster has no majority yet.

**Tests.** `TestInitSystemIsNotifiedOnceTheServerIsReady` and `TestInitSystemIsNotifiedWhileOtherMembersAreAbsent` in `cmd/revstore`.

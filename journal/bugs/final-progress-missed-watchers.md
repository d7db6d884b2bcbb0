# A graceful restart still ended some idle watchers as compacted

**Found by** an independent model tester (area: clients) at `b70f9a8`. Its script was lost. Reading the [earlier fix](idle-watcher-compacted-at-restart.md) gave three causes, and real processes showed the first two.

**How it showed.** A watcher that had missed nothing received no final progress, and resumed at a discarded revision.

| Cause | Fix |
|---|---|
| clientv3 resumes a watcher without events at the revision of its creation, and the server assumed the next one. A purge or the hourly erasure of an idle store discards exactly that revision | The server assumes what clientv3 does |
| The older half of the window was counted in revisions. After a burst of writes, or before the window first moves, a revision of the newer half can be about to expire | A revision that is older than half of the retention also counts. Members report that boundary to proxies in a new field, which older releases ignore |
| Watchers were selected before the last poll, so one that only had filtered events to skip was not current yet | They are selected after it. This has no test of its own |

**Cost.** More watchers get a response without events that they have not asked for. kube-apiserver turns it into a bookmark. The alternative is the compacted error and a new list.

**Tests.** `TestWatcherCreatedAtPurgedRevisionSurvivesRestart` and `TestWatcherAfterBurstReceivesProgressInOlderHalfOfWindow` in `cmd/revstore`.

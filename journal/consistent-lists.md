# Progress notifications for consistent lists

## Problem

For a consistent list, kube-apiserver reads the current revision and waits until its watch cache has reached it. The cache of an idle
resource advances only with a progress notification. The API server requests one at once, but the next only 100 ms later. So a list that
came 20 ms after another took 80 ms, on etcd too.

## Options

| Option | Verdict |
|---|---|
| Notify every `progress_notify` watcher every 5 ms | A probe had medians of 3.6 to 4.9 ms. But every resource of every API server would get 200 notifications a second for as long as anything is written |
| Repeat the answer to the request, which covers the whole stream | Rejected on paper. It would reach watchers without `progress_notify`, and a client could take it for the answer to its next request |
| For 125 ms after a request, notify the stream's `progress_notify` watchers of each new revision | Built first, with medians of 1.8 to 1.9 ms. It fails Kubernetes' `RunTestConsistentList`, which requires that a write after a consistent list does *not* advance the cache |
| The same, triggered by the heartbeats of ReadIndex, which every member sees | Rejected on paper. They do not tell which revision the read returned, and proxies and leases cause them too, so that test would fail now and then |
| **In those 125 ms, notify only up to a revision that a client has read** | Chosen. The 125 ms cover the time in which the API server cannot ask again |

The API server reads the revision with a default Get of the resource's prefix, which is no key. So a server treats each such read of a missing
key that starts with `/` as a probe. clientv3 spreads reads over all endpoints, so the server sends the probe's revision to the others: as gossip
between members, and as `read_revision` on delta streams. It does so only if the revision has risen, and at most every 2 ms. A lost notice costs
the old 100 ms.

A stream registers for one wake-up, and pauses for 1 ms after a notification, so an idle cluster runs no timer and sends nothing. A stream with more
than ten such watchers pauses longer in proportion. A notification is built under the hub's mutex, and only for a watcher that has taken every event,
so it cannot overtake one.

A proxy learns of revisions outside its ranges only from heartbeats, every 250 ms. It already sent a new `sync_id` for each progress request, so
that opens the same 125 ms on its delta stream, also along a chain.

## Result

kube-apiserver 1.34.3 lists Secrets 100 times, 20 ms apart, while another client creates ConfigMaps. Three members on one busy host, three
runs each. The last column ran later than the others, which alternated. Medians in ms, and the highest 90th percentile:

| Endpoints | etcd 3.7.4 | `c534272` | Each new revision | Read revisions |
|---|---|---|---|---|
| All members | 80.1, 80.1, 80.1; 81.6 | 80.1, 80.1, 80.1; 81.7 | 1.9, 1.8, 1.9; 2.4 | 2.7, 2.1, 1.9; 6.0 |
| One proxy | | 80.1, 80.1, 80.1; 81.5 | 2.6, 2.1, 2.0; 3.4 | 3.0, 2.2, 2.2; 5.4 |
| Two proxies, so that the read and the watch can use different ones | | 80.1, 80.2, 80.0; 81.1 | 3.9, 2.5, 2.2; 7.2 | 2.9, 2.2, 2.2; 4.0 |

kube-apiserver 1.37 had 2.9 ms in one run on all members. A proxy of `c534272` on new members, and a new proxy on old members, work and have 80 ms.

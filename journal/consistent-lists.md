# Progress notifications for consistent lists

## Problem

For a consistent list, kube-apiserver reads the current revision and waits until its watch cache has reached it. The cache of an idle
resource advances only with a progress notification. The API server requests one at once, but the next only 100 ms later. So a list that
came 20 ms after another took 80 ms, on etcd too.

## Options

| Option | Verdict |
|---|---|
| Notify every `progress_notify` watcher every 5 ms | A probe had medians of 3.6 to 4.9 ms. But every resource of every API server would get 200 notifications a second for as long as anything is written |
| Notify after each linearizable read | Rejected on paper. The read often reaches another member than the watch, and most reads belong to no list |
| Repeat the answer to the request, which covers the whole stream | Rejected on paper. It would reach watchers without `progress_notify`, and a client could take it for the answer to its next request |
| **For 125 ms after a request, notify the stream's `progress_notify` watchers of each new revision** | Chosen. It covers exactly the time in which the API server cannot ask again |

The stream registers for one wake-up by the next revision, and pauses for 1 ms after a notification. So there is no timer while the revision is
constant, and a request causes at most 125 notifications for each watcher. A stream with more than ten such watchers pauses longer in proportion.
A notification is built under the hub's mutex, and only for a watcher that has taken every event, so it cannot overtake one.

A proxy learns of revisions outside its ranges only from heartbeats, every 250 ms. It already sent a new `sync_id` for each progress request, so
the delta stream applies the same rule after that. This needs no new field, and passes through chains. The creation of a watcher opens that
window too, which costs at most 125 responses without events.

## Result

kube-apiserver 1.34.3 lists Secrets 100 times, 20 ms apart, while another client creates ConfigMaps. Three members on one busy host, three
alternating runs. Medians in ms, and the highest 90th percentile:

| Endpoints | etcd 3.7.4 | `c534272` | Now |
|---|---|---|---|
| All members | 80.1, 80.1, 80.1; 81.6 | 80.1, 80.1, 80.1; 81.7 | 1.9, 1.8, 1.9; 2.4 |
| One proxy | | 80.1, 80.1, 80.1; 81.5 | 2.6, 2.1, 2.0; 3.4 |
| Two proxies, so that the read and the watch can use different ones | | 80.1, 80.2, 80.0; 81.1 | 3.9, 2.5, 2.2; 7.2 |

# An independent check of the archive's loader, the undelete of a Namespace, and proxies

A model that wrote none of the code ran the real programs of 5788c6db on a loaded host, with data on tmpfs. It found no
lost write and no wrong read, and one older omission in a plan.

## Restore from the archive

Five histories had 24,000 to 50,000 revisions: a hot key, keys that are deleted and recreated, Txns of up to 128 writes, range
deletes, empty, random and 1 MiB values, leases and restores. They differed in an empty or filled base, a purge before or
after it, an archiver that was away, a gap, and `GOMAXPROCS` of 1, 2 or the default.

| Step | Compared with the source | Result |
|---|---|---|
| Restore of three members | 123,000 to 548,000 answers for each history: all events with previous values and times, history by namespace, past lists and counts. Also all keys and leases | Equal |
| More writes, then a kill of all; a wiped member; a purge; expiry; a backup and its restore | The same, or the part that the step retains | Equal |
| A purge on the source, or on the restored cluster | Marked keys and values in one member's files | None remains |
| `--at`, after a gap | 9,409 keys and values | Equal |
| 11 kills of `revctl` | | After nine, a repeated restore gave the same hash. Two came while the files got their names: the member refuses the directory, and so does a restore until it is deleted |
| Five full disks, six damaged files | | Nine errors that left no file. Two of the files were tables, which a restore does not read |
| `strace` | | Every file and their directory are synced before `identity` is written. No power was cut |

The error for a full disk names `/proc/self/fd/11`, not the data directory.

## Undelete of a Namespace

32 histories had a retained, deleted or rebound volume, Pods of similarly named namespaces, and a Node, a ConfigMap or a Pod
elsewhere that the Namespace owned. Three commands printed the same plan from the window, with `--archive`, and with
`--archive` after a purge. That held without tables, and with 8 to 25 index files.

All plans omitted a Pod of another namespace that the Namespace owned, and did not list it, against rules 3 and 7. The
filter dates from 77172367. Reading those Pods once the scope has grown would not find a Pod that is the only such
dependent. It would also count every deleted Pod towards the limit of a plan, and so refuse the far more common Namespace
that owns a ClusterRole in a busy cluster. So it is a [known issue](../docs/known-issues.md#kubernetes-rewinds).

## Proxies and watches

- In six runs, 85 watchers of a proxy received 159,000 events that equal a model's. Each run had three deletions of about
  15 MB, each followed at once by the kill of a member. Ranges, filters, `prev_kv`, fragments and users differed, others
  cancelled, and one stalled until the end. The restricted user was always refused the wider range.
- Beside 3,000 concurrent sorted scans of one client, another client's scan through the same proxy took 65 to 99 ms. With
  cab6a331 it took 9.0 to 9.6 s. So the claim in [changed-tests](changed-tests.md#floods-and-large-revisions-on-a-proxy) holds
  beyond the 512 slots, which its test does not fill. Both tests of that entry fail when their fix is removed.
- An exempt watcher can join a read that is not exempt, so I expected reconnecting watchers to starve it. They did not. With
  1,000 writers on two processors and 0, 16 or 100 streams that reopened every 300 ms, three watchers made up 150,000
  revisions in 3 to 6 s (five runs), and in 3 to 7 s with cab6a331.

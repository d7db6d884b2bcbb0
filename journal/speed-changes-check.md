# Check of the changes for speed

Dissemination, busy proxies, pulled entries, snapshots from several members and side files engage only under large values or slow syncs, which
`revbench faults` does not produce. This check ran them as separate processes, on successive commits from a88923d3 to 60a17f54.

## Method

Three or five members and two to four proxies ran in network namespaces. Clients wrote incompressible values of 8 to 64 KB, half of them with the
prefix `k8s:enc:aesgcm:v1:`, beside transactions, leases, restores, lists and watches. The offered rate was 15 to 60 MB/s, and 1 to 8 MB/s in four runs. A model was built from the events, and
every response and watcher was compared with it. The checker found a write that was altered in the record on purpose.

The faults were kills, stops, pauses, wipes, old copies, damaged files, partitions (also one-way, and between followers only), narrow links, reset connections, transfers
and a replacement. A power loss shut down ext4 without a flush, in three runs with syncs delayed by 5 to 8 ms. Three runs had users and permissions, two upgraded
from cab6a331, and one moved members between the two builds with `--hold-cluster-version`.

| In 21 runs | Count |
|---|--:|
| Faults | 285 |
| Calls, and acknowledged writes among them | 1,670,000 and 956,000 |
| Events compared | 3,590,000 |
| Records that the leader omitted, and sent on request | 17 GB and 41 MB |
| Pulled entries, and installed snapshots | 110,000 and 28 |
| Moves of a busy proxy | 521 |
| Disks after a power loss on which only side files had the last entries | 58 of 98 |

No acknowledged write was lost, no refused one was applied, no linearizable read was stale, and no watcher had a gap. The members' hashes were equal after every run.

## Finds

The first three need a follower that is behind: its link carried 30 Mbit/s, at 4 MB/s of writes. None occurred on cab6a331, or without that limit.

| Find | Cause | Fix |
|---|---|---|
| On the endpoint that had acknowledged a write, `HashKV` refused its revision as a future one, and `Status` was below it | The member had forwarded the write, and both ignored that | 64f828a1 |
| A proxy's watcher without a start revision received a write that the proxy had acknowledged before, in 23 of 24 attempts | The proxy synchronized only with its member's own revision | 0faffe24 |
| The follower's clients got connection errors when another member failed, in 5 of 9 runs | A forwarded write cannot be repeated | 2b08e850 no longer forwards it |
| A busy proxy discarded a load with "future revision", in 3 runs | Its further connections can lead to a member that lacks the revision | 1949f563 |

The first three passed when they were repeated after the fixes, and the fourth did not recur.

## Other reports of the checker

- A purge overtook idle watchers of a member that returned with an old copy. In a further run, one wiped disk and two power losses left three voters waiting. Both are [known](../docs/known-issues.md).
- Proxies of cab6a331 fell behind the window at 22 MB/s. Later upgrades started with new proxies.
- The header of a lease renewal can be behind, as [documented](../docs/guarantees.md).
- In three runs after 64f828a1, `Status` was below a write that the member had acknowledged. Each had a member that was over 3 s behind. This was not compared with cab6a331.

## Not checked

TLS, full disks, torn side files, a snapshot above 1 GiB (which is fetched in parts), and a busy proxy with an endpoint in another cluster.

# A proxy served another cluster that had one of its endpoints

**Found by** an independent model tester (area: clients and connectors).

**How it showed.** One of three members was replaced, at its address, by a member of another cluster. A proxy that preferred that endpoint moved there after 10 to 35 s, and one start in three began there. Existing keys were absent, and acknowledged puts went to the other cluster.

**Cause.** Only a failover compared cluster ids. The return to the preferred endpoint did not, and overwrote the link's id. A new link took the id of its first server.

**Fix.** The return compares the id. A new link polls all endpoints before it serves, takes the cluster that most of the answering ones have, and waits during a tie. Until a majority of all endpoints has confirmed that choice, it keeps polling, and drops its state if they contradict it. The Go cache shares this.

Waiting for a majority of all endpoints was rejected. A proxy that lists two other proxies could then not start while one is down.

**Cost.** One more connection to each endpoint at a start, and up to 2 s if no majority answers. If only the foreign server answers at the start, it is served until the others are back: nothing tells the proxy which cluster is meant.

**Test.** `TestLinkStartsOnClusterOfMostEndpoints`, `TestLinkLeavesClusterThatOnlyMinorityOfEndpointsHadReported` and `TestLinkDoesNotReturnToPreferredEndpointOfAnotherCluster` in `internal/api`.

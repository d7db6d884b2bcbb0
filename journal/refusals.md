# Refusals, and what clients do with them

A server that can neither serve nor forward a call answered Unavailable at once. That suits clientv3's unary calls only. One isolated member of five failed a share of kube-apiserver 1.37's lists, and made Patroni demote its primary. etcd leaves such calls unanswered: it accepts no connection until it has joined, and later waits for its 7 s timeout.

The columns of clientv3 come from its source, not from tests.

| Refusal | clientv3: Range, watch | Put, Txn | RangeStream | Gateway |
|---|---|---|---|---|
| Catching up; link needed; disk full; `there is no connection available` | Retried | Retried with the last text only | Not retried. **Now Unimplemented** | **Now repeated for 7 s.** A watch is refused at once |
| A renewal reaches no leader | The stream is reopened | | | **Now waits for 7 s** |
| `no leader`, `request timed out`, `server stopped` | Range is retried | Not retried, as on etcd | Fails, as on etcd | `no leader` is **now repeated for 7 s**: without that, Patroni still demoted. Otherwise status 503 |
| `too many requests` | Not retried, as on etcd | The same | The same | Status 429 |

## RangeStream

| Option | Result |
|---|---|
| Reset the stream as refused | gRPC retries once, so two unhealthy members still fail lists. Not built |
| GOAWAY, and withhold the next handshake | Closest to etcd, and could also shed the clients of a slow member. But Status and `revctl member attest` need such a member, and a client sends nothing that identifies it before the handshake. Not built |
| **Unimplemented, for clientv3 only** | Chosen. kube-apiserver repeats the list with Range, which is retried on every endpoint, and keeps to Range for 10 minutes. Another caller of `GetStream` still gets an error, which names the cause and Range |

Tests: `TestRefusedRangeStreamMakesKubernetesUseRange` and `TestGatewayHoldsRefusalUntilRequestTimeout`.

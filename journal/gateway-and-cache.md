# The JSON gateway and the Go cache on small and large inputs

## Gateway

One member with 6 processors on a busy host, one run each; medians in ms. The gRPC column is clientv3 against the same member.

| Call | etcd 3.7.4 | Before | Now | gRPC |
|---|--:|--:|--:|--:|
| Get of 2 KB | 0.68 | 0.54 | 0.51 | 0.15 |
| Put of 100 bytes | 1.00 | 0.86 | 0.85 | |
| Get of 1 MB | 13.4 | 11.8 | 6.6 | 2.7 |
| Put of 1 MB | 35 | 33 | 28 | 8.2 |
| List of 20,000 values of 2 KB | 601 | 590 | 214 | 83 |
| List of 100,000 values of 50 bytes | 544 | 425 | 156 | 95 |
| Watch of those 20,000 from the past | 1,349 | 1,062 | 212 | 95 |
| Watch of those 100,000 | 837 | 704 | 133 | 69 |

The worst gap was the watch, at ten times gRPC. `protojson` builds each base64 string and then scans it for characters to escape. For a
stream, grpc-gateway passes the result through `encoding/json` again, only to wrap it in `{"result": ...}`.

| Option | Verdict |
|---|---|
| Convert from the wire format, as large stream responses already do | Rejected on paper. It writes the header after the keys, which changes what users of curl see |
| **Append the JSON of the decoded response, with a typed path for `KeyValue`** | Chosen. A property test compares it with `protojson` for every response type |

A large request is still scanned three times, by `encoding/json` and `protojson`. A small call pays for the in-memory gRPC hop, which gives it
the same admission, limits and forwarding as any other.

## Cache

Four processors, values of 2 KB, one to three runs.

| Call | 10 keys | 400,000 keys | For comparison |
|---|--:|--:|---|
| `OpenCache` | 2.2 ms | 1.6 s | A clientv3 Get of the range: 0.5 ms and 3.4 s |
| `WaitForBarrier` | 0.16 ms | 0.11 ms | A clientv3 Get: 0.16 to 0.19 ms |
| `Get`, before | 430–440 ns | 2.8–3.0 µs | A lookup in a map: 25 and 300 ns |
| `Get`, now | 131 ns | 0.72 µs | |
| `List` of all, before | 0.6–1.0 µs | 18–21 ms | |
| `List`, now | 0.6–1.1 µs | 12 ms | |

`Get` was a `List` of one key, although the cache has a hash table for its writer. `List` compared the key of each version with the end of the
range, which took dependent cache misses; it now compares the tree's key. Finding the end entry first took 8 ms, but a second descent for every
small list, so it was not kept.

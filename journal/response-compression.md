# Compressing responses

## Problem

Across machines the network ends the storm while the members are mostly idle. kube-apiserver advertises gzip, but compression
costs more than a copy, so it must be used only where the link is the limit.

## Measurements

All runs: `revbench run trace --nodes 1 --objects 2000 --resources 4 --streams 25 --connections 10 --rate 500 --duration 4s`,
which offers 29 MB/s. Each row is one run on a busy host. "tbf" is Linux's token bucket on the loopback interface of a network
namespace, shared by both directions. "Relay" is `--link member`. The gzip rows are from before the hold time could be extended.

| Link | Client | Bytes per event, received / raw | Delivery p50 / p99, ms |
|---|---|--:|--:|
| Unlimited | plain | 5,699 / 5,628 | 1.3 / 4.1 |
| Unlimited | gzip | 5,710 / 5,637 | 1.3 / 3.5 |
| Unlimited | `--watch-cache` | 452 / 5,854 | 2.9 / 13, at a busier time |
| tbf, 150 Mbit/s | plain | 5,195 / 5,134 | 3,342 / 5,505 |
| tbf, 150 Mbit/s | gzip | 1,754 / 5,841 | 3.1 / 98 |
| tbf, 150 Mbit/s, MTU 60,000 | gzip | 1,755 / 5,926 | 3.2 / 72 |
| tbf, 70 Mbit/s | gzip | 1,423 / 5,229 | 901 / 1,212 |
| Relay, 100 Mbit/s | plain | 5,078 / 5,028 | 3,015 / 6,346 |

`BenchmarkTraceDeltaEvents` in `internal/wire` covers the whole trace. A raw event has 3,185 bytes, or 6,342 with `prev_kv`.
In the delta stream it has 335, of which creations contribute 217, updates 94 and deletions 24. Decoding took 5.9 µs an event.
A creation encoded against a similar key would be the next gain.

## When to compress

| Signal | Result |
|---|---|
| The client's address | Removed, together with the fixed-token block format that it selected. A remote link can be fast |
| The backlog in user space | Not built. A slow application causes it too, and many connections on one link may have none |
| Bytes that stay unacknowledged in the socket | Chosen. The client's kernel acknowledges whatever its application does, and a wait is independent of the size of a connection's backlog |
| In addition, an HTTP/2 connection window that returns in small parts | Built, then removed. It was a wrong guess about a failing test, whose API server had a second, direct endpoint |

Compression removes its own signal. With only a hold time of 5 s that doubles, the p99s above are 20 to 30 times the medians;
the end of the first hold time lies within those runs. So compression also continues while the output exceeds an eighth of
what the congested connection delivered. That gain is unproven: the two runs at 150 Mbit/s then had 1,690 bytes per event and
p99s of 70 and 96 ms, while a simultaneous run on an unlimited link had 57 ms. The relay had 2,146 of 5,725 bytes, and 104 ms.

A clientv3 process that was overloaded on one processor (100 streams, 4,000 writes/s, delivery p50 of 1 s) got no measurable
compression: 5,508 of 5,471 bytes.

The relay acknowledges about 64 KiB of each connection early, so behind it compression starts later than on a real link.

## Sharing

Streams differ in the first bytes of a response. Two gzip members would be simplest, but a gRPC implementation need not decode
more than one. A response is therefore one member: a stored block with those bytes, then deflate blocks that are found by the
hash of the events. The gain of the sharing by itself was not measured.

## A link that many connections share

On machines, only the one stream on everything had a backlog at each member. The other 99 kept sending plain events through the
same full link. Five 8-core members, 100 client machines, 200,000 objects, one verified run each; delivery p99 in ms, with bytes per event:

| Rule | 8,000/s | 12,000/s | 16,000/s | 20,000/s |
|---|---|---|---|---|
| Only a connection's own backlog | 36 (2,226) | 279 (2,076) | 2,818 (2,109) | |
| Always compress (not kept) | 28 (877) | 37 (856) | 88 (843) | 410 (823) |
| **While any connection is congested, so are those with a round trip of 1 ms** | 26 (2,104) | 34 (1,312) | 40 (910) | 48 (825) |

The last row is from other machines, so only its bytes compare exactly. In the first row, and in a first run of the last rule
with a p99 of 22 s, one member had fallen behind during the preload. It then forwarded a hundred new streams through its slow link, and never caught up.

## A client without a processor

A client that did not run for 50 ms counted as a congested link: its kernel acknowledged what filled the socket, which passed for delivery. It then got a costlier encoding, for up to five minutes.
[WatchBatches](watch-batches.md#lz4-in-place-of-the-fixed-tokens) showed it, and gzip had the same detector.

| Option | Verdict |
|---|---|
| Ignore a connection that its receive window limits | Rejected on paper. A relay or a sidecar before a slow link looks the same |
| **The queue must advance in five samples without ever emptying** | A client that runs again takes the whole queue at once. A link that advances in every sample is detected as early as before |

## The rules

| Rule | Value |
|---|---|
| The link counts as congested | When bytes in the socket repeatedly stay unacknowledged for longer than a round trip, while their queue advances. A client that reads slowly or pauses does not count |
| Compression then continues for | 5 s to 5 minutes: longer if the congestion keeps returning, or if the uncompressed output would probably congest the link again |
| Never compressed | Messages below 512 bytes, those that would shrink by less than an eighth, and an unfragmented [large revision](../docs/watch.md#large-revisions) |

Streams that send the same events at the same time share one compression.

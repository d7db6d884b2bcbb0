# The flow-control window of grpc-go

## Problem

In `large-cluster` with clientv3, deliveries were seconds late while writes were not: a p99 of 2,359 against 139 ms on a host
without steal time. An API server's Pod watch with `prev_kv` is one stream of 170 MB/s, so it needs a window of 170 KB for each
millisecond of the round trip, which includes the client's wait for a processor.

clientv3 starts with 64 KiB. After a response it sends a ping, and counts the bytes until the acknowledgement. If their rate is
*the highest so far*, the window becomes twice that count. [We acknowledged at once](grpc-server.md#bandwidth-estimation-pings)
when a window was exhausted, as grpc-go's own server always does. So a burst over a short round trip sets a record, and
when the round trip later rises, the rate falls, and the window never grows again.

## Options

| Option | Verdict |
|---|---|
| Acknowledge after four windows have been sent | Rejected on paper. A burst of that size sets the same record |
| Tell operators to configure a window | kube-apiserver has no such setting |
| **Acknowledge with the first write after 50 ms** | Built as `b0241075`, and [removed](#across-machines). Whatever rate sets the record, the window then holds at least 75 ms of it |

grpc-go's client against our server in virtual time, on a link without a limit on its rate. The stream sends 170 MB/s for 2 s,
and the round trip changes after 1 s. The runs are deterministic.

| Round trip, ms | The greatest delay of a message, ms: at once | After 25 ms | After 50 ms |
|---|--:|--:|--:|
| 0.1, then 3 | 1,499 | 1.5 | 1.5 |
| 0.1, then 10 | 7,296 | 5 | 5 |
| 2 | 9 | 26 | 46 |
| 2, then 10 | 119 | 26 | 46 |
| 2, then 20 | 1,235 | 26 | 46 |
| 2, then 50 | 4,580 | 26 | 46 |

The 26 and 46 ms occur once, at the start of the connection. That is the price, and a first large response pays it too. On a
distant link it gains instead, because each acknowledgement now enlarges the window by more:

| Round trip, ms | First response of 1 MiB, ms: at once, after 50 ms | Of 20 MiB |
|--:|---|---|
| 0.1 | 0.8, 1.7 | 1.9, 32 |
| 2 | 15, 33 | 41, 67 |
| 20 | 150, 130 | 410, 290 |
| 100 | 750, 550 | 2,050, 1,150 |

We took 50 ms because the Pod stream then reaches grpc-go's largest window, 16 MiB, and because pings between loaded machines took 20 to 50 ms.

`large-cluster --client clientv3` with 100,000 objects on tmpfs, three alternating runs of 6 s. The generator saturates this host.

| | Write p99, ms | Delivery p99, ms |
|---|---|---|
| At once | 66, 96, 96 | 80, 295, 262 |
| After 50 ms | 72, 56, 94 | 88, 63, 127 |

## Across machines

On separate machines, where links and not processors are short, the delay lost. Three groups of five members and six 4-core clients each ran four builds twice, in rotating order, through clientv3 with steps of 7 s.
Delivery p99 in ms, as the median and the range of six verified runs:

| Build | 3,000/s | 12,000/s | 18,000/s |
|---|--:|--:|--:|
| `cab6a331` | 32 (17–56) | 79 (57–221) | 910 (184–3,277) |
| With the delay | 35 (24–80) | 274 (143–393) | 836 (197–1,409) |
| With the delay, and without [dissemination](dissemination.md) | 38 (26–90) | 154 (80–213) | 1,131 (188–3,080) |
| **Without the delay** | 34 (18–41) | 121 (48–221) | 293 (90–1,032) |

The ranges overlap, but the build without the delay had the lower figure in eleven of the twelve pairs at the two higher rates. Our guess, not measured, is that a window of 16 MiB lets a burst overflow the queues of a shared link.
The main job runs across machines, so pings are acknowledged at once again. The one-host figures with clientv3 in [large-write-cost](large-write-cost.md) include the delay.

## A small call behind a large response

We feared that larger windows would move the queue into the socket, where streams take no turns. It was there already. The
median time of a small call, on a connection that also carries an endless stream over an emulated link, in three alternating runs:

| | 100 Mbit/s, ms | 800 Mbit/s, ms | The stream there, MB/s |
|---|---|---|---|
| Acknowledged at once | 149, 94, 124 | 24, 24, 27 | 94, 85, 77 |
| After 50 ms | 136, 146, 135 | 22, 28, 26 | 90, 71, 84 |
| With a `TCP_NOTSENT_LOWAT` of 512 KiB | 69, 71, 69 | 13, 13, 12 | 85, 77, 88 |
| Of 128 KiB | 48, 48, 50 | 10, 10, 13 | 79, 73, 65 |

That option halves the delay, and was not kept. [Compression](response-compression.md#when-to-compress) starts when bytes have waited in
the socket for 5 ms. By calculation, 512 KiB would hide that above 50 to 100 MB/s, which is where one stream of
unencrypted Pods needs it. The detection would first have to count the time for which a write blocks.

## Ciphertext

On a congested link, each response for a client that advertises gzip was hashed, checksummed and deflated, and the result discarded if
it saved less than an eighth. kube-apiserver encrypts whole resources, so a response with `k8s:enc:` in its first 512 bytes is now
left alone. A pause after each failed attempt would cover other random values too, but would leave the next, compressible
response of a shared connection uncompressed. The saving was not measured.

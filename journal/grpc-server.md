# A gRPC server without hand-offs

## The problem

With grpc-go, a write took a goroutine, a context and a channel, and every response or event passed through a handler's goroutine and then the connection's writer. On virtual machines, waking a thread costs about as much as the socket write that it leads to. Four workarounds had also accumulated: growing a handler's stack early, marker buffers to see a response's progress, reflection to send a message in parts, and a credentials hook to find a call's connection.

## Roofline

In the storm, each of five members receives 0.2 requests and delivers one event of 2.8 KB per write. It has 100 streams, each on its own connection. The client side therefore needs, per write and member:

| | 2,000/s | 8,000/s | 80,000/s |
|---|--:|--:|--:|
| Socket writes: responses, and events as the [pacer](send-pacing.md) merges them | 1.2 | 1.2 | 0.2 + 0.16 |
| Socket reads | 0.2 | 0.2 | 0.2 |
| Thread wake-ups: one for a request, none once the processors stay busy | 0.2 | 0.2 | 0 |
| Bytes copied: once in user space, once by the kernel | 6.5 KB | 6.5 KB | 6.5 KB |
| Bytes allocated | 0 | 0 | 0 |
| CPU, at the profiled 20 µs per socket write | 27 µs | 27 µs | 10 µs |

A write on loopback includes the receiver's TCP input and its wake-up. So 110 µs per write at 8,000/s leaves 83 µs for everything else, and no server can save the 27 without delaying events.

## The design

- The sender writes to the socket itself, without blocking. Only a full socket starts a writer goroutine. crypto/tls cannot resume a partial write, so a layer below it collects the records.
- A Txn or Put of up to 16 KiB is proposed on the connection's reader. Encoding it can read the old value from disk, so a connection whose calls average more than 200 µs there gets goroutines. Our first version timed the whole handler. At 50,000/s, on a busy host, about half of the work moved to goroutines, so it now excludes the wait for the consensus mutex.
- Apply puts completed writes and streams with new events in one queue, which usually wakes one worker. Whatever can wait stays on the stream's goroutine. The streams that the pacer delays share one timer.
- The transactions of `ExecuteTxns` use the same callback. Their gain was not measured.

3aae2e1 holds both servers and runs grpc-go. f173a7d switches, and bdbb4f5 adds the inline writes and the dispatcher.

## Capacity

The new server had to add 30%. Highest rate with a delivery p99 of at most 50 ms, `revbench run storm`, five members on a 32-core host, three alternating runs:

| Layout | grpc-go | New | Gain of the median |
|---|---|---|--:|
| clientv3 over mutual TLS, 2 cores a member, 50,000 objects, steps of 2 s | below 10,000; 16,000; 14,000 | 16,000; 22,000; 22,000 | 57% |
| revbench's client, likewise | 28,000; 22,000; 28,000 | below 16,000; 32,000; 32,000 | 14% |
| revbench's client, unconfined, 200,000 objects, steps of 4 s | 30,000; 50,000; 50,000 | 60,000; 50,000; 60,000 | 20% |

Both runs that missed their first step had 7 to 8% steal time in it. **The server passes with stock clients, and misses with revbench's own client**, which sends no pings. We kept it because API servers are stock clients. grpc-go behind a filter that defers ping acknowledgements was not built, and would have closed a part of the gap.

In the last layout, CPU per write on the busiest member fell from 691–704 to 644–660 µs at 2,000/s, from 261–303 to 216–228 at 8,000/s, and from 81–84 to 75–78 at 50,000/s. The delivery p99 at 8,000/s was 9.5, 5.6 and 4.6 ms before, and 5.6, 5.1 and 4.7 ms after.

We had guessed that the client side was most of a member's CPU. At 8,000/s the readers and the dispatcher now take 31% of the profile, of which 13 points are socket writes and 6 are encoding and proposing the command. The scheduler takes 19%, apply 16% and the log 15%. At 2,000/s a member makes 19 system calls and 7.5 context switches per write, against 20 and 7.9 before, so most belong to the consensus round.

## Each change by itself

CPU per write on the busiest member in µs, medians of three runs with temporary switches, 50,000 objects:

| | 2,000/s | 8,000/s | 40,000/s | Delivery p99 at 8,000/s, ms |
|---|--:|--:|--:|---|
| New transport, a goroutine for every call | 655 | 251 | 97 | 10.0, 5.0, 4.5 |
| With inline writes | 656 | 242 | 97 | 5.2, 4.5, 3.9 |
| With the dispatcher for watches | 646 | 235 | 97 | 4.9, 4.7, 4.5 |
| **With both** | 637 | 225 | 92 | 5.6, 4.5, 4.6 |
| Both, and raw system calls that bypass the scheduler | 628 | 227 | 90 | 5.8, 5.1, 4.9 |
| Both, and half the pacer's rate | 634 | 229 | 93 | 5.5, 4.6, 4.5 |

The last two gain nothing and were dropped.

Allocation on this path takes 2.3% of a member's CPU at 8,000/s and 4.5% at 40,000/s, spread over six sites of which none exceeds 1.5%, and the collector's workers take under 2% for the whole member. Removing it needs our own decoders for headers and requests, and pooled streams that handlers can outlive. That does not pay, so only the output buffers are pooled.

## Bandwidth estimation pings

grpc-go sends a ping after any response unless one is unacknowledged. Acknowledging it with the next write would save the write and still read a ping for every response. But the estimate only enlarges the client's windows, so the acknowledgement can wait until a window is exhausted, or for the first write after a second. Only grpc-go's estimation payload is deferred, so keepalives are not affected.

Per write and member, with clientv3 over TLS at 2,000/s, two alternating runs on a busy host. The counts include the traffic between members:

| | Writes | Reads | All system calls | Mean CPU of a member, µs | CPU of the clients, µs |
|---|--:|--:|--:|--:|--:|
| Acknowledged at once | 4.6, 4.9 | 5.8, 6.3 | 21.6, 24.8 | 643, 682 | 2,886, 2,927 |
| **Deferred** | 3.2, 2.9 | 3.6, 3.1 | 17.0, 14.7 | 575, 527 | 2,139, 1,974 |

An idle clientv3 watch with a keepalive every 10 s and a timeout of 1 s kept its connection for the 55 s observed.

A list of 20 MB by clientv3, over an emulated link of 1 Gbit/s with a delay of 10 ms, on four connections of which two had first made small calls for 3 s:

| | First list, ms | Next two, ms |
|---|--:|--:|
| grpc-go | 395–468 | 192–205 |
| New, acknowledged at once | 470–495 | 195–206 |
| New, deferred | 401–449 | 194–220 |

## Limits

`internal/grpcserver/limits.go` has them, each with a test.

- Returning a connection's window only as handlers read would bound its input by itself, but eight blocked streams would then block the connection. The window is returned at once, and a quota over all connections ends the stream that exceeds it.
- A reset call counts until its handler returns, so resets cannot multiply the work. The reader waits while replies are unread.
- Frames that hold nothing and cause no reply, such as PRIORITY or an empty CONTINUATION, have no rate limit. They cost one reader's time.

The server also takes the HTTP/2 connections of clients such as curl, because ALPN does not distinguish them from gRPC clients that offer `http/1.1` too. Those used to stall at net/http's 250 streams.

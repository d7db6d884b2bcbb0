# Moving clients off a slow member

## Problem

clientv3 sends each call to the next ready endpoint, so one [slow member](slow-members.md) of five sets the p99 of all
clients. A client whose only endpoint it is must still be served, and nothing that a client sends names its endpoints: even
`:authority` is the endpoint's own.

## Options

kube-apiserver 1.37 on three members with mutual TLS, 100 requests/s, of which 95 create a ConfigMap and 5 list. One follower
runs 10% of the time for 20 s. One API server lists all members, and one only the slow member. p50 / p90 / p99 in ms from 2 s
after the start, one run each; the healthy p99 is 4 to 7.

| Mechanism | All endpoints | Only the slow one |
|---|---|---|
| None | 2 / 66 / 91 | 44 / 85 / 93 |
| Refuse each call with the error that clientv3 retries, and serve it when it returns | 2 / 84 / 135 | 45 / 85 / 93 |
| GOAWAY, and delay the next handshake | 2 / 2 / 5 | 5,112 / 9,023 / 9,915, and 923 failed requests |
| **Refuse until the retries are seen to leave, then GOAWAY and delay** | 2 / 2 / 17 | 45 / 85 / 94; p99 392 in the first 2 s |

A refusal from a paused process takes as long as an answer, so refusals alone are worse than nothing. The first two are the
chosen code without its call of `announceDrain`, and with that call in place of `endpointTrial.handleCall`.

| Not built | Reason |
|---|---|
| Reset the stream as refused | gRPC repeats a call only once, so two slow members would fail writes |
| Close the new connection | The client backs off for up to two minutes, and its next connection is not recognizable |
| gRPC's health checks | clientv3 does not enable them |
| Ask the other members for their clients' addresses | Every stacked API server is 127.0.0.1 |

## Details that were wrong first

- Rounds of pings for a whole connection took over 2 s on a member that ran 10% of the time. Each sample now has its own.
- Two pings, 80 ms apart, locked out 17 of 24 single-endpoint clients for 15 s when client and member were paused together: on
  resumption the second acknowledgement overtook the retry, and a late retry did not revoke its departure. There are now six
  pings, 30 ms apart, and it does: 0 of 24 were locked out. The tables were measured before that change, which lengthens each trial.
- A retry that admission refused by its headers, or a call that its client had cancelled, looked like a departure. That
  could have delayed the handshake of a client without another endpoint.
- revbench's connect timeout of 5 s made its clients redial, and be refused, every 5 s. It now has gRPC's 20 s, as
  kube-apiserver does. Any client with a shorter one is tried again that often.
- Writes behind the window of a member with a narrow link failed with `too many requests` after 5 s, 600 in each run. They
  now get the error that clientv3 retries.

## A trial on a starved member

With six pings, two followers that ran 10% of the time kept their clients for over 5 s: at 16,000 writes/s the write p99
stayed above 3 s in three runs of three. Such a member cannot keep up with the log, so apply never blocks, and a reader or
a timer waits for several of the member's turns. A trace showed 0.2 to 2 s for each round trip.

| Design | Seconds from the verdict to the last drain, on a busy host |
|---|---|
| Eight samples with six pings each | 4.8, 4.4, 5.2, 3.6; mostly after the fault had ended |
| Also a cohort of 64 requests: two pings, then 64 new requests | 3.8, 4.3, 3.9 |
| **Also a pause of apply** | 2.8, 2.1 with its first version; 2.9, 1.1 |

That host's healthy p99 was 70 to 620 ms, and runs in which it was higher, or in which only one member drained, are
left out. The cohort halved the time to the first drain, but not to the last. A first version paused for 1.5 s
regardless of clients, which would have stalled an API server whose only endpoint that member is. The pause now ends
300 ms after the last refusal. With client and member paused together, 0 of 40 busy single-endpoint clients were locked out.

## Limits

A connection that replaces a drained one is recognized only by its host, and by arriving within a second. If more arrive than
were drained, all are served. A new client can still take the place of one that did not reconnect, and wait for 15 s.

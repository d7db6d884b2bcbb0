# Fairness between clients

## Problem

Every queue of a member was in order of arrival, and its limit refused whoever came next. In `test/resources` at ten times the clients, 140 of the well-behaved client's 252 puts were refused, for load or space, in three runs. Those refusals, and three other queues, also explain its [other failures](resource-limits.md#the-well-behaved-client).

## Writes

| Option | Verdict |
|---|---|
| A queue per connection, in round robin | Rejected on paper. Equal connections would get unequal delays, a proxy would count as one writer, and the detection of lost proposals needs their order |
| A fixed number of guaranteed writes per connection | Rejected on paper. 300 connections would together exceed the limit of an overload |
| Priority below the mean of all clients | Rejected on paper. Many small clients lower the mean until none of them is below it |
| **Priority below a quarter of the cost-weighted mean** | Two sums and one division per proposal. Among equal clients nobody qualifies, so an ordinary overload behaves as before |

The first version gave expedited proposals half of the window, in order of arrival. It still refused 71 of 256 puts: each new flood qualified until it had taken that half. Now a client takes at most a quarter of what is free, and one with up to four pending writes has a separate, fixed bound.

Some refusals remained when the queue was empty but the sockets were full, since no mean existed then. A connection without pending writes and without a backlog in its own socket is therefore exempt from that rule.

## Waits

`FairSemaphore` replaced the semaphores for response memory, scans, expensive writes, restores and the reads of lagging watchers. A lock per connection in front of the old semaphore would have been shorter, but a client then waits for one turn of every other: by calculation 7.5 s behind 60 connections with throttled reads. So the client whose last wait ended first is served first.

## Forwarded calls

A member that has fallen behind forwards all its clients' calls on one connection. The receiver gave that connection one client's guarantees, and closed it when one client stopped reading.

| Option | Verdict |
|---|---|
| A connection per client | Rejected on paper. Peers have an eighth of the descriptors |
| A second connection for clients with few calls | Rejected on paper. Seventeen such clients exceed its guarantee |
| **Name the client in the existing metadata** | No new format. Only a peer listener accepts the name, since a client could otherwise multiply its quotas |

## Limits

- A write still waits for what is in the log: a window and the expensive writes of each member.
- A proxy is an ordinary client upstream, so its clients [share one turn](bugs/proxy-client-starves-expensive-calls.md) there.
- A client that opens many connections gets as many turns.

# Forwarding while catching up

## Problem

On real machines, a member forwarded calls for 22 s after a partition of 6 s had healed. The logs were not kept. The case was rebuilt with five
members in network namespaces, packets dropped by nftables, and `revbench faults` at 8,000 writes/s with 210 streams. The leader was cut off for 6 s.

| Guess | Condition | Time until the member was current |
|---|---|---|
| TCP's retransmission backoff | Inbound, outbound and both directions dropped | 1.7, 1.8 and 2.3 s. Keepalives had already replaced the connections |
| Forwarding is slow by itself | A partition of 18 s | Under 5.6 s |
| Too little CPU | The member on one core | 13.8 and 7.7 s. In a profile, apply and its preparation took 43%, and forwarded calls 14% |
| A full link | 80 Mbit/s into the member | Never |

In the last case the member gained 5,500 revisions a second for 3 s. Then it counted as lagging and began to forward, and lost 5,000 a second.
The limit of 16 forwarded streams did not help, because one stream on everything is larger than the log. Whether the real machine lacked
bandwidth or CPU cannot be told any more.

## Options

| Option | Objection |
|---|---|
| Never forward watches | kubeadm's API server has one endpoint, and would be stale during every catch-up |
| End a stream after some bytes | Moves only the clients that have other endpoints |
| Refuse whenever the backlog grows | A slow disk looks the same, and then forwarding is the only service |
| Refuse watches and lists as a trial, and continue only while the backlog shrinks | Chosen |

The first version counted the backlog in entries, each second, and refused only watches. The size of entries varies with the load, so it often
reversed a right decision: of four runs, three took 20 to 27 s and one had gained nothing after 24 s. It now counts revisions, every 2 s.

## Result

Old and new alternated. The state was sampled every 2 s.

| Link | Before | After |
|---|---|---|
| 80 Mbit/s | After 39 s, 99,000, 83,000 and 121,000 revisions behind, and losing | Current after 22, 20 and 28 s |
| 95 Mbit/s | 7.7, 7.5 s | 13.5 s, with one pause; 7.4 s, with none |
| 120 Mbit/s | 5.1, 5.1 s | 5.2, 5.6 s, with no pause |

The rule does nothing until a backlog has grown, so the slow run at 95 Mbit/s met the fault, and the three others did not. At 80 Mbit/s the
log and the clients' writes leave room to gain only 2,300 revisions a second. A client with no other endpoint receives no events
during the pause, and behind a slow disk it receives them in alternate intervals.

## The limits on forwarded streams

A member refuses seven of eight new watch streams once it forwards 16. Beyond one stream for each 8 MiB of its memory
budget, it forwards only one for each connection.

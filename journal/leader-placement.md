# Moving work off a slow machine

This code was [removed later](removed-speed-changes.md). [slow-members.md](slow-members.md) describes its successor.

## Problem

Two runs of nearly the same code on the same 105 machines had a median write of 19 and 29 ms at 40,000 writes/s. The members had restarted in between, and the
new leader's machine lost 1.5 of its 8 cores to steal time. A healthy follower's proposals then took 23 ms instead of 11 to 13. Every write passes
through the leader twice, so its machine sets everybody's latency, and nothing chose that machine. [Earlier runs](latency-across-machines.md#where-the-time-goes) had shown the same correlation.

To confirm it, we moved leadership round the five members every 6 s within one run. The median write took 18.5, 20, 22.5, 23 and 32.5 ms, the last with the
machine that had the most steal time. A slow follower matters too: its proxies had a median delivery of 18 to 23 ms at 8,000 writes/s, and the others 10 to 12.

## The signal

| Option | Verdict |
|---|---|
| Steal time | Only Linux guests report it, and it misses a slow disk or processor |
| The latency of a member's proposals | It would also notice a member with too many large streams. But a slow leader still has the lowest, and a distant member the highest |
| Each proxy probes all members | Five times the connections, and all would choose the leader |
| **The mean duration of log syncs, in the members' reports** | Chosen. All members sync the same bytes, and a sync includes two wake-ups. It was 0.4 to 1.1 ms on machines with little steal time, and 1.5 to 3.3 on the others |

A member is compared with the duration that a majority achieves, not with the best. So at most a minority is slow at any instant, and the
successor is the nearest of several voters instead of a distant one with a fast disk. Leading could itself be what makes a member
slow, so a cluster hands over at most once in ten minutes, which also stays below etcd's alert on leader changes.

## Result

One verified run at 40,000 writes/s, which started with the slowest machine as the leader. Medians of the seconds' p50 / p99, in ms:

| Phase | Write | Delivery |
|---|---|---|
| The first 10 s | 26.5 / 58 | 36.5 / 80 |
| After the leader's handover | 16 / 39 | 23 / 50 |
| After the proxies had left that member too | 15 / 40 | 25.5 / 57 |

The handover's second was no worse than those before it. The move of the proxies gained nothing in this run, in which no large stream used the slow member. It stays for the runs above, in which three did. Four of the five proxies for everything had drawn
one other member, whose syncs stayed just below the threshold, and they set the p99; the fifth had 13 / 22 ms. The flag cleared 25 s after the slow member had
lost its clients, and they returned, so a marginally slow member can be left and rejoined about once a minute. Spreading proxies by the size of their streams is not built.

## A leader without proxies

With 300 proxies and 36,000 writes/s, the leader's machine sends 16,000 to 20,000 packets a second, and its round trips take 8 to 10 ms instead of the 4.5 with 100 proxies.
In a throwaway build the leader, and no other member, declared itself slow halfway through one verified run.

| | Packets/s from the leader | Its round trip, ms | Proposals of healthy followers, ms | Delivery p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| With a fifth of the proxies | 16,300 | 10.4 | 18–22 | 25–29 | 50–62 |
| Without | 5,700 | 6.7 | 11–12 | 19–24 | 56–70 |

The ranges omit outlying seconds. The median gains, but a slow follower, which kept its proxies and received more, set the p99. While the proxies moved, one second had a p99 of 508 ms,
and the run had 4,862 failed writes. Every election would move two fifths of the proxies, so this was not adopted. Avoiding both the leader and a slow member is the next experiment.

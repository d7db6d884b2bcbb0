# Keeping the leader of equally slow members

## Problem

T38 allows one change of leader in 5 minutes while all members are equally slow. [The scorecard](scorecard.md#slow-and-distant-members)
had about seven with all members running 10% of the time, and up to three with all links stalling. Two rules of
[the judgment](slow-members.md) were still absolute, or relative to the wrong reference.

Unless stated, a figure is the number of elections in 5 simulated minutes, for each seed, with five members.

## A starved leader

A leader transferred if it was 3 s behind, or if a write of its log took an election timeout. Both happen to a process
that lacks only processors, and then to its successor. In the simulation all members run 10% of the time, and the leader's
apply stalls for 6 s in every 30.

| Design | Elections | Cost |
|---|---|---|
| None | 10, 10, 10, 10, 10 | |
| All members remember a transfer for lag, and allow no other for 10 minutes | 1, 1, 1, 1, 1 | State in every member, which infers the reason of a change from the former leader's last report. A second leader with a bad disk stays |
| **A starved leader transfers to no starved voter** | 0, 0, 0, 0, 0 | A real stall of its log takes ten timeouts to count, while all voters are starved |

The chosen rule has no state, and takeovers already had it: a member whose timers are 20 ms late is no candidate.

**The wrong guess** was that lag caused the transfers. The first version covered only lag, passed the simulation, and still
transferred in one of four runs with processes. The logs of earlier runs then showed transfers without a lagging member:
a paused process's write seems to stall. The simulation's writes take no processor time. The log line of a transfer now has its reason.

With processes: `revbench scenario slow-cluster --slow-faults cpu-10% --rate 1500 --streams 25`, one processor for each member, 4.5 to 6
minutes, on 32 cores with a load average of 40 to 130. The members completed about 1,100 writes/s.

| Build | Transfers | Changes of leader | Terms |
|---|---|---|---|
| Before; one more run failed after 80 s | 2, 0 | 2, 0 | 2, 0 |
| The backoff, one run, which failed at its end | 1 | 4 | 4 |
| The chosen rule, for lag only | 0, 0, 0, 1 | 1, 0, 0, 2 | 1, 2, 0, 4 |
| **Also for stalls of the log** | 0, 0, 0 | 1, 0, 1 | 4, 0, 6 |

The other terms come from [the failure detector](leader-under-overload.md#options). On that host a throttled member probably got no processor for a
second at times, and most of the last row's terms fell in the same 20 s in both clusters. Longer timeouts would slow the failover at peak load, so they stay.

## Links that all stall

The first takeover is a trial, and stays. The next was allowed once the leader had been healthy for 4 s, where healthy meant
not much slower than the candidates. But the candidates' links stall too, so most of the time the leader looked healthy. A
takeover followed whenever one candidate had had no stall for 5 s.

The elections are for 3% of the messages stalling. The reaction is the time to replace a leader that runs half of the time,
15 s after all links have stalled for 3 s, in five seeds. Without that history it is 0.46 to 0.50 s in every design.

| Design | Elections | Reaction, s |
|---|---|---|
| None | 2, 2, 2, 1, 3, 2, 1, 1, 3, 1 | 0.40 to 0.46 |
| No takeover for 10 minutes after an unconfirmed one | Not run; one takeover by construction | Over 60 |
| A candidate's delay decays by 1/2,000 per probe | 1, 1, 1, 1, 1, 0, 1, 1, 1, 1 | Over 60 in four seeds |
| **A leader is healthy only with under half of the delay for which its predecessor was replaced** | 1 in all ten | 0.40 to 0.46 |

With 1% of the messages, one seed of ten had a second takeover, 10 s after the first. With 10%, one had a second election, which the same
member won. Comparing the successor's peak instead of its typical delay was rejected on paper: two pauses of 25 ms in 5 s, which
any busy host has, would keep the next slow leader in office.

With processes, `--slow-faults stalls --rate 500` had 1, 1 and 1 changes of leader in 5 minutes, and no shedding. In two of them the first
campaign lost, so the term rose by two. The one run of the earlier build that day had one change too.

With both rules, `revbench faults --faults slow-cpu,slow-link,slow-and-kill,wipe --seed 303` passed every check with 37 faults and 93,554 operations.

## Open

- **The first member with a delay sheds.** In 6 of 20 seeds with 1 or 3% of stalls a member shed its clients; in the three traced seeds, within
  3 s of the start. Until the others have a stall it is a slow follower, which T36 wants drained within a second.
- **A successor with narrow links leads for 10 minutes.** Only the leader's links carry the log. So the members observe the same whether all links
  are narrow, where T38 forbids a second change, or only those of the two leaders. Probes padded to the log's rate could tell them apart, and are not built.

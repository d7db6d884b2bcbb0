# Judging slow members

## Problem

A dead member cost 100 ms, and a slow one set everybody's latency for as long as it was slow. At c534272 a throttled or
congested leader was never replaced (write p99 66 to 4,017 ms, up to 69% refused), and a throttled follower kept its share
of the calls (up to 5,680 ms). Between members 40 ms apart, the fixed window refused half of 40,000 writes/s.

## The signal

| Option | Verdict |
|---|---|
| Sync durations, as in [leader-placement.md](leader-placement.md) | They miss a link. Slow syncs alone delay no client either, because a member applies before its own sync. Kept as a part of the reference, and to name the cause |
| Each member's write latency | A slow leader has the lowest, and a member that has shed its clients has none |
| Heartbeat round trips | Only the leader has them, so nothing says whether another voter would be better |
| **Probes between all members, on the connections of the log** | Chosen. A round trip includes queues, retransmissions and pauses, with or without clients |
| Probes padded to the log's rate | They would tell a narrow link from a load that fills any leader's links, but on a shared interface they take bandwidth from the log. Not built |

The suspect's fourth highest delay of eight slots is compared with the others' second highest. With that asymmetry, the
beginning and the end of a common delay look like nobody's.

## Who acts

A leadership transfer waits until the successor has the whole log, and its last message waits behind that log. On a full
link it times out. So the successor campaigns by itself, as if it had received that message. It can lose against a longer
log; the usual election then follows, and the term rises by two. The former leader resets its connections, or its proposals
would wait behind entries that nobody accepts.

## What failed first

| Guess | What happened | Now |
|---|---|---|
| Completed round trips suffice | On a full link few probes arrive, and the takeover took 1.2 s | An overdue probe counts while other messages arrive |
| Parts of a message count too | One large message on a slow link replaced the leader, in an existing scenario | They count only against a follower |
| A ratio is enough under overload | With all members starved, stalls of the leader caused a takeover, in another existing scenario | A member whose timers are 20 ms late is neither a reference nor a candidate |
| The last 800 ms are a good reference | With equal random stalls, the unlucky member shed its clients | The reference remembers 5 s, and an outlier waits for newer reports |
| A takeover is confirmed if the former leader stays slow | With equal narrow links its backlog confirmed it, and a second followed | The new leader must be healthy too |
| Idle ticks see pauses | At 50 ms they saw 5 to 19 ms of a pause of 50 | A recent pause makes ticks frequent |
| A new message kind, sent only to new builds | A member that had returned to c534272 logged some as malformed | A field of the control message, which it ignores |

The exemption of a member that uses twice the others' processor time is a precaution; only a unit test shows its effect.
In two runs of the process tests, on a host with a load average of 50 to 90 on 32 cores, no member was judged slow or
replaced without an injected fault. Two cores were not tried.

## Results

`revbench scenario slow-leader slow-followers --client clientv3 --workload storm-mixed --list-interval 0 --objects 100000
--resources 20 --streams 20 --connections 6 --rate 16000 --duration 4s`, five members on 32 cores. Write p99 in ms, for each run.

| Fault | Leader: first 2 s | Then | Two followers: first 2 s | Then |
|---|---|---|---|---|
| None | | 13.1, 8.7 | | 17.4, 10.8, 8.4 |
| Runs 50% | 64, 64 | 12.0, 8.7 | 61, 58, 57 | 13.8, 10.8, 9.0 |
| Runs 10% | 3,867, 1,737 | 14.1, 9.0 | 639, 918, 1,409 | 11.3, 11.8, 8.7 |
| 5 Mbit/s | 1,049, 6,029; 5,743 and 5,570 errors | 16.4, 10.5; **479 and 1,760 errors** | 22, 32, 5,112 | 11.8, 9.2, 9.7 |
| 1% of the writes stall | 5,741, 5,767 | 10.5, 8.7 | 13, 10, 11 | 13.8, 10.8, 10.0 |

These are the first design's figures. Reads and deliveries follow the writes, except after the leader's 5 Mbit/s: a delivery p99 of 229 and 754 ms, and a read p99
of 4,129 ms in one run. That fault is a **miss**. In a traced run the takeover took 0.8 s, by which time every member
refused writes, and the former leader needed another 0.8 s to prove slow as a follower. Marking it at once took 0.1 s, but
made it shed when all links were equally narrow. The followers' low figures for the first 2 s of the last two faults are no
reaction time: they were still shedding from the fault before.

A third run for the leader is left out of the table: the host withheld processors, and the healthy p99 was 193 ms. It
replaced no leader at 50%, and had up to 17,002 errors and four terms after the first 2 s. Starved members do not judge.

`slow-cluster` ran once, on a host that was itself overloaded (healthy p99 2.9 s): four equal faults caused no shedding, and
one takeover, at 5 Mbit/s. Five minutes at twice the capacity were not run. `revbench faults --faults
slow-cpu,slow-link,slow-and-kill,wipe` passed every check with 16 faults and 43,797 operations.

## Calls that a slow member has accepted

The miss above had three causes, and a fourth showed on real machines with 5 to 40% steal time.

| Cause | Evidence | Change |
|---|---|---|
| The former leader took 1.4 to 1.9 s to prove slow, at the first such fault of three runs | Its probes waited behind the log | Probes carry the commit index. The followers' probes do not wait, so the lag behind a majority shows at once. The verdict takes 0.5 to 1 s |
| Until then it sent writes, which it could answer only after the backlog | A write sent after *t* waits 16 *t* on a link that is 16 times too narrow | It sends none from 50 ms of lag, or from its deposition, until it is judged. Unsent writes and waiting reads then get the error that clientv3 retries |
| The backlog of the takeover counted as an overload | 15,000 to 19,000 refusals in the first 2 s, and 1,500 to 4,400 later | A member that supports a takeover discards the evidence of growth |
| Members that were 2 to 3 s behind counted as healthy, and 2% of the writes were refused | Probably flow control, which withholds entries and not probes | The same lag. Not rerun on those machines |

The changes were timed together. With one narrow follower at 6,000 writes/s, the write p99 of the first 2 s fell from 5,084 to
360 ms, in one run on a busy host. The [scorecard](scorecard.md#slow-and-distant-members) has the final figures.

| Wrong first | What happened | Now |
|---|---|---|
| The next evaluation pauses a deposed leader | It came 100 ms later, after a full window had been sent | The change of term does |
| A deposed leader knows of its accusation | At 5 Mbit/s the accusations wait on the same links | Its own round trips count too |
| The wait for one sampled index measures the lag | Rejected on paper: each time that index arrives, all held writes are sent | A queue of samples |
| Every read barrier can be refused | During a migration one follows a write, which the client would repeat | A read marks its barrier |

## Elections on slow links

With equal slow links, the simulation had a second election in 1 to 9% of the seeds, and once 70. The first guess, that
the new leader missed its quorum, changed nothing. Members that had just voted supported the next campaign, before the
winner's first append had arrived. They now refuse for the majority's round trip, and at least 75 ms, and no campaign is
repeated sooner than that round trip. 1 of 102 seeds with narrow links, and none of 102 with stalls, still has a second election.

Under 5 minutes of equal stalls at 500 writes/s, each leader was healthy for some seconds, which allowed three takeovers.
A backoff of 30 s was rejected, because a leader that then became slow would stay. Each new accusation now doubles it.

## Distance

The window's upper limit grows by the writes of 1.5 times the recent minimum of the probes' round trips. The writes' own base
latency could not serve, because it is frozen while the queue exceeds the window. A ReadIndex round starts a sixteenth of a
round trip after the last, and not within 2 ms. `revbench scenario distance`, as above with 40,000 writes/s and 5 streams;
a follower's call needs 80 ms. The two changes were not timed apart: the first removes the errors, the second changes only reads.

| Build | Write p50 / p99 | Read p50 / p99 | Errors in 4 s |
|---|---|---|--:|
| c534272, one run, starved host | 92 / 127 | 125 / 193 | 87,123 |
| Now | 92 / 115, 94 / 117 | 90 / 111, 90 / 113 | 0 |
| Now, starved host | 152 / 270 | 127 / 225 | 0 |

## Open

- With equal narrow or stalling links, a member can shed for some seconds, and a narrow successor leads for up to 10 minutes: see
  [equally-slow-members.md](equally-slow-members.md#open).
- A write that a slow member has already sent waits until that member has applied it, since only apply yields its result.
- The learned base round trip lasts up to 10 minutes, so a route that has become longer counts as a fault for that time.

## The parameters

Members measure their round trips to each other, their own pauses, and how long entries wait to be applied. A member is
*slow* if one of these delays exceeds 15 ms plus three times what a majority of the voters sees, in four of the last eight
periods of 100 ms. It stays slow until 2 s after the delay has ended, and up to 2 minutes if that recurs.

Only the leader's links carry the log, so a load that would fill any leader's links also causes one takeover. The next is
allowed once the former leader has been slow as a follower too, or a leader has been healthy for 4 s (doubling each time that a leader is slow again), or
after 10 minutes.

A shedding member refuses calls with an error that clientv3 retries elsewhere, drains the connection, and delays the
handshake of the next for 15 s at a time. It tells clients with and without other endpoints apart by whether refused requests return. So a client that repeats one identical request
stays, and calls with under 500 ms left are never refused. The delayed handshakes complete as soon as the member recovers,
or another member fails or becomes slow. A client that loses its other endpoints for another reason waits for up to 15 s.

A member that is 50 ms behind a majority, or has just been replaced as a slow leader, sends no further write to the leader
until it is judged, for at most a second. If it then sheds, clientv3 repeats those writes and its waiting reads elsewhere.
Writes that were already sent wait until the member has applied them. A member that lacks processors and is 200 ms behind
pauses apply while it refuses calls, for at most 2 s.

# Behind an HTTP/2 balancer, shedding stalled calls for 15 s

Found by an independent model tester (LI4).

## Symptom

Beside a member that was paused for half of the time, a fifth of all puts through a balancer took 7 to 15 s. Without shedding, the longest took 0.2 s.

## Cause

A slow member delays the handshake of a shed client's next connection. That assumes another route for every request on that connection, which no server can observe.

## Fix

`--shed-clients` is off by default. The requirement was that no client of any kind waits over 3 s longer than without shedding, and no option meets it:

| Option | Why not |
|---|---|
| End the hold at the first HEADERS frame | A balancer that queues until SETTINGS, a new client on the same host, and a client whose other endpoints fail still wait |
| A hold of 2.5 s | It bounds one hold, but not a call that a balancer retries onto the next held connection, and every client is tried again every 2.5 s |
| Refusals without a hold | Worse than nothing: a p99 of 135 against 91 ms ([measured earlier](../shedding-clients.md)) |

These were rejected by reasoning and by the earlier measurements, and none was built. The leader's takeover and the moves of proxies stay.

Without the flag, a follower that fell behind still held its new writes for up to a second, for a refusal that could never come. It no longer does.

**Cost (T36).** Beside a slow follower, clientv3 that lists all members has a p99 of 91 instead of 17 ms in the earlier measurement, and in general
waits as long as that member needs. It was not measured again. The reproduction now has a longest put of 0.4 s in 2,447.

## Test

`TestMemberShedsNoClientByDefault` in internal/node, and `TestScenarioMemberThatKeepsItsClientsHoldsNoWrite` with its control in internal/simulation. The
scenario first showed no hold at all: only a proposal with a caller is held, and the workload's have none. Half of the simulated members now keep their clients.

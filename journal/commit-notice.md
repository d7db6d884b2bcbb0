# Ageing from the commit

## Problem

History and leases aged from the time in their log entry, which the leader reads before the entry commits. A revision stays current until its successor commits, so history expired early by the commit latency: up to 78 ms in a test with real processes. Leases had the same fault. After a sync that stalled for 1 s, a lease of 2 s lived for 1.007 s.

The simulation had missed it, because it measured the window from the client's request. Measured from the first apply, 4 of its 300 seeds failed.

## Options

Apply is deterministic, so the time of the commit must come from a later entry. Only the last option was built.

| Option | Objection |
|---|---|
| Add a fixed margin | A commit can take any time |
| Use the next entry's time | Up to 16 entries are uncommitted at once |
| Use the time of the 16th entry after it | 8 s late on an idle cluster, and apply would depend on a tuning constant of the leader |
| Put the leader's commit index in each entry | Exact, but it changes the entry format, and consensus would need the cluster version |
| **A command that names what its proposer has applied** | Up to four small commands a second, and expiry up to 250 ms later |

The notice is correct whoever proposes it and however often, because its entry's time is later than its proposal. A lost notice only delays expiry. An idle cluster proposes none.

A lease waits for its notice in a second heap, ordered by a counter of grants and renewals. The log index would have served, but it starts again after the restore of a backup. The clock would not: two entries can have the same time.

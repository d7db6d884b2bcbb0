# A held cluster version, and extensible formats

## Problem

In c534272 the cluster version rose 0.2 s after the last member started, and the previous release then refused the data. A command had no caller, and the state was positional varints, so users and roles had room in neither. Every request handler also had to work at versions 1 to 3.

## The hold

The rejected options were reasoned about, not built.

| Question | Choice | Rejected |
|---|---|---|
| Where is the hold kept? | In each member's report | In the state: c534272 could not open it. The price is that the hold ends with the last member that has the flag |
| How many members must hold? | One | A majority, as for the retention: a forgotten flag would cause the irreversible outcome |
| A cluster founded with the flag | Version 4 | Version 1, at which a store starts, lacks most features. Version 5 would break the flag's promise |
| How does `finalize` reach the leader? | In the reports of the member that serves the call, while the call lasts | An ordinary proposal could follow the addition of a member with the old build. A stored request could raise the version long after a refusal |

## Older releases

Deleting the request path's rules for versions 1 to 3 needs a guarantee that no member serves there. Waiting for all members would leave a cluster with one dead member unable to serve, and so unable to remove it. A majority therefore raises the version to 4, and a member that hears an older release first exits.

## Formats

Three alternating runs on a busy host, against c534272:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkMarshalState`, 100,000 leases | 15.4 to 16.5 ms, 11.4 MB | 7.0 to 8.1 ms, 6.8 MB |
| `BenchmarkCompareAndSwap`, without results | 986 to 1,013 ns | 985 to 1,101 ns |
| The same, with results | 1,702 to 1,715 ns | 1,468 to 1,666 ns |

Leases are columns, because a message for each would be an allocation on the apply goroutine. The header is a prefix, which costs a copy of the command only when there is a caller.

Stopping at an unknown field had two traps. Proposers kept the unknown fields of lease, alarm and Compact requests, so one client could have stopped every member; they now omit them. And the command that raises the version overtook the leader's queue, which can hold a command of a c534272 process that has since been replaced. `TestScenarioAppendForMembershipFollowsQueuedCommands` shows that order; the leader now empties its queue first.

# The cluster version

## Problem

A member stops at a command that it does not know, and one whose hash differs from the majority's discards its data. During a rolling upgrade, a new member must therefore apply the log exactly as the old ones do, and serve them snapshots that they can read. The released build cannot be changed to help.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Each proposer checks its peers before it uses a new command | Rules without a command, such as expiry, must change at one log position |
| The operator raises the version | The fixes stay off wherever that step is forgotten |
| Each member logs its version when it starts | Old members drop the unknown field from the membership, and pass that on in snapshots |
| **Members report it in gossip, and the leader logs the minimum** | There is no way back once the last member is upgraded |

## Races

- **A member is upgraded, stopped and downgraded.** Its report counts only for 3 s, and not after its connection has closed. If it stops between its report and the commit, the old build refuses the command, and the member needs the new build again.
- **A member is added meanwhile.** An ordinary proposal is retried for 7 s and across leaders, so it could follow the addition of an old build. The leader instead appends the command directly, and only if the membership that it checked is still the last in its log.
- **A new cluster.** Founders may run different builds and must write identical founding states, so these have version 1. A starting member waits up to 3 s for the higher version before it serves, unless it knows of an old member. A founder that fails before its first report keeps the cluster at version 1 until it returns or is removed.

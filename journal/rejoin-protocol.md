# Rejoining with an empty, old or damaged disk

## The problem

Raft assumes that a member remembers its votes and acknowledgements. A member that returns from a copy of its directory has forgotten some, and its data alone cannot tell it so. With etcd 3.7.4 this loses acknowledged writes: A, B and C hold a write, C restarts from an earlier copy, A and B pause, and C, D and E elect a leader without the write.

Working through what a forgetful member X can break gave six separate hazards:

1. X votes twice in one term.
2. X votes for a log that lacks an entry that X helped to commit.
3. X acknowledges a deposed leader, having forgotten its vote for the successor. That commits conflicting entries or serves a stale read.
4. A vote or acknowledgement of the old process is still in flight, or already counted, and completes a quorum after X has "recovered".
5. The leader's match index for X is above X's log. The Raft library never lowers it within a term, so X panics on a heartbeat, or commits its own divergent suffix.
6. X has forgotten membership changes, so it does not know which quorums exist.

## Options

These were compared by argument and counterexample; the chosen one was then checked by [simulation](simulation.md).

| Option | Result |
|---|---|
| Replace the member id: remove, add as learner, promote | Safe, but takes three configuration changes, each of which needs a quorum. It cannot help after a full power loss, when nobody is verified, so a second protocol is needed anyway. Ids that operators and kubeadm have recorded change at every reboot. |
| Ask the leader for its term and commit index after a ReadIndex round | **Unsafe** (hazard 4). Old X voted for C in term T+1, and only C knows. Leader L confirms term T with A and B. New X helps L commit an entry with B. C then gets A's vote and wins with C, A and old X, without the entry. |
| Take the best log that three of four peers report | **Unsafe** (hazard 4). Old X acknowledged entry e. A, B and C report logs without e. A then receives e, and L commits it with L, A and old X. B, C and new X elect a leader without e. |
| The same, with incarnation vectors on every message | Safe on paper, but the leader must retract an acknowledgement that the Raft library has already counted, and the library has no way to do that. |
| **Barrier, or fence, under the same id** | Chosen. No configuration change, no incarnation on the hot path, and one protocol for all kinds of loss. |

## The protocol

An unverified member drops all Raft traffic until it has a term and a *floor*, a log position. It then replicates normally, votes only for logs at or after the floor, and does not campaign. It is trusted again when its own durable log reaches the floor. Nothing of this is persisted: a member that is killed midway starts over.

**Barrier**, when there is a leader. The leader appends an entry after X's probe arrives, and reports it once it is committed. X took no part in that commit, so a majority without X holds an entry that is newer than any campaign old X voted in, and will refuse that campaign. Everything that old X acknowledged is below the barrier. It costs one commit.

**Fence**, when there is none. Peers report their durable term and log, and X waits until every quorum contains a reporter that lost nothing. The first idea was to fence at the highest reported term plus one. That is wrong: PreVote lets a candidate at term 50 collect pre-votes from members at term 5, so old X can have voted in a term that no reporter has seen. We therefore grant a pre-vote for term T only from term T-1 (a voter that is further behind first adopts T-1 durably). Now no campaign is more than one term ahead of a quorum, and the highest reported term plus two is a term that old X never took part in. The reporters move to it durably and report again. After that they ignore every older leader, so their second report covers whatever old X's acknowledgements can still commit.

A member that drops its storage for a snapshot [takes its floor from its own verified log](bugs/needed-voter-drops-its-storage.md), and needs neither.

A floor can be an uncommitted entry that only one member has. If that member is lost, nobody can be elected, so a member that stays leaderless for ten election timeouts determines its floor again.

Hazard 5 has its own two rules. An untrusted member ignores the commit index of heartbeats. A leader that sees a rejection at or below the match index asks that follower to fetch a snapshot at or after it. For hazard 6, reports carry the applied voter set and every later one in the reporter's log, and all of them must be covered.

## Who counts as having lost nothing

A verified member does. Among unverified reporters, at most a minority of the voters has lost data, so a quorum that consists entirely of reporters contains an intact one. With five voters that gives: three verified peers, or all four peers. Members that know that they are empty use up that minority.

## Running on a bare majority

With D and E down, C reboots. A and B cannot rule out that C formed a quorum with D and E while they were cut off, and was then rolled back. So C would wait for D or E.

| Option | Result |
|---|---|
| Trust C when a majority reports | It is the etcd failure above with the roles renamed. |
| Demote D and E to learners | Lowers durability to two disks of five. |
| Raft's joint configuration of all five and {A, B, C} | The right quorums, but the library can only leave a joint configuration toward the smaller side. |
| Record D and E as absent, and count neither until the record is cleared | If A then dies, the operator's natural remedy, starting D, does not help: clearing the record needs A. |
| **Record them, and count at most one of them** | Chosen. Every quorum then has two of A, B and C, so A and B cover C, and B, C and D still work. |

The price is one case in which plain Raft is available and we are not: after 30 s on A, B and C, both A and B fail, and only then D and E return. No rule can allow both this and C's reboot, because A and B cannot tell the two apart. Reboots are the more common event, and `revctl member attest` overrides the wait. The record is cleared within a heartbeat of any absent member's return.

With three voters a quorum can contain no absent one, so the same price is due after one further failure. [It was kept](bugs/absent-voter-of-three-cannot-replace-another.md). A voter that only the leader cannot reach [is not recorded](bugs/reachable-voter-recorded-as-absent.md), because it can itself report to a rebooted member. One whose log is stalled [is recorded](bugs/stalled-voters-never-absent.md), because it cannot store a fence term.

A power loss after which only A, B and C return also waits. The record may have been cleared with A, B and D, unknown to C, and A and B may both have been rolled back, which is within the fault model.

## A floor that only a learner reaches

Simulation seed 225728, one of 130,000, never elected a leader again. All members lost power while a learner's promotion was in the log but not known to be committed, one voter was empty, and the learner had the longest log. That log became the floor, and a learner cannot campaign.

The floor was right. The leader had appended an entry behind the uncommitted promotion, and the learner had acknowledged it. Had the promotion then committed, the leader would have counted that acknowledgement, and the learner could have been the only intact holder of a committed entry without knowing that it was a voter. Plain Raft with apply-time configuration changes has a milder form of this: such a member refuses every vote and cannot campaign.

| Option | Result |
|---|---|
| Ignore learners' reports when the voters' reports suffice | Tried. They did not suffice in this seed. |
| The learner campaigns under the logged configuration | The Raft library cannot take back a configuration if the entry is overwritten. |
| The learner passes its entries to a voter | Safe only in a fresh term, or it overwrites entries that a leader has matched. It also needs a snapshot path. |
| **The leader appends nothing behind an uncommitted configuration change** | Chosen. |

With that rule, every entry that is committed by counting the new voter carries the commit index of the promotion, and the log stores both in one checksummed group. A new leader's first entry can follow an uncommitted promotion, but it commits under the old voters. So a member that does not know of its promotion has never been counted, and its log is left out of the floor. The cost is one commit's delay for writes, once per membership change.

A leader of the first release does not follow the rule, so the argument holds only once every voter is upgraded.

## What a review of that argument found

The argument itself held. It takes for granted that the covered quorums are all there are, and that a member which knows a commit index keeps it. Checking those premises gave four defects, all present since the first release. The first three each have a [scenario](simulation.md#can-the-checks-fail) that failed before the fix.

### The previous voters can still commit

Recovery dropped a voter set as soon as one reporter had applied its successor. But Raft changes the configuration when a member *applies* it, so the others go on with the old voters. Plain Raft is safe because old and new quorums intersect. Here the intersection can be the member that forgot.

- Five voters become four. A, B and the leaving member M commit a write and the removal. A loses its disk and B is down. M reports the four voters, which C and D cover, and M's log is no floor. C, D and A elect a leader without the write.
- Three voters become four. The leader is slow to apply the promotion, and commits a write with A. B and the new voter have applied it, and cover the four.

| Option | Result |
|---|---|
| Append nothing until the change is applied | Fixes neither the first case nor the first entry of a new leader, which the old voters commit in a term that no reporter has seen. |
| Keep the old set as one more rule | After a full power loss it needs the removed member, which is usually dead, and makes the log of a member that cannot campaign the floor. |
| **Cover the old quorums without the removed member, until a later change commits** | Chosen. |

A leader proposes a change only after it has applied the previous one, so the later change commits under the new voters. Every old quorum then contains a member that refuses a log without it. The leader appends an empty change for this purpose within a heartbeat, which the first release applies as an empty absence record. The removed member is never needed: an old quorum has more remaining voters than the new set may lose.

### Reports from different times

The covering rule assumes that at most a minority of the *reporters* has lost data. The fault model promises that only for each instant. X and Y are rolled back. Y reports to X, and catches up from the leader, which has not copied the write to anybody else yet. The leader is rolled back and reports to X. X now has five reports, three of them without a write that only those three had.

| Option | Result |
|---|---|
| Count a member as lost until all concurrent recoveries have ended | Narrows the fault model in a way that an operator cannot observe. |
| Expire reports sooner, or compare the reporter's uptime with the age of the round | Depends on clocks and on message delay. |
| **Renew the nonce at the first report of each untrusted process** | Chosen. |

Every counted untrusted reporter was then running when the nonce was chosen. Data is lost only across a restart, so those that report without it all lacked it at that instant. The cost is up to one more probe round, or barrier, per untrusted peer.

### A new voter that blocks elections

This is the milder form named above. A, B and C promote N. B does not hear of the commit, is elected, sends its first entry only to N and fails. A and C need N's vote, N has the longer log, and N does not know that it may campaign. Three of four voters were up and elected nobody. A removed member already announced its applied position; now a leaderless member does so after any change of the voters.

### A commit index that went back

A checkpoint can record a term that the log has not synced. At the next start the log was raised to that term with a hard state whose commit index was zero. With an apply backlog, a member could then hold two configuration changes and know neither as committed. This was found by reading, and has a unit test; the simulation's entries are too small for such a backlog.

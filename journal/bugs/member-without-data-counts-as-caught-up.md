# A member without data counted as caught up, and a membership change stopped writes

**Found by** two independent model testers (consensus, leads).

**How it showed.** A learner that had returned with an empty disk was promoted during its snapshot transfer. One of three voters was removed while another fetched its snapshot. Each time no write committed until the transfer ended, 17 s later.

**Cause.** The leader took "caught up" from Raft's match index, which is never lowered within a term, and "active" from heartbeat responses, which an empty member sends too.

**Fix.** The leader records which followers have acknowledged entries in its term. A rejoin probe, or a rejection at or below the match index, removes a follower from that set until it acknowledges that index again. A member outside the set, or one that needs a snapshot, is not promoted, does not count toward the remaining voters of a change, and is not chosen as a successor.

**Cost.** A new leader holds a change that it would refuse for one election timeout instead of two heartbeats, because an acknowledgement takes a sync.

**Test.** `TestScenarioMemberWithoutDataCountsForNoChange`, for both changes.

**Not changed.** The record of absent voters is still cleared by a heartbeat response, [unless the log is stalled](stalled-voters-never-absent.md). Keeping it longer would only restrict the quorums while the member recovers.

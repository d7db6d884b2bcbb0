# Each lost append resent a whole backlog

**Found by** simulation seed 7038867, the only failure of 40,000.

**How it showed.** Under loss, duplication and reordering, the leader sent a follower that was 60 entries behind about 45 copies of each, which broke the simulation's limit on messages.

**Cause.** Up to 64 entries behind, Raft itself sends them, one per message. Every rejection returns the follower to probing, and the acknowledgement of the probe sends all later entries again. With a short round trip that is quadratic in the backlog. [The earlier fix](late-acknowledgements-resend-backlog.md) covered only sends that the network refuses.

**Fix.** A follower's rejections restart its replication at most once per heartbeat interval. The simulation's limit and its counting are unchanged.

**Cost.** A second loss within 100 ms is repaired up to two heartbeats later.

**Test.** `TestScenarioLossesDoNotMultiplyBacklog`. Its first version passed without the fix: it had 80 entries, which the batching stream sends.

**Rejected.** Ignoring a rejection whose hint is below the match index would never notice a follower that has lost its log.

# One large write on a slow link deposed leader after leader

**Found by** an independent model tester (consensus).

**How it showed.** Five healthy voters on links of 20 Mbit/s held seven elections in 7 s over one put of 1.4 MB, which then timed out, as did every retry.

**Cause.** Heartbeats wait behind an append on the same connection, and only a complete message counted as contact. An entry that took over 400 ms silenced the leader for all followers at once. Its successor received the same write again. A large forwarded write silenced its follower in the same way.

**Fix.** The transport reports each read that brings a part of a message. A follower counts that as contact with its leader, and says so once per heartbeat interval. The leader counts those notices, and parts of a follower's messages, as answers, and suspends Raft's own quorum check meanwhile. They confirm neither entries nor reads. The put now takes 1.35 s, with no election.

**Cost.** One control message, which earlier releases ignore. A leader that fails in the middle of a large message is suspected only after the bytes in flight have arrived.

**Tests.** `TestScenarioLargeMessageOnSlowLinkKeepsLeader`, in both directions, and `TestPartOfLargeMessageIsReported`.

**Rejected.** A forged heartbeat response as the notice would satisfy Raft's check too, but Raft answers each one to a probed follower with the large entry again.

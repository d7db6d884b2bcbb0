# A snapshot from a slow source stopped all writes (fixed)

**Found by** an independent model tester.

**How it showed.** A voter that the majority needed fetched 270 MiB from a learner with an uplink of 16 Mbit/s, beside an idle leader. No write succeeded in 40 s.

**Cause.** Any follower was chosen at random, and given up only after 3 s without a byte.

**Fix.** The rate of the source is measured over each 2 s in which the receiver waits for it, so a slow local disk does not count. Below 64 MB/s each other source is tried once, the leader last. After that, the receiver moves only to one that was twice as fast. In the reproduction, writes resume after 3 s.

**Rejected, by argument.** Skipping learners and members that are known to be slow: a narrow link shows only under a transfer. Always using the leader: its link and disk carry every write.

**Cost.** If the receiver's own link is below 64 MB/s, it ends at the leader, and each change discards the files in which two sources differ.

**Tests.** `TestSlowSnapshotSourceIsReplacedByFastest`, `TestStallLastsOnlyWhileNoRequestReceivesBytes`.

**A stalled peer URL.** The same tester gave each member two peer URLs, one of which hung. A fetch picked one at random, and waited 30 s or more on the leader's. It now uses the URL through which the transport is connected. `TestConnectedURLIsOneThatWorks` covers the transport's part.

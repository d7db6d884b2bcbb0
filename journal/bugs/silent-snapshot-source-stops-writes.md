# A paused snapshot source stopped a healthy majority for 52 s

**Found by** an independent model tester (core).

**How it showed.** One of three voters was fetching a snapshot when its source was paused. No write committed for 52 s, although the third member could serve the snapshot.

**Cause.** The receiver waited for three stalled requests, and then 30 s for a new manifest from the same source, whether or not another was available.

**Wrong guess.** The report proposed giving up a source that has sent no peer message for 2 s. A healthy follower need not send any to another follower, so that would cancel working transfers. Shorter timeouts would end the session of a sole source sooner, and a new session can have other files.

**Fix.** `StallMeter` measures how long all requests have waited without a byte. After 3 s the receiver cancels the attempt and changes the source, if it hears from a leader other than that source. Writes resume after 4.6 to 5.6 s, with a leader, a follower or a member of the previous release as the source. A transfer at 20 Mbit/s and one from a sole source that was paused for 8 s each sent their 60 MiB once.

**Cost.** A follower that sends nothing for 3 s loses the transfer to another member, usually the leader. Files that differ between the two are fetched again.

**Limit.** A source that stalls and remains the leader has the earlier timeouts.

**Tests.** `TestStalledSnapshotSourceIsReplacedOnlyIfLeaderIsAvailable` and `TestStallLastsOnlyWhileNoRequestReceivesBytes`.

An independent model tester (snapshots) measured a further cost: one stall of 4 s moved a transfer to a leader with a far slower link, where it took 48 s instead of 9 s.

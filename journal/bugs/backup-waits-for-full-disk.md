# A backup from a member with a full disk never started

**Found by** an independent model tester (watch).

**How it showed.** One of three members had no space, and was ready. `revctl snapshot save` through it failed after 15 s and blamed the majority. `etcdctl snapshot save` was still waiting after 50 s.

**Cause.** The backup waited without a timeout for a checkpoint that could not be written. The member still served, so it did not forward the call.

**Fix.** The wait ends as soon as the member waits for space, and the call is forwarded. If no other member takes it, the error names the full disk.

**Cost.** Such a backup crosses the network twice. A sole member whose disk is full only for a moment now refuses instead of waiting.

**Test.** `TestMemberWithFullDiskForwardsBackup` in cmd/revstore.

**Rejected.** Forwarding at the call's admission. An idle member does not know that its disk is full until the checkpoint fails, and by then the handler has consumed the request, which must be repeated for the other member.

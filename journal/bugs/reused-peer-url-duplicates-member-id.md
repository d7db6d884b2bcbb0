# A new member at a reused peer URL ran with the id of a voter

**Found by** an independent model tester (core).

**How it showed.** Voter a moved to another peer URL, and learner d was added at the previous one. At its first start, d reached only a voter that had missed both changes, and took a's id. It kept that id after all four were connected. A put that only d and one voter had acknowledged was missing from a default read on the other two.

**Cause.** A tentative id was replaced only if a newer list lacked it altogether. Peers accepted any id at any URL, and dialed the URL that it announced.

**Fix.** The id must be listed at the member's own peer URL. That alone would be a race between the next poll and the confirmation, so the handshake also marks a tentative id. A peer that lists it only at other URLs refuses it, and ends an earlier connection when it applies the update.

**Rejected.** Refusing every such sender would stop a majority that consists of a moved voter and a stale one. A check in the rejoin probe would have had only the URL from the identity file, which is outdated after a legitimate move.

**Regressions.** An independent model tester (recovery) found two in the first version:

- A voter moved and started empty while another rebooted. That one refused it from a stale list, needed its report, and so never saw the update. I had foreseen this and wrongly judged it too rare. The handshake now carries the index of the sender's list.
- A damaged member with an outdated flag gave up its long confirmed id for that of the running member at that URL. Both rules now apply only to an id that was adopted and never confirmed, which the identity file records.

**Cost.** An update of the leader's URL can cause an election. The refusal needs this release on both sides.

**Tests.** `TestTentativeIDIsAcceptedOnlyAtItsPeerURL`, and the case "id at another peer URL" of `TestOnlyTentativeIDFollowsNewerMemberList`.

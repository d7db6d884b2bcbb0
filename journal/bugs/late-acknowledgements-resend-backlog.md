# Each late acknowledgement resent a whole backlog

**Found by** simulation seed 4065271, and diagnosed by an independent model tester (consensus).

**How it showed.** The leader sent one stopped member over 900 appends in one instant, which broke the simulation's limit on messages.

**Cause.** Acknowledgements of the stopped process arrived from a stalled link. Each made Raft send all later entries. The refused sends returned the follower to probing, so the next one started over. A full send queue does the same in production.

**Fix.** After the network has refused an append, `routeMessages` drops the following ones to that follower, which would reject them. The simulation's limit and its counting are unchanged. The seed fails on b848b8a, and passes there with only this change.

**Cost.** None: Raft probes the follower, and sends the entries again.

**Test.** `TestLeaderSendsNoAppendsAfterDroppedAppend`.

**Wrong guess.** The member's start with a wiped disk has the same timestamp, but follows the violation.

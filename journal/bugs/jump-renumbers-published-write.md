# The jump renumbered writes that a survivor had published

**Found by** CI, in `TestAttestOfLostMembersResumesFromSurvivor` (2 of 60 runs), and reproduced by an independent model tester (ST4).

**Cause.** The jump withdrew every revision after the last commit notice in the log, whatever the survivors knew to be committed.

**Fix.** A member remembers the position and revision of its last state that was not provisional, and announces that pair while it has no leader
or waits for a jump. The leader of a new epoch waits for one election timeout, and starts the jump's entry with a commit notice of the highest
revision whose position is in its log. From cluster version 6, apply confirms it before the jump. A rescue stores the same revision in its manifest.
A clean stop now logs the commit index, and an unverified sole voter takes its whole log as committed, so a restart forgets nothing in those cases.

**Below version 6, `--members-lost` is refused** and the advice is a rescue. Apply cannot change there, and a returning member can run a build
without the fences of [given-up-member-affects-others](given-up-member-affects-others.md).

| Rejected | Why |
|---|---|
| One more notice before the leader steps down | It covers neither a follower nor a full pipeline |
| The local commit index in apply | Members would diverge |
| `Store.GetRevision` of the leader | After a start from a provisional checkpoint it includes the tail, and it ignores a learner that knows more |
| Writing the commit index before each publication | Apply would wait for its own disk, and a power loss drops an unsynced write |

**Open.** A survivor that crashes less than about 2 s after it has published a revision, before a later log write or checkpoint, forgets that. The
same bytes can be an entry that lost members superseded, so its revision is withdrawn (`TestJumpKeepsRevisionThatCrashedSurvivorHasPublished`).

A second look found no fix. The two histories leave the same disk, so only a write before each publication can tell them apart. A synced one doubles the syncs in a write's latency.
An unsynced one, or a word in shared memory, survives only a kill of the process. But a survivor that stops within 2 s of the loss of a majority has most likely lost power with it.
Keeping the number without proof would give one revision two contents, which is worse than a write with a later revision.

**Cost.** The jump comes one election timeout later. A clean stop has one more sync.

**Tests.** `TestScenarioJumpKeepsRevisionThat*`, `TestNoticeInEntryOfJumpKeepsRevisionsFromVersion6`, `TestRestoreKeepsPublishedRevisionsOfUncommittedLog`,
and a check at every jump of the simulation, with two planted bugs. `acceptRewrittenKeys`, which hid the bug, is deleted.

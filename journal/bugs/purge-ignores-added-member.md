# A purge did not ask a member that was added during its wait

**Found by** a model's reading of the code, as a lead.

**How it showed.** A learner was added while `revctl purge` waited. The command exited with 0 without its confirmation, although a new member can copy files that are not erased yet.

**Cause.** The members were listed once, before the wait.

**Fix.** After all have confirmed, revctl lists the members again, and repeats the round if they have changed.

**Cost.** One more request. A member that is added and not started yet makes the command exit with 1, as it does if it was added earlier.

**Test.** `TestPurgeAsksMemberAddedDuringItsWait` in internal/revctl.

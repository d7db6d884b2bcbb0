# A removed member kept running

**Found by** two independent model testers (reports, leads).

**How it showed.** A removed member that was started after further changes never exited, and forwarded its clients' calls. A learner that was removed during its first snapshot transfer did not exit while any other member was down.

**Cause.** The first waited for confirmations from a majority of the current voters, of which it knew one. The second had an id that no leader had confirmed, and waited until *every* member had denied that its peer URL was added again.

**Fix.** A member that has applied a change after the removal confirms it alone. A majority has stored that change together with the commit index of the removal, which is what the confirmations stood for. For an unconfirmed id, the denial of a majority of the voters for 5 s suffices: an addition that none of them has logged was not committed.

**Cost.** If a peer URL is added again, and only members that are down hold that addition, the process can exit as removed and must be started again. The message is unchanged, so earlier releases stop too.

**Tests.** `TestScenarioRemovedMemberStopsAfterFurtherChanges` and `TestScenarioRemovedNewMemberStopsWhileVoterIsDown`.

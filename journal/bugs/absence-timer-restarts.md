# The 30 s until voters are recorded as absent started again with every leader

**Found by** an independent model tester (consensus).

**How it showed.** Two of five voters were killed, the leader was restarted after 25 s, and a third member lost its disk after 45 s. The cluster waited for an operator, although the manual promises that it resumes.

**Cause.** The leader measured a voter's silence from the start of its own term.

**Fix.** It measures from the voter's last message, which it also knows as a follower. Once a second, a member tells the others how long each silent voter has been silent, and a process that has never heard that voter adopts the longest figure. A new leader still gives a voter four election timeouts to answer.

**Safety.** The record is a configuration change and is safe at any moment, so the timer and the reports affect only availability (`rejoin/doc.go`).

**Cost.** One small message a second to each member while a voter is silent and not recorded. Earlier releases ignore it. The time starts again only if all remaining members restart at once.

**Test.** `TestScenarioAbsenceIsRecordedDespiteRestarts` restarts each remaining member twice within the 30 s.

**Not enough.** The suggested fix, the last message or the start of the process, fails whenever the restarted leader wins again.

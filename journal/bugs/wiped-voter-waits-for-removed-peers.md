# A wiped voter waited for removed peers, although the current ones contacted it

**Found by** an independent model tester (reports).

**How it showed.** One of three voters was down while the other two were replaced at new peer URLs. Started with an empty directory and its original flags, it waited for the removed members forever, and answered the current ones with 503.

**Cause.** A member without an identity asked only the peers in `--initial-cluster` and in its member file, and it had been down when that file would have been written.

**Fix.** While no replica is open, the peer listener passes the URLs of a connecting member to the agent. If nothing else has ended the wait, the agent asks that peer, and joins its cluster if the token fits and the list has this member's name and peer URL. Any other answer is ignored, so an unrelated cluster can neither take the member nor make it exit. Restored and imported directories do not ask.

**Cost.** A founder that waits for the other founders joins an old cluster that still lists it and still runs. That cluster would have claimed it after the founding.

**Test.** `TestWaitingMemberJoinsContactThatListsIt`.

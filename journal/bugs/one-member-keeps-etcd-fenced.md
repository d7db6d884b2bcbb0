# One partitioned or paused member kept etcd fenced

**Found by** an independent model tester (migration).

**How it showed.** With one of three revstore members cut off at the fence, `cutover` retried 116 times in 52 s while every write failed. `abort` did not help, and `follow` copied nothing.

**Cause.** The commands used a round-robin connection without keepalive. The faulty member got every third call, and a session needs more than three.

**Fix.** A session asks all members for the state, and uses the first that answers, on a connection with keepalive. That read is linearizable, so the member has a majority.

**Cost.** If the selected member itself stops during the fence, writes wait for up to one `--command-timeout`.

**Tests.** `TestCommandsAvoidMemberWithoutMajority` in test/migration.

**Rejected.** Rotating through the members, as for etcd: the abort after Ctrl-C has one timeout, and could spend it on the faulty member.

The reproduction wrote through revstore just before the fence, which now waits, so its adapted copy sends that write to etcd.

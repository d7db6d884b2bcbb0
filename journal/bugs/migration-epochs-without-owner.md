# A cutover completed after `abort`, and `follow` ended a later cutover

**Found by** an independent model tester (migration).

**How it showed.** A `cutover` that waited for a slow etcd member went on after a successful `abort`, and fenced etcd. A `follow` whose connection had failed twice ended a later `cutover` with "has taken over".

**Cause.** A command recognized its epoch by number, and recorded the number before its step had succeeded. Another command that started the same number was taken for itself.

**Fix.** Each process has a random owner id, which the state stores with the epoch. A command that has had an epoch ends at any later one of another owner. One that has had none remembers the owner that it first saw, and ends when a third appears. An `abort` does not yield before its own epoch, because it is the safe one of two concurrent commands.

**Cost.** One more field in the state, at cluster version 3. Below it, a lost response to the start of an epoch counts as a takeover.

**Tests.** `TestAbortEndsCutoverThatHasNotStartedItsEpoch` and `TestFollowWhoseStepsFailedDoesNotEndLaterCutover` in test/migration.

**Rejected.** Remembering only the first epoch number: a `follow` that retries starts new epochs, and would end a later command that has not started yet.

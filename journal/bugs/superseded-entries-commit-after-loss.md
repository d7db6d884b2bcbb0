# After `attest --members-lost`, uncommitted entries took the revisions of lost writes

**Found by** the simulation, in 1 of 3,000 new seeds.

**How it showed.** A leader is cut off with an uncommitted entry. The others elect a leader and acknowledge another
write at that revision, and then one is lost and the other loses its disk. After the attestation, the old leader
committed its entry at the same revision, just before the jump. A read at that revision differed from what a client had
seen, and a comparison with it could succeed against another value. A rescue backup of that survivor had the same fault.

**Cause.** The survivor cannot tell a superseded tail from one that was committed without its knowledge. So the tail must
take effect, and its revisions must not be used.

| Option | Verdict |
|---|---|
| Drop the entries after the survivors' commit index | Loses acknowledged writes that a survivor holds, in the usual case |
| Jump before those entries | Their comparisons with each other's revisions fail, which also loses acknowledged writes |
| Jump before them, and translate the revisions in their commands | Keeps their history. But the start of the tail must then exceed the applied index of every member, also of one that returns later, or the states diverge. Seven kinds of commands hold revisions |
| Apply them, jump, and write their keys again | Ends the wrong comparison, but not the differing read |
| **That, with their revisions withdrawn and never published** | Chosen. Any earlier start of the tail is safe too |

**Fix.** It has three parts.

1. The state machine knows the last revision that a [commit notice](../commit-notice.md) has named. A notice is now due
   whenever there is a later one. The jump withdraws the revisions after it, which then read as compacted, and writes
   their live keys again.
2. The tail can be applied long before the jump: a follower learns the commit index piece by piece. So a member that
   knows of a new epoch keeps its last view until the jump, also across a snapshot, and answers its own writes in the tail
   with an unknown outcome. That decision is local, and changes no state. After a restart it needs no view, because a
   member serves only once an entry of its own is applied.
3. The restore of a rescue backup withdraws the revisions after the survivor's checkpoint.

**Cost.** Up to four notices a second under writes, in place of one. Up to 250 ms of surviving history cannot be read by
revision or time. `ListVersions` still lists those changes, or an object that was deleted in them could not be found.

**Wrong guesses.**

- Renumbering creation revisions too. A waiter for a lock compares with the one that it remembers, and would have
  overtaken the holder.
- Delaying apply until the jump's entry is committed. Raft starts no campaign while a configuration change is unapplied,
  and a wiped member needs a checkpoint before that entry can commit.

**Tests.** The two `TestScenarioSupersededEntries...` with a planted bug each, and `internal/mvcc/loss_test.go`. The
simulation's disasters now leave uncommitted entries on half of the stale minorities, and check every jump for lost
values and reused revisions.

# The cutover retried for ever, and could not be repeated with a password

Found by an independent model tester (OP4).

## Symptom

With one member of etcd down and one address in `--from`, `cutover` printed `unhealthy cluster` without an end, and each attempt renewed every copied
lease. After a successful cutover with `--from-user`, its repetition failed.

## Cause

A member outside `--from` counted as unreachable, so the healthy one could be removed first, which etcd refuses; each attempt used the same order. No
command had a limit on its attempts. And a login passes through etcd's log, which the cutover has ended.

## Fix

- After a refused removal, the next member is tried.
- `cutover` and `abort` start no attempt later than four command timeouts after their first failure, and say which store serves. `follow` is a daemon, and still retries.
- Every other wait got a bound on the time without progress: the snapshot's stream, the watch, the lag before the fence, and etcd's step-down.
- If the store has completed the migration, and no member of etcd that answers has had a leader for `--dial-timeout`, no login is needed. That cannot prove a
  permanent end of the quorum, because etcd lists its members only after a login, so the command says to stop etcd. A record of the retirement in the store
  would prove it only if the first run was not killed before writing it, which is the case that needs the repetition.

`etcdctl snapshot save` cannot log in either, so the manual tells such users to keep etcd's files.

## Test

In test/migration: `TestCutoverEndsQuorumThroughOneAddressWhileAMemberIsDown`, `TestCutoverFailsIfEtcdKeepsItsQuorum` and `TestFollowRepeatsAStalledStream`.
In test/access: `TestCutoverWithPasswordCanBeRepeated`.

# A member that was cut off allowed revoked callers, and denied granted ones

Found by an independent model tester at cab6a331 (ST8; the attestation is K5).

## Symptom

A follower was cut off for about a second, and missed a revocation or `auth enable`. Through it, the revoked user removed a voter,
and an anonymous client read later values, password hashes and token keys from the Archive service. The same member ended the
watchers of a newly granted user for good. A member that reached no other accepted an attestation from every client.

## Cause

The safe rules were lists of exceptions. The barrier before a change of the membership was skipped without a leader or while
authentication seemed disabled, and its error was dropped. The second check after a read covered only the types that
`isReadRequest` lists. A denial without a barrier was retryable only for keys, and `wrapReceiver` and `startRenewal` discarded
even that. `fetchNewestAccess` returned "no users" also if nobody answered.

## Fix

Each row of `methodPolicies` has an `accessCheck`. The zero value is a barrier and then the check, which is safe for any unary
method; a server does not start with a stream that has it. `confirmDenial` returns Unavailable for every call that needs a majority.

The same search found four more false denials: a transaction of `ExecuteTxns` from a client that is no proxy, a relayed renewal
of a new user, a login with a new password, and a write that named no caller because the member did not know its user yet.
`LeaseLeases` checked the leases from before its barrier.

A member that seems to have no users refuses an attestation unless a peer has answered, or it is the only voter. The review proposed
to require a peer *with data*. That would refuse `--members-lost` on the survivor beside a wiped member, which is its main use.

A stream must not end with etcd's `no leader`, the first choice: clientv3 then closes its watchers. It has an error of its own.

## Tests

`TestEveryMethodOnServerThatMissedChangeOfUsers` in test/access sends every row as an anonymous, a revoked, a deleted, a new and a
granted caller: to a member that is cut off, to a proxy of it, to a proxy that is cut off, and to a member that forwards. The old code
fails on the first three routes, and lets 11 methods pass the anonymous caller. Also `TestMemberThatReachesNoPeerRefusesAttestation`,
and in internal/api `TestRelayedRenewalOfNewUserWaitsForBarrier` and `TestLoginOnMemberThatIsCutOff`.

## Cost

One barrier before each change of the membership or of the leader. Without a majority, a caller without permission gets Unavailable
after 2 s instead of its denial. An operator must start a second member before attesting the first.

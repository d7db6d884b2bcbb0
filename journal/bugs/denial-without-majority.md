# A server without a majority denied a permitted call

Found by an independent model tester (area: [release check](../release-check.md)). It was never released.

## Symptom

A proxy was cut off from its endpoints. A permission was granted, and a linearizable read that started afterwards got
`permission denied` from that proxy after 2 s. clientv3 repeats no denied call on another endpoint.

## Cause

A denial is checked again after a barrier. If the barrier failed, the applied users decided. Only the calls that work
without a majority need that.

## Fix

A write or a linearizable read of keys whose denial no barrier has confirmed gets `no leader`, which means that it was not
applied. Serializable reads, watches and logins still use the server's own state. An invalid token is still reported,
because the client must log in again for its serializable reads.

## Test

`TestServerWithoutMajorityDeniesOnlySerializableReads` in internal/api.

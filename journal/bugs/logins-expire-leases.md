# A reconnection of clients with passwords expired their leases

Found by an independent model tester at cab6a331 (LI2, and K3 for the member that is cut off).

## Symptom

120 clients, each with a lease of 12 s and two watch streams, lost their connections at once. Over 100 leases expired.

## Cause

clientv3 logs in before every stream. The member hashed on a quarter of its processors, one of seven, so 360 logins took over 20 s.
A member that was cut off also held each login for 2 s, for a barrier.

## Fix

| Option | Result |
|---|---|
| Remember verified passwords | Rejected in review: a fast digest of each password would stay in memory |
| Accept a valid token instead of the password | A wrong password would succeed |
| All processors, as in etcd | 360 hashes of 65 ms on 7 processors take 3.3 s, and anonymous guesses compete with them |
| **All processors, a queue of their own and a shared hash for logins with a token** | Chosen |

clientv3 sends its last token with each login. Such logins go first, and those with the same password share the hash that is in
progress. The work then follows the number of users, not of clients or streams. Callers without a token share a hash only within their connection, because an
early answer would reveal a correct guess faster than bcrypt. A holder of a token can still try that while another logs in.

A login waits 250 ms for its barrier. Only a failure waits for the full one.

## Tests

`TestReconnectingClientsLogInWithinThirdOfTTL`, `TestRepeatedLoginSharesOnlyHashOfSamePassword` and `TestLoginOnMemberThatIsCutOff`
in internal/api, on a fake clock.

## Cost

First logins can take half of the processors instead of a quarter. Distinct users still need one hash each, as on etcd: 50 for each
processor in a third of 10 s.

## Two faults

The variant of test/leases with a second fault is now in CI.
With all disks or links slow, and a fault of a member within 3 s, 6 of 180 seeds lost a lease of 10 s. That was [fixed later](slow-failover-expires-leases.md).

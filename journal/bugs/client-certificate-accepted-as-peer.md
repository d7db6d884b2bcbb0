# Under a shared authority, a client's certificate was accepted as a peer's

The manual listed it as a limit (K1). An independent model tester showed at cab6a331 that it is none (ST9).

## Symptom

With one authority and default flags, a certificate of no user that named its own address read the password hashes and token keys
from the peer port. The routes for snapshots, Raft and forwarded calls had the same check.

## Cause

`verifyRemoteAddress` checks that a certificate names the caller's address, never that this is a member's.

## Fix

All rules apply only if the authorities overlap and no flag names the peers.

1. `auth enable` is refused. This alone misses upgraded and imported clusters, and the members that do not serve that call.
2. Every peer route needs the server usage, if the member dials with it.
3. While authentication is enabled or the member joins, every route needs a certificate that is valid for a member's peer URL.

The review warned against rule 3 on the Raft route, because a lagging member must accept a leader that it has never heard of. So a
member that does not know a host asks the members that it knows for their lists. The rule is off without users, where a client is root
anyway, and where a removed member and a member of another cluster need an answer.

| Rejected | Why |
|---|---|
| Refuse to start | An upgrade would stop the cluster |
| Names in the shipped manifest | `kubeadm join` of a new node would fail, also without users. kubeadm's client certificates already fail rule 2 |
| Refuse a common name that is a user | Operators use the peer certificate for etcdctl, so `user add` could split a cluster |

## Tests

`TestAuthEnableIsRefusedUnderSharedAuthority` and `TestClientOfSharedAuthorityGetsNoPeerRoute` in test/access, on all five routes.

## Cost and what remains

The fixtures with one authority now name their peers. In a cluster that already has users and no names, a certificate with the server
usage for a member's own host still passes, as do all if the members dial with certificates for clients only. A member that was removed
while it was down is not told so there.

An independent tester then replaced two members while the third was down. That one refused both for good, because nobody that it knew could vouch for them.
Accepting every peer in that state would let a client lead any member that is cut off, and a proof by a token key needs a user with a password. So while no known
member has a leader, the member fetches the report at the URL that the peer claims, and compares the founding nonces. That also works with peers of cab6a331.
It is weaker than names: a certificate with the server usage can read the nonces from a member that is starting. `TestMemberAcceptsPeerThatWasAddedWhileItWasDown`.

A second look found no fix for the remainder. A member with an empty disk has only its certificate and its flags, and must get a snapshot with them. A client with an equivalent
certificate on that host has the same. A secret in the cluster's state is lost with the disk, and pinned keys or names would lock out a member whose certificate is reissued at a
reinstallation. Only `--peer-cert-allowed-*` supplies the missing fact. `TestServerCertificateOfMembersHostGetsNoPeerRoute` is the expected failure.

# A client with a password and two endpoints lost its leases

**Found by** an independent model tester, with real processes.

**How it showed.** One of a clientv3's two members or proxies was cut off from the cluster. Each client whose stream was on it lost
all its leases, also those of 10 s. Clients without a password, or with three endpoints, kept them.

**Cause.** clientv3 logs in before each stream, and selects endpoints by round robin. So every login went to the healthy endpoint, and
every stream to the other.

**Fix.** A server that ends the renewals of a client with a token as unavailable also drains that connection. After the reconnection, gRPC
continues at a random endpoint. Each attempt then succeeds with a probability of one half.

**Wrong guess.** The drain alone changed nothing. In the other order, the login failed, because it carries the stream's demand for a
leader, and that shifted the order back. A login now ignores that demand. It already worked without a majority.

**Test.** `TestClientWithPasswordRenewsOnSecondOfTwoEndpoints` in `internal/api`.

## Second round

**How it showed.** Leases of 3 and 5 s were still lost, and rarely one of 10 s. With passwords, `test/leases` lost those of 10 s whenever the failed endpoint was a proxy.

**Cause.** One half of the attempts failed. On a proxy it was nearly all: a login there fails and is repeated on the healthy endpoint, so the stream
returned to the proxy in either order. Tokens were valid everywhere, and the losses also occur with hashes that take no time.

**Fix.** After the drain, the server delays the handshake of the replacing connection for up to 1 s, or until it reaches a leader. The next login and stream
then both go to the other endpoint.

**Cost.** While none of its endpoints reaches a leader, the serializable reads of a client with a password and a lease can wait up to 1 s.

Lost leases in 152 seeds of `test/leases`, of about 3,000 for each TTL (2,600 without passwords):

| Clients | 2 s | 3 s | 5 s | 10 s |
|---|--:|--:|--:|--:|
| With passwords, before | 123 | 52 | 21 | 18 |
| **With passwords** | 99 | 25 | 2 | 0 |
| Without passwords | 83 | 4 | 2 | 0 |

Most remaining losses are on slow links, where a login probably just adds its round trips.

With real processes on a loaded host, a follower of three was cut off. 24 clients had it as one of two endpoints, and 12 more kept logging in there. Lost of 24, in three alternating runs:

| Server | 3 s | 5 s | 10 s |
|---|---|---|---|
| etcd 3.7 | 15, 11, 9 | 15, 11, 9 | 15, 11, 9 |
| Before | 6, 5, 3 | 3, 2, 1 | 0, 0, 0 |
| **Now** | 2, 0, 2 | 0, 0, 0 | 0, 0, 0 |

**Test.** `TestClientsWithPasswordLeaveServerThatCannotRenew` in `test/leases`, which failed five of five runs without the delay.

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

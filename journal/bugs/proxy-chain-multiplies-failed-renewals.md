# Each proxy of a chain multiplies a failed renewal

**Found by** a developer, from a lead that nobody had reproduced.

**How it shows.** A relay in front of the member fails every renewal. With `ResourceExhausted`, one renewal through 1, 2 and 3 proxies opens 2, 4 and 8 streams. With `Unavailable` it opens 8, 45 and 274, and its client gets the error after 0.3, 2 and 11 s.

**Cause.** Each proxy tries both its connections, each up to four times after `Unavailable`, whatever the next proxy has tried.

**Failed attempt.** A proxy marked its renewal streams, and added a trailer to its error once both attempts of a renewal had failed. A proxy whose only endpoint sent that trailer, and whose caller was a proxy too, passed the error on without another attempt. The last proxy, other renewals on the stream and broken connections kept their retries.

The test then passed. On real processes, three proxies made 4 attempts instead of 8 after `ResourceExhausted`, and about 100 in 4.5 s instead of 220 in 11 s after `Unavailable`. But more leases expired. 100 clients renewed leases of 3 s through three proxies, and the relay returned `Unavailable` four times for 1.3 s:

| Runs | Leases left without the change | With it |
|---|---|---|
| First run | 100 of 100 | 0 of 100 |
| Six runs at a load average of up to 245 on 32 cores | 78 of 600 | 23 of 600 |

The six runs say little: they lost leases before that fault too, 1 without the change and 106 with it. The cause was not traced. Probably each earlier error ends the stream that all clients share, and so uses up the attempts of the other renewals sooner; clientv3 then waits 500 ms. The change was dropped. It would not have helped a proxy with several upstream proxies either, since another of them may reach a healthy member.

Keeping a repeated renewal off the first connection has [lost leases before](proxy-chain-multiplies-renewals.md).

**Fix.** Only the server that has the client's stream [repeats a renewal](../relay.md).

**Test.** `TestChainOfProxiesAddsOneCopyOfFailedRenewalPerHop` in `internal/api`.

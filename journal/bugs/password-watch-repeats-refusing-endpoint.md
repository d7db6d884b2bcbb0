# A watcher with a password and two endpoints retried the refusing one without end

Found by an independent model tester at 05957d78.

**Symptom.** One endpoint had restarted while it was cut off. 8 to 10 of 16 watchers got neither an event nor an error. If that endpoint was a proxy, 14 to 16 ended with `no leader`.

**Cause.** That of [the renewals](password-client-repeats-its-endpoint.md), whose fix covered no other stream. And a login has the metadata of its stream: admission ignored its demand for a leader, but `superviseUnary` did not.

**Fix.** A refused watch with a token also redirects its client. A login that loses its leader gets the error that clientv3 repeats. In one run with each kind of endpoint, all 16 watchers then had the event.

**Tests.** `TestClientWithPasswordWatchesOnSecondOfTwoEndpoints` and `TestLoginOnProxyWithoutServerEndsNoStreamThatRequiresLeader` in internal/api.

**Cost.** The next connection of such a client to that server can wait up to 1 s.

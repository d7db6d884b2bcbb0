# A delayed fence took effect after `abort`

**Found by** an independent model tester (migration).

**How it showed.** An etcd follower was paused with the request for the alarm. `abort` succeeded through the others. When the follower resumed, it proposed the alarm, and every write failed.

**Cause.** Fences of earlier epochs were removed only at the start of an epoch, and nothing can cancel a request in flight.

**Fix.** A member whose forwarded write gets the corrupt error removes the fences of earlier epochs, which can never complete, and repeats the write.

**Cost.** That write waits 0.5 s. Clients that use etcd directly fail until a write arrives through revstore or a command starts.

**Tests.** `TestFenceThatArrivesAfterAbortIsRemoved` in test/migration.

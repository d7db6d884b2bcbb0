# A long election timeout on one member made its links reconnect

**Found by** an independent model tester (leads).

**How it showed.** With `--election-timeout 5000` on one of three members, the leader logged 24 link timeouts in 30 s.

**Cause.** A member sent keepalives at an eighth of its own idle timeout, 1.25 s here, while its peers gave up after theirs, 1 s.

**Fix.** Keepalives are sent at least eight times a second, which suits the shortest idle timeout that a member can have.

**Cost.** A member with a long election timeout sends as many keepalives as one with the default.

**Test.** `TestKeepalivesSuitPeerWithDefaultTimeout`.

**What the fix broke.** `TestFlushWritesDirectlyUntilSocketIsFull` had suppressed keepalives through a long timeout, and then failed in 18 of 150 runs with the race detector. It now sets the interval itself.

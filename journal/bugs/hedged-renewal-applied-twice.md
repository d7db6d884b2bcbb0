# The late copy of a renewal extends its lease (open)

**Found by** an independent model tester (core), with a checker of recorded calls.

**How it shows.** A proxy's link is limited to 800 kbit/s and carries a put of 1.4 MB. A renewal is answered through the second connection after 0.3 s, and the client stops. Its lease of 10 s ends after 12.9 s instead of 10.4 s. Nothing is lost, and no lease ends early.

**Cause.** The first copy is in the socket's buffer and cannot be withdrawn. When it arrives, it restarts the timer.

**State.** No fix has been built. Closing the first connection would give its writes an unknown outcome, and the copy may be beyond the socket. Recognizing the copy needs an id on each renewal, in the stream and in the log. Sending no second copy lets renewed leases expire, which is worse.

**Test.** `TestNoRenewalIsAppliedAfterItsResponse` in `internal/api` is the expected failure.

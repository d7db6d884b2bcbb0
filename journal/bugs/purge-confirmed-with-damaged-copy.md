# A purge was confirmed although a damaged copy could not be removed

**Found by** an independent model tester (disk).

**How it showed.** A member had repaired itself, but the removal of `damaged/` kept failing with an I/O error. `revctl purge` reported that every member had erased a secret that was still in that directory.

**Cause.** The member discarded the error of the removal, and published its erased revision regardless.

**Fix.** It publishes that revision only after the removal, and reports the error in its log and in `revctl status`.

**Cost.** No purge is confirmed while the error lasts.

**Test.** `TestPurgeIsNotConfirmedWhileDamagedCopyRemains` in internal/replica.

# revbench reported a legal late create as a wrong answer

**Found by** a run on [several machines](../real-machines.md#a-create-that-was-applied-late). A follower that was paused for 100 s under the storm showed it too.

**How it showed.** A stream had one event more than expected. A create had timed out and been repeated, its key had been deleted, and then the first attempt was applied.

**Cause.** revbench assumed that a guarded write is safe to repeat. The comparison "the key is absent" holds again after a deletion.

**Fix.** The writer counts each create's attempts with an unknown outcome. It accepts one late version for each, with exactly that content, when a later write or the final read finds it, and then requires its event in every stream. Members also [no longer send a write whose caller has gone](abandoned-write-sent-later.md), which makes the case rare.

**Cost.** One read at the end for each such key that is absent.

**Test.** `TestCreateAfterDeleteIsLegalOnlyForAttemptWithUnknownOutcome` in internal/bench/load has three legal histories and six wrong ones. One run of `storm-mixed` at 300 writes/s, with one of three members paused for 100 s, verified 434,508 events.

The first fix missed [the setup and the end of a run](revbench-rejects-late-setup-write.md).

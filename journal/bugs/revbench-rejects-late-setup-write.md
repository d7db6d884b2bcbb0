# revbench rejected late writes of its setup, and a late create between end keys

**Found by** the review of [the first fix](revbench-rejects-late-create.md).

**How it showed.** Legal histories were reported as wrong answers:

- A timed-out preload batch of the `trace` workload was applied after the run had deleted its first key. The search for the same mistake found the setup's range deletes, which had no comparison at all.
- With more than 64 resources, the end keys take several transactions. A late create between them reached the streams of its resource, but not those of all resources, which end at the first end key.

**Cause.** Nothing stopped an attempt with an unknown outcome once its phase was over.

**Fix.** Each write of the setup also compares the share's key of the next phase, so it fails afterwards. Before the end keys, the writer creates each absent key that has pending attempts, and accepts either its own create or one of those.

**Rejected.** A marker key for each batch would add 31,000 keys to the dataset. Adding the comparison to the run's creates would change the requests, which imitate kube-apiserver's.

**Cost.** One more key for each share and run, and one write for each key with pending attempts.

**Test.** `TestLateAttemptOfSetupWriteChangesNothing` and the case "between end keys" of `TestCreateAfterDeleteIsLegalOnlyForAttemptWithUnknownOutcome`, in internal/bench/load. Both fail without the fix. That case first passed without it, because it chose a key whose end key is in the first transaction. `runLoad` now also waits for its condition in the `trace` workload, where it had stopped after half a second.

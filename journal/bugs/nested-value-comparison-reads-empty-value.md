# A nested value comparison read an empty value on some members

**Found by** an independent model tester (storage).

**How it showed.** Concurrent clients sent `If(mod_revision(k) == R).Then(put k).Else(Txn(If(value(x) ...)))` with values that travel as deltas. Members without a watcher of `k` selected the wrong nested branch in about one conflict of six, and diverged with no fault. Acknowledged writes vanished when such a member repaired itself.

**Cause.** The prefetch marks a delta put that needs no values. `evaluateCompare` read that mark from the outermost transaction, so it also applied to comparisons nested in the failure branch, which runs when `k` has changed since the prefetch. The mark depends on watchers, restarts and timing.

**Fix.** A comparison of a value always loads the value. No cluster version is needed: the old result already differed between members.

**Cost.** None.

**Tests.** `TestComparisonNestedInFailureBranchOfCertifiedDeltaHasValue` in internal/mvcc. `TestEntriesHaveSameResultsOnUnequalMembers` in test/differential covers the kind: it applies seeded, concurrent requests to six stores that differ in engine, watchers, preparation, restarts, budget and batching, and compares results, hashes and keys. Without the fix all 12 default seeds fail. With it, 100 seeds pass, so it found no second cause.

**What hid it.** The differential test sends one request at a time, so no key ever changed between the prefetch and the serial step.

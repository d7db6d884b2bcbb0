# Later rules ran under the released cluster version 2

**Found by** a model's review of the changes since b848b8a, before any of them was released.

**How it showed.** The same entries at cluster version 2 gave this build another state than b848b8a. In a rolling upgrade the members would have diverged, and b848b8a would have rejected a new member's snapshot as corrupt.

**Cause.** Four changes were written while version 2 counted as unreleased:

| Change | Effect beside b848b8a |
|---|---|
| The revision offset | A trailing field in the state, whenever the revision is ahead of the clock |
| The export fence | One build rejects writes that the other applies |
| `compact_revision` in a migration step | One build compacts |
| Erasure under NOSPACE | Another base revision and hash |

**Fix.** All four start at cluster version 3, and version 2 has its released NOSPACE rule again. `revctl export` of a running cluster refuses below version 3. `revctl migrate` repeats the compact revision in every idle step, so it takes effect when the version rises. A restore of an older backup derives the offset from the backup's time. Restores keep the backup's version and imports write version 1, so neither changed.

**Cost.** A new state format. No live export during a rolling upgrade.

**Test.** `TestVersion2KeepsRulesAndStateOfItsRelease` in internal/mvcc. Its digests come from running the same cases at b848b8a, and all four differed before the fix.

**What hid it.** test/upgrade started only from version 1, where none of these rules runs.

# A guarded undelete wrote a part of its plan

**Found by** an independent model tester (storage).

**How it showed.** `revctl undelete` planned a certificate and its key. A client created another certificate before the confirmation. The command exited with 0 and restored only the old key.

**Cause.** `planRangeStep` skipped every live key of an undelete before it looked at the guard.

**Fix.** A live key that the undelete would have recreated at the guard revision now aborts it, and the error names the key. As in a restore to a revision, a key that already equals its source does not, nor one whose lease has ended.

**Cost.** The result of an entry changes, so members apply the rule from cluster version 3. The proposer applies it at every version. At first, a key that was created between that check and the commit escaped below version 3. There the proposer now sends its plan as explicit writes, whose guards every release checks.

**Test.** `TestGuardedUndeleteRejectsRecreatedKey` in internal/mvcc.

# A load failed on a member that was behind the subscription

**Found by** an independent model tester, in 2 of 8 runs with faults.

**Symptom.** A busy proxy logged "required revision is a future revision", and served the range without a copy until its next attempt.

**Cause.** [Large loads](../busy-proxies.md#warm-up) read from several members, at the revision of the subscription's. Their first serializable read was not repeated on a member that had not applied it.

**Fix.** `ScanRange` repeats that read as a linearizable one. Reads of omitted values already go to the next member, and forwarded reads already carry the proxy's revision.

**Test.** `TestScanWaitsForServerThatHasNotAppliedItsRevision`.

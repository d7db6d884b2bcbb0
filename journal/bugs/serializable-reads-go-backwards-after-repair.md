# Serializable reads went backwards when a member reopened its data

**Found by** an independent model tester (core).

**How it showed.** A member found a damaged byte, reopened its directory in the same process, and forwarded reads to a member whose disk had stalled. It returned revision 499 and then 477.

**Cause.** The [highest returned revision](serializable-reads-go-backwards.md) is kept by the API server and the store, and reopening replaces both. A read error, a rolled-back log and storage that is dropped for a snapshot did the same.

**Fix.** After its first reopening, a process forwards serializable reads as default reads. It answers from its own data only after it has committed an entry, so those reads were already in order.

**Cost.** The reads that such a process forwards need a quorum.

**Test.** `TestReopenedMemberForwardsNoSerializableRead`.

**Rejected.** Passing the old store's revision on would be wrong after a divergence, or a change to another cluster. Ending the conversion when the member serves again leaves a race with the reads that are about to be forwarded.

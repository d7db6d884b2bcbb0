# Serializable reads of one endpoint went backwards

**Found by** an independent model tester (record), with two triggers.

**How it showed.** A member that had forwarded calls while it lagged answered from its own data again, up to 463 revisions below its last answer; through a proxy, 909. A lagging member that then lost all its peers resumed serving from a state that it knew to be stale: revision 664 after 1,578.

**Cause.** A member resumes at a lag below 500 ms, and nothing remembered what it had forwarded. A proxy that changed its member had no memory either. And once the peers' reports had expired, the highest known index was the member's own, so its lag was zero.

**Fix.** Members and proxies record the highest revision that a forwarded read has returned. While the local store is below it, a serializable read waits like a default one. A forwarded serializable read whose answer is below it, or below the member's own revision, is repeated as a default read. A forwarded RangeStream is [checked before its first keys](serializable-range-stream-needs-quorum.md). A lagging member forgets a higher index only on the reports of a majority.

**Cost.** Those reads need a quorum. A lagging member that is cut off refuses reads until it hears a majority again.

**Limit.** The record does not outlast the process.

**Tests.** `TestSerializableReadsDoNotGoBackAcrossForwarding`, `TestSerializableReadsOfProxyDoNotGoBackWithItsMember` and `TestLaggingMemberStaysLaggingWithoutItsPeers`.

`TestScenarioLaggingMemberStopsServing` had required the second behaviour, and now forbids it.

**Wrong guess.** The first attempt read the header from the start of the encoded response. A member encodes it after the keys.

**Rejected.** A read barrier when the member resumes does not cover the calls that are still being forwarded, and does nothing for a proxy.

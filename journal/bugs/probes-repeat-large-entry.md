# Probes repeated a large entry until a slow link carried little else

**Found by** an independent model tester (fixes of consensus).

**How it showed.** A follower that the leader needed for its majority returned over a link of 20 Mbit/s, and the first entry that it lacked had 1.4 MB. Its backlog of 7 MB took 21 to 32 s instead of 3 s, and up to 68 MB were sent. No write succeeded meanwhile.

**Cause.** While a `catchup.Stream` feeds a follower, Raft sees none of its acknowledgements and stays in the probe state. Each heartbeat response makes it repeat the probe, with the first missing entry in full. The previous release sent these copies too, but it lost its leader on such a link, which apparently cut them short. Keeping the leader exposed them.

**Fix.** `removeProbeEntries` empties a probe to a follower that has a stream, and any probe whose entry exceeds 64 KiB. The second rule covers the time before the first acknowledgement, in which every heartbeat response that waited behind the entry would release another copy. The same case now takes 4 s and sends 7 MB.

**Cost.** One more round trip when replication to a follower starts with a large entry.

**Test.** `TestScenarioProbesRepeatNoEntryOnSlowLink` counts the bytes on a link of limited bandwidth.

**Left as it is.** The stream repeats its messages after 400 ms without progress, which is less than one large entry takes. Only a repeated acknowledgement triggers that, and the probe that causes one arrives behind the entry.

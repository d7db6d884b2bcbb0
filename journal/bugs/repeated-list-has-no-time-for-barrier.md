# A list of a certain size always timed out through two proxies

Found by an independent model tester (area: [upgrade check](../upgrade-check.md)). It was never released.

**How it showed.** The members were 300 ms apart by round trip, and a chain of two proxies reached them at 2.5 MB/s. Of 14 lists from 8.8 to 15.3 MB, those of
13.3 and 13.8 MB timed out on each of clientv3's eight attempts, in two of two runs. c534272 answered all 14.

**Cause.** A proxy repeats a read whose response exceeds its reservation. The transfer of the first response counted toward the
[deadline](../relay.md#deadlines). If it took just under 7 s, too little was left for the next barrier. A longer one got the 2 s of a late wait.

**Fix.** The response to a forwarded read restarts the deadline, as the keys of a `RangeStream` do. That also covers the repetition of a stale
serializable read. All 14 lists now succeed without a timeout.

**Test.** `TestResponseRestartsDeadlineOfRepeatedRead` in `internal/relay`.

# Each new dictionary stalled the writes of all members

**Found by** a benchmark: `large-cluster-plain` had one slow second, 30 s after its start.

**How it showed.** After each 512 MiB of records, the delivery p99 of one second rose from 12 to between 37 and 81 ms. No answer was wrong.

**Cause.** The writer and the prepare goroutines shared a cache of one dictionary index. Until the next publication, the writer encodes with the new dictionary, and views with the old one. Each evicted the other's index, and rebuilt its own under the cache's mutex: 3 ms, up to 19 times.

**Fix.** The cache holds two indexes. An index depends only on its dictionary, so stored bytes are unchanged. [Measurements](../where-the-time-goes.md#the-slow-second-of-plain).

**Cost.** A cache retains one more dictionary with its index, normally 1.5 MiB.

**Test.** `TestAlternatingDictionariesAreIndexedOnce` in internal/storage/segment.

**Wrong guesses.** The training itself, which takes 2 ms, and a large lease. The CPU time of the apply step hid the cause, because other threads did most of the builds.

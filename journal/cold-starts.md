# RangeStream and a proxy's warm-up

All figures are for 2 million objects of 2 KB after 900,000 updates, which are 4.3 GB on the wire, over loopback, from a member with 8 processors.

## RangeStream

The handler alternated between reading a chunk of 1 MiB and sending it. In a profile of 3 s it was always busy: 1.3 s loading values or waiting for the
workers that do, 1.2 s copying them from the workers' caches into the response, and 0.6 s writing. The roofline is the higher of the member's CPU time
over its processors (13 s over 8) and the one goroutine that writes to the socket (about 1.7 s).

| Option | Verdict |
|---|---|
| Read one chunk ahead | Built. It hides only the writing, and the copy of each chunk is still serial. Its first version took 5.7 s against 3.6 without it, because each chunk began with small batches on one goroutine |
| **Read several chunks at once, between keys that the index predicts** | Chosen. The live counts of the tree give the key that follows a number of others, without reading a record |

A chunk that is read ahead never waits and reports no error. If it lacks memory or a slot, turns out too large, or meets a hidden Secret, the handler
discards it and reads the same keys in the ordinary way. So the order in which reads acquire resources still rules out a deadlock. All streams
together hold at most a quarter of the share for small responses in such chunks.

One member switched the number between calls, on a host with a load average of 38 to 48. The client discards the HTTP/2 frames.

| Chunks read ahead | Seconds | The member's CPU time, s |
|--:|---|---|
| 0 | 4.3, 3.6, 3.9, 3.8 | 11.0–13.3 |
| 1 | 3.9, 3.1, 4.1, 3.3 | 10.1–11.6 |
| 2 | 2.3, 2.0, 2.4, 2.0 | 9.4–10.4 |
| **3** | 2.1, 1.8, 1.9, 1.9 | 8.8–9.9 |
| 4 | 2.0, 2.2, 2.9, 2.1 | 9.1–10.8 |

Concurrent scans divide seven processors, so three get two each and four get one. That is at the target of 2 s and near the roofline. A grpc-go client is then the limit:
on an idle host, without decoding and with four chunks, it took 3.3 to 3.6 s against 4.2 to 4.9 before. A stream now uses about five processors instead of three.
Beside consecutive streams, 8,000 writes/s had a p99 of 4.7, 3.3 and 1.6 ms, against 7.4, 2.3 and 1.6 without reading ahead. Their p99.9 was 8, 17 and 14 ms against 12, 5 and 3, so it
probably rises. Those streams took 1.8 to 2.1 s against 2.9 to 3.5.

## Warm-up

A proxy on 4 processors spent 60 s of CPU time, 35 of them in encoding values against its dictionary. Its loading goroutine also copied an index leaf for
each key, 4 KB of garbage, and the workers were idle meanwhile.

| Change, one or two runs each on a busy host | CPU time of the proxy, s | Seconds on 4 processors |
|---|--:|--:|
| Before | 60 | 29 |
| Whole leaves, and appending while the workers encode | 48 | |
| And searching every second position of a literal | 40, 43 | 13.5, 13.9 |
| And encoding the next chunk while the last is appended and written | 33, 37 | 12.3 |

| Positions searched | Generated values: µs, bytes of 2,023 | Trace: µs, bytes of 1,618 |
|---|---|---|
| All | 11.4, 541 | 6.1, 347 |
| **Every second** | 7.6, 542 | 4.7, 364 |
| Every fourth | 7.0, 544 | 4.7, 398 |
| Every eighth | 6.5, 549 | 3.6, 433 |

A dictionary of 64 or 28 KB, whose tables fit a smaller cache, was no faster, and took 8 to 30% more bytes. Only the load uses that stride. Members must keep writing equal files.

On the idle host, three alternating runs: 25.3, 21.0 and 20.1 s before, and 11.6, 9.6 and 9.7 s after. On 8 processors they take 9.5, 8.1 and 8.2 s. That missed the target of 8 s.
Encoding was still 60% of the CPU time, which on 4 processors was a floor of 8 s.

### Tags in the dictionary's tables

Most lookups are for strings that the dictionary lacks. Each read a table and then the dictionary, a second and dependent cache miss. An entry now has further bits of the
hash above its position. The output has the same size, and members gain too.

| Encoder, on a busy host | Generated values: µs, bytes | Last versions of the trace: µs, bytes |
|---|---|---|
| Before | 7.8, 583 | 6.1, 956 |
| **Tags** | 4.9, 583 | 5.7, 956 |
| Tags, without the search for a continuation, and half of the long table | 4.7, 632 | 4.9, 970 |
| That, without matches in the value itself | 4.5, 633 | 4.7, 1,241 |
| Tags, and every fourth position | 4.1, 592 | 5.3, 1,076 |

| Warm-up on a quiet 32-core host, alternating | Seconds | CPU time, s |
|---|---|---|
| Before | 12.0, 9.4, 10.4 | 39.1, 31.6, 36.0 |
| **Tags** | 9.5, 9.1, 9.2 | 31.6, 30.3, 30.1 |
| Tags, and every third position | 9.3, 9.7, 8.9 | 30.2, 31.4, 28.5 |

A chunk's values now also alias its message, instead of being copied one by one. With both changes, the CPU time on a busy host fell from 52, 52 and 56 s to 46, 43 and 45.
The proxy uses 82% of its four processors, so the loader now queues 8 MiB of batches, on which the workers continue while it writes and seals a file.
That showed no gain on the busy host (18.7, 23.3 and 18.1 s against 17.9, 19.2 and 20.9), and was removed at first. On a quiet one, it took **6.9, 7.2 and 7.3 s** against 8.6, 7.5
and 7.6, with 23 to 25 s of CPU time against 25 to 28. It always ran second after a restart of the member, which may favor it. The target is met, and the floor on 4 processors is 6 s.

### Sending stored payloads

The plan had been that the member sends its records' payloads with their dictionaries. A throwaway build that stored an equal number of bytes without encoding
gives its bound for the proxy: 12 s of CPU time, and 7.2 s against 13.9 on the busy host. The network would also carry 1.3 GB instead of 4.3. It was not built:

- A dictionary holds samples of any key. A proxy for Pods would store parts of Secrets, including deleted ones, and a user who may read one prefix would receive them.
  Sending only the bytes that payloads refer to avoids that, but needs a dictionary that changes during the load, whereas the engine names it by its hash.
- A member has a dictionary for each 512 MB of its log, and neighboring keys use different ones. Each of a proxy's copies would need all of them.
- Only a key that has not been updated since its last full version has such a payload. In a running cluster most current versions are chains of deltas, which would have to be composed. Encrypted
  values are stored raw, and are not encoded anyway.
- A proxy would still need the present path for members of the last release.

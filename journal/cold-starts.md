# RangeStream and a proxy's warm-up

All figures are for 2 million objects of 2 KB after 900,000 updates, which are 4.3 GB on the wire, over loopback, from a member with 8 processors.

## RangeStream

The handler alternated between reading a chunk of 1 MiB and sending it. In a profile of 3 s it was always busy: 1.3 s loading values or waiting for the
workers that do, 1.2 s copying them from the workers' caches into the response, and 0.6 s writing. The roofline is the higher of the member's CPU time
over its processors (13 s over 8) and the one goroutine that writes to the socket (about 1.7 s).

| Option | Verdict |
|---|---|
| Read one chunk ahead | It hides only the writing. The copy of each chunk is still serial |
| **Read up to four chunks at once, between keys that the index predicts** | Chosen. The live counts of the tree give the key that follows a number of others, without reading a record |

A chunk that is read ahead never waits and reports no error. If it lacks memory or a slot, turns out too large, or meets a hidden Secret, the handler
discards it and reads the same keys in the ordinary way. So the order in which reads acquire resources still rules out a deadlock. All streams
together hold at most a quarter of the share for small responses in such chunks.

## Warm-up

A proxy on 4 processors spent 60 s of CPU time, 35 of them in encoding values against its dictionary. Its loading goroutine also copied an index leaf for
each key, 4 KB of garbage, and the workers were idle meanwhile.

| Change | CPU time of the proxy, one run each on a busy host |
|---|--:|
| Before | 60 s |
| Whole leaves, and appending while the workers encode | 48 s |
| And searching every second position of a literal | 40 and 43 s |

| Positions searched | Generated values: µs, bytes of 2,023 | Trace: µs, bytes of 1,618 |
|---|---|---|
| All | 11.4, 541 | 6.1, 347 |
| **Every second** | 7.6, 542 | 4.7, 364 |
| Every fourth | 7.0, 544 | 4.7, 398 |
| Every eighth | 6.5, 549 | 3.6, 433 |

Only the load uses that stride. Members must keep writing equal files.

# Fuzzing the parsers

CI runs only the seeds of each `Fuzz` function, so a defect beyond them stays hidden until somebody runs the fuzzer. Before the release, all 50 ran for 30 s
on three processors of a busy host, 10.8 million inputs in all. Nine were new: credentials, tokens and the state of users; commands with a caller; partial appends and probes;
record tables; an archive's manifests, keys and replay.

| Found by | Defect | Fix |
|---|---|---|
| `FuzzDeltaEvent` | A proxy accepted an event with both a compressed value and a delta. It used the value, and kept the unverified delta for the next proxy. No member sends such an event | It is refused |
| `FuzzHistogramUnmarshalText` | `revbench merge` panicked on a count above 2^53, which a `float64` rounds up | The rank is bounded by the count |
| Reading `parseIndexes` to write its fuzzer | A Job with `completedIndexes: 0-2000000000` made a plan allocate a map of that size | Indexes stay intervals |

We expected the finds in the new parsers, and both were in old fuzzers: one failed within a second. A fuzzer that has only run its seeds shows little.

`FuzzCommand` could not reach any command of cluster version 5, because its store has version 1, and no mutation of a manifest passes its checksum. The new fuzzers start at version 5 and compute the checksum themselves.
`FuzzRequests` and `FuzzHelmRecord` completed only about a hundred inputs, so their runs are weak evidence.

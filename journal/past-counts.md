# The count of a list's page

## Problem

Every page of a list reports the exact number of keys from its start to the end of the range, at the list's revision. The index
counted that whole remainder for each page, and each node cached its result for six revisions. A seventh list evicts the entry
that the next one needs, so all lists become quadratic. A restart of all API servers starts hundreds of lists.

## Options

| Option | Why not, or result |
|---|---|
| More revisions per node | Moves the limit, and costs memory in every changed leaf |
| A history of counts in each inner node | Not built. Each creation and deletion would append to three levels on the apply goroutine: an estimated 40 to 90 MB for an hour's storm. Splits and restarts lose the history, so the recount would remain as a fallback |
| Keep the index snapshot of each list's revision | Not built. It retains every replaced leaf, and a member that gets only a later page has no such snapshot |
| **Subtract the previous page from its count** | Chosen. The write path is unchanged, and a page visits only the keys since the last page that this member served |

The index remembers one count of about 200 bytes for each page, in two generations of 2 MiB. A list loses its count only if about
10,000 other pages come between two of its own, and then pays one recount.

Moving one entry along with each list would need less memory. But lists at the same revision then take each other's entries, and
choosing the nearest one needs a distance, which the current key count does not give after a mass deletion.

The cost: a key that was created or deleted since the revision is resolved twice per list, instead of about once. Six lists of
100,000 keys that were all deleted since took 6.8, 8.5 and 8.0 CPU-s, against 6.6, 8.2 and 7.2 in alternating runs.

## Results

One member on 8 contended cores, pages of 500, values of 512 bytes, beside 2,000 creations and deletions per second. One run each.
The server's CPU time includes those writes.

| Keys | Lists | Before: s, CPU-s | After: s, CPU-s |
|--:|--:|--:|--:|
| 100,000 | 12 | | 2.0, 5.4 |
| 100,000 | 60 | | 7.8, 22.5 |
| 1,000,000 | 6 | 15.9, 25.5 | 10.5, 25.5 |
| 1,000,000 | 12 | 10 unfinished after 60, 286 | 12.1, 39.9 |
| 1,000,000 | 60 | | 54.0, 183 |

In the index alone, twelve lists of 50,000 deleted keys resolved 150 million keys before, and resolve at most 1.2 million now.

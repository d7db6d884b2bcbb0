# A bulk load of small writes starved large ones

Found by an independent model tester (area: [release check](../release-check.md)). It was never released.

## Symptom

2,000 concurrent writes of 1,900 bytes and 40 of 200 KB went to one of three members, with peer links of 100 Mbit/s.
That is below the 2,048 up to which a bulk load is never refused. Large writes got `too many requests` after 5 s.

| 15 s, three runs each | Large writes acknowledged | Refused | Small writes acknowledged | Slowest write |
|---|---|---|---|---|
| Before | 56, 102, 40 | 64, 61, 80 | 79,560, 77,926, 83,581 | 5.6, 4.9, 5.8 s |
| After | 515, 524, 500 | 0, 0, 0 | 30,782, 30,409, 31,971 | 2.7, 2.7, 3.0 s |

c534272, which keeps the order of arrival, refused none in one run.

## Cause

Small writes are released first while large ones have most of the pending bytes. Large writes that wait keep that true,
so small ones that fill the window by themselves overtake them until they time out.

## Fix

The order of arrival applies while the small writes exceed their 7/8 of the window and the oldest write is a second old.
The age alone was rejected: a few Node Leases would then wait behind a slow bulk load of large writes.

## Test

`TestBulkLoadOfSmallWritesDoesNotStarveLargeOnes` in internal/consensus/proposal.

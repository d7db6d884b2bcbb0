# One team's query could stop `rewind-apiserver` for all

Found by an independent model tester (area: kubectl rewind).

## Symptom

One Range of 128 ConfigMaps of 1 MB raised the server from 77 to 872 MB, under a limit of 2 GiB. While it is down, no Namespace
finishes its deletion. A CheckDependencies with 20,000 unreadable names sent SubjectAccessReviews until its timeout of 60 s.

## Cause

Only pages of versions had a limit in bytes, and nothing limited the decisions of a request.

## Fix

A Range or Txn reads 8 values at a time and ends at 4 MiB, and the plugin repeats the rest. A request gets at most 192 decisions
about single objects, and four read a namespace's graph at a time. 64 such Ranges at once now peak at 1.6 GB without `GOMEMLIMIT`.

## Cost

More requests to the store.

## A large namespace

The graph and the versions that predate the window were still read whole. The graph now holds only metadata, except for the three resources whose
content determines links, and is read 8 values at a time. The predating versions are paged by key. Their token holds the last revision without a
listed change, so that a window which advances meanwhile repeats nothing.

Peak resident memory in MB of the view and the encoding of its responses, for 400 ConfigMaps of 1 MB, in three alternating runs without `GOMEMLIMIT`:

| Query | Before | After |
|---|---|---|
| End of `history` | 2,351 to 2,396 | 95 to 103 |
| Check of a prune | 1,217 to 1,220 | 105 to 111 |
| Check of an undelete | 1,395 to 1,832 | 296 to 422 |

## Test

`TestKubectlRewind/LargeRequests` in test/kubernetes, `TestLargeNamespaceNeedsBoundedMemory` and `TestMetadataStoreReadsSameGraph`.

## A limit in bytes (K19)

Metadata still grew without a bound: finalizers and labels can take 1 MB in each object, and three resources keep their content. Each graph
now counts an estimate of its entries, and the check is refused at 256 MiB, which is about 130,000 small versions. The error names revctl.
The estimate was not compared with a heap profile. `TestLargeNamespaceNeedsBoundedMemory/GraphWithLargeMetadataIsRefused`.

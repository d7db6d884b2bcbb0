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

More requests to the store. The graph and the versions that predate the window are still read whole, which is a known issue.

## Test

`TestKubectlRewind/LargeRequests` in test/kubernetes.

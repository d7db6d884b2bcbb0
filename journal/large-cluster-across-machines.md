# The large control plane across machines

## Question

On one host, five members share a disk that appends 300 MB/s, and `large-cluster` needs 535, so that host
[holds the load for only 7 s](large-values.md#the-disk-is-the-limit). Its processors also carry the generator, and its links are free.
One host therefore cannot answer these:

1. With a disk for each member, does `large-cluster` hold for 5 minutes with expiry running, and across a kill of the leader (T26)?
2. Is the leader's link then the limit, so that proposers should disseminate their payloads?
3. What is the capacity of `heartbeats` (T29), and of the storm through proxies (T30), when members have 8 cores each?

The smallest cluster for that has five members and six client machines, one for each API server.

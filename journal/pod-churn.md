# The store under real API servers

## Problem

revbench shows what the store can carry, but not what a user of Kubernetes gains from that. `BenchmarkPodChurn` in `test/kubernetes`
runs three API servers 1.34, kube-controller-manager, kube-scheduler and kwok 0.8 with 200 nodes, all without rate limits, on five members
with mutual TLS. It replaces the 6,000 Pods of 60 Deployments at once. Meanwhile, every 20 ms, it creates a ConfigMap, gets a Namespace and lists
the Services, which are idle. Afterwards it starts a fourth API server.

## Result

Everything shares one 32-core host. Three alternating runs at `e3c77a7`. Steal time was 1.2 to 2.6% beside etcd, and 0.1 to 0.9% beside revstore.

| | etcd 3.7.4 | revstore |
|---|--:|--:|
| Pods replaced per second | 238, 235, 222 | 277, 267, 279 |
| Writes to the store per second | 2,463, 2,445, 2,285 | 2,930, 2,841, 2,955 |
| Create: p50, ms | 15.8, 14.9, 17.2 | 7.9, 8.7, 8.0 |
| p99 | 92, 61, 60 | 42, 52, 38 |
| Get: p50 | 17.1, 16.7, 19.1 | 5.8, 6.1, 5.7 |
| p99 | 84, 68, 74 | 36, 36, 29 |
| Consistent list: p50 | 70, 68, 72 | 6.4, 6.8, 6.5 |
| p99 | 159, 138, 141 | 39, 41, 28 |
| Share of the API servers' write time in calls to the store, % | 61, 61, 61 | 58, 58, 57 |
| Cores of the five members | 7.1, 7.0, 6.6 | 4.7, 4.7, 4.8 |
| Cores of Kubernetes and kwok | 17.3, 17.4, 16.9 | 19.1, 18.9, 19.1 |
| Start of an API server, s | 3.1, 2.7, 2.8 | 2.5, 2.5, 2.5 |
| Its calls to the store for Pods, s | 0.32, 0.14, 0.16 | 0.08, 0.09, 0.09 |

## What we learnt

- Kubernetes' own processes limit the churn, at a tenth of the writes of `large-cluster`. So a faster store gains only a fifth in throughput,
  but halves a write's median and divides a consistent list's by ten.
- We expected the store's share of a write to fall much further. The API server measures it in its own client, so it includes
  that process's waits for a processor, on a host that is three quarters busy. We did not separate the two.
- The start of an API server is its own initialization. With 6,000 Pods the store has 3% of it.

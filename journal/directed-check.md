# Directed tests of the fixes for cluster version 6

Independent model testers read the code behind the promises, and attacked it with the real programs. Each find has its file in [bugs](bugs). All shared one
host with 32 cores, at a load average of 50 to 190.

| Part | What ran | Finds |
|---|---|--:|
| Core | 13 recorded runs with 1.2 million calls and 12,700 watchers, under packet loss, torn sectors, slow syncs and distant peers. Two ended in the documented wait for an attestation, and one in a documented compacted watch | 5 |
| Clients | 151 faults on chains of proxies, 11,375 rounds of grants and revocations, 31,000 requests of the gateway beside etcd, rewinds under two API servers and a KMS | 9 |
| Operator's tools | 938,000 archived revisions under 286 faults, 3,479 rewinds, 39 rescues, 212 foundings | 11 |
| Fixes of recovery | 69 random runs with attestations and repeated returns, 34 cases of missing files | 4 |
| Fixes of access, locks and streams | 9,900 locks under faults, 2 million events through `etcd grpc-proxy` | 5 |
| Fixes of backlogs and renewals | The storm below, six deletions of 5 million keys beside 144 sessions, 357 comparisons of leased keys, 10,920 watchers that share reads | 0 |
| Fixes of rewinds | 39 rounds on a real control plane under 29 faults, and 35 directed scenarios | 5 |
| Fixes of the archive | 366 restores beside 150 kills and 24 purges, 2,600 reads against a model | 6 |
| The second round of fixes | 8 recorded runs with 563,000 calls, and 788 restarts, wipes, restores, attestations, upgrades and returns. Three runs failed only on the older revision in a [renewal's header](bugs/large-deletion-expires-sessions.md) | 4 |

Hardly any find came from random faults. All five in the fixes of access were regressions of those fixes, and two of them came from one attempt to make readers wait for memory, which was undone.

**The encrypted storm** ran for 20 minutes at 8,000 writes/s, on 200,000 objects with a window of 50 s, syncs of 10 ms and round trips of 2 ms, under 18 pauses, 18 kills and 18 wipes.
103 million events were verified, every member returned, the longest gap in the writes was 0.51 s, and storage stayed at 1.8 to 2.0 GB. 244,248 requests failed, mostly with `too many requests`
around pauses. All 40 leases that were renewed through a proxy or with rotating endpoints survived. Plain clientv3 sessions ended 83 times, each during a pause of 7 s or more; presumably
their streams were on the paused member.

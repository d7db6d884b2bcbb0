# Forwarded watches fell tens of seconds behind while nothing was copied

**Found by** an independent model tester (fixes of migration and backup). It was a regression from [the check of etcd's responses](cutover-relies-on-etcd-alarm.md), and was never released.

**How it showed.** After `revctl migrate follow` had ended, a watch on a follower lagged by 24 s after 8 s of about 750 writes/s, with 1 ms of one-way delay between peers. 100 watchers on one stream lagged by 6 s at 50 writes/s. No event was lost.

**Cause.** Each response above the copy's revision waited for its own read barrier, so a stream delivered one response per Raft round trip. While `follow` runs, the copy overtakes a stream that falls behind, which hid the limit.

**Fix.** A barrier that finds no cutover in progress approves the highest revision that etcd had reported *before* the barrier began: every later cutover must copy it. Responses up to that revision then pass without a barrier, except grants and revocations, which have no revision. A watch response that needs a barrier also starts a background read of etcd's revision, so the next barrier covers the stream's backlog. The largest lags in the two cases were then 0.4 s and 0.3 s.

**Cost.** While a watch is ahead of the copy, each member has at most one serializable single-key read in flight on etcd. If it reaches a silent member of etcd, watches advance by one revision per barrier for up to 0.5 s.

**Tests.** In internal/api, `TestOneBarrierCoversBacklogOfForwardedWatch` and `TestResponsesOfOneRevisionShareBarrierWhileEtcdAnswersNoRead` fail without the fix. `TestRevisionThatIsReadDuringBarrierIsNotApproved` and `TestRevisionOfOtherEtcdIsNotApproved` check that it approves nothing more.

**Rejected.** Remembering only the response's own revision helps many watchers of one key, but not one watcher of many writes. Reading etcd's revision synchronously lets a silent member of etcd stall watches on the healthy ones. Reading responses ahead needs a buffer outside the stream's flow control window.

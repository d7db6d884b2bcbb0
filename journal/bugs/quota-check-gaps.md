# The check of quotas missed delayed writes, and refused legal ones

**Found by** an independent model tester (Kubernetes), who tested [that check](restore-exceeds-quota.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the undelete of a namespace, its quota omitted a paused Deployment, and admitted a second | A recreated quota was skipped also for the later writes of the plan | It counts them, and still refuses none | `TestRecreatedQuotaCountsDelayedWrite` |
| 5 of 6 undeletes of a Secret failed while a Deployment scaled | The guard on the quota predated the scan of 1,000 large Secrets, and each admitted Pod changed the quota | The quota is read again after the scan. That version is guarded unless its spec has changed or a scanned usage has risen | `TestAdmissionOfOtherResourceDuringScanFailsNoUndelete` |
| A Pod was refused although the quota showed 0 of 1 | A Pod that is terminating beyond its grace period was counted | It is omitted, as in Kubernetes | `TestQuotaOmitsPodAfterItsGracePeriod` |

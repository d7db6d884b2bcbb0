# The plan for a Namespace omitted its Pod in another namespace

**Found by** [an independent check](../archive-loader-and-proxy-check.md#undelete-of-a-namespace). It had been a known issue.

**How it showed.** The garbage collector had deleted a Pod that a Namespace owned, directly or through a ConfigMap. `undelete` neither recreated nor listed it.

**Cause.** The scan dropped the deletions of other namespaces' Pods unread, since they are most of a cluster's deletions.

**Fix.** `readOwnedPods` reads each such Pod at the last revision of the Namespace or CRD, so one that was created later returns no value. It keeps none, and none counts toward the
limit of a plan. A namespace with an owned Pod is then read like the Namespace's own.

**Cost.** The plan for an empty Namespace, with one member on a host at a load of 80; the range of three runs:

| Later deletions of other Pods, of 2 KB each | Before | After |
|---|---|---|
| 50,000 that existed with the Namespace | 0.20 to 0.21 s | 2.1 to 2.2 s |
| Those, and 50,000 newer ones | 0.7 to 1.1 s | 2.1 to 2.4 s |

**What failed.** An archive's plan does not list those deletions at all. A scan of all Pods at the Namespace's last revision found the Pod, but read the archive's blocks of
unrelated Pods: 2.2 MB where `TestNamespaceUndeleteSkipsUpdatesPodsAndEventsOfOtherNamespaces` permits 1 MB, and in a real archive all writes of Pods since its last base.

**Still open.** If such Pods are all that the Namespace owned, they are missed with `--archive`, and while they still exist, which only a read of every live Pod would show.

**Test.** `TestUndeleteOfNamespaceCoversItsPodInAnotherNamespace`, whose archive case with a direct owner is an expected failure.

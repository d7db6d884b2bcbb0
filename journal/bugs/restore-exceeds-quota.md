# A restore exceeded a ResourceQuota

Found by an independent model tester (area: kubernetes).

## Symptom

An object was undeleted although a quota of its namespace had no room for it.

## Cause

Quota is evaluated by admission, which a restore bypasses.

## Fix

The plan computes the usage from the live objects and its own writes: counts, storage, Services, devices and the resources of Pods, with
scopes. If the total rises and ends above a limit, each object that raises it is a conflict. The check is repeated before the write, which
is guarded by the quota and raises its `status.used`; the quota controller would notice a creation only at its resync.

A quota that the plan creates or prunes does not apply, so a Namespace that was above its quota can still be undeleted.

## Cost

One more read for each plan and each write, and a scan of the limited types that the plan adds to. An encrypted quota needs the keys or
`--allow-unchecked`. Kubernetes' evaluators are not a library, so quotausage.go must follow new kinds of limit.

## Test

quota_test.go in internal/kube; `testExceededQuota` in test/kubernetes.

## What failed

`status.used` was rejected as the source: it still counts a deleted object while the controller is stopped. The arithmetic of
k8s.io/apiserver/pkg/quota was tried, and added 16 modules.

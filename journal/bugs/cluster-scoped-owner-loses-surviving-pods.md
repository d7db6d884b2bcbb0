# The new UID of a cluster-scoped owner deleted its Pods

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

A cluster-scoped custom resource that controlled a Service and a Pod was undeleted while the controller manager was down.
The Service got the new UID, and the garbage collector deleted the Pod.

## Cause

To save reads, the search for dependents read Pods only in the namespaces of the deleted owners. A cluster-scoped owner has none.

## Fix

For a cluster-scoped owner, the search reads all Pods.

## Cost

The plan that recreates a cluster-scoped object reads the cluster's Pods twice; a Namespace or CRD causes that only if it has owned
something. The time was not measured.

## Test

`TestClusterScopedOwnerAdoptsItsPods` in internal/kube.

## What failed

Reading only the namespaces of the other dependents was rejected: it misses an owner that has only Pods.

package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

func TestOwnerUIDDependsOnReferencesAtItsOwnDeletion(t *testing.T) {
	const firstKey, leaseKey, secretKey = "/registry/deployments/shop/first", "/registry/leases/shop/web", "/registry/secrets/shop/db"
	putPod := func(f *fixture, owners ...metav1.OwnerReference) {
		f.putObject(podKey, &corev1.Pod{ObjectMeta: newDependentMetadata("db-0", owners...)})
	}
	putLease := func(f *fixture) {
		f.putObject(leaseKey, &coordinationv1.Lease{ObjectMeta: newDependentMetadata("web", deploymentOwner)})
	}
	putSecret := func(f *fixture) {
		f.putObject(secretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("db", deploymentOwner)})
	}
	requestDeletion := func(f *fixture) {
		terminating := newDeployment("web:1", 1)
		terminating.DeletionTimestamp = new(metav1.Now())
		f.putObject(deploymentKey, terminating)
	}
	deleteKeys := func(f *fixture, keys ...string) {
		for _, key := range keys {
			f.deletePrefix(key)
		}
	}
	for name, test := range map[string]struct {
		deleteOwners  func(*fixture)
		request       kube.Request
		expectsNewUID bool
	}{
		"finalizer": {func(f *fixture) {
			putPod(f, deploymentOwner)
			requestDeletion(f)
			deleteKeys(f, firstKey, deploymentKey, podKey)
		}, undelete, true},
		"finalizer and reference removed": {func(f *fixture) {
			deleteKeys(f, firstKey)
			putPod(f, deploymentOwner)
			requestDeletion(f)
			deleteKeys(f, deploymentKey)
			putPod(f)
		}, undelete, true},
		"Pod created after first deletion": {func(f *fixture) {
			deleteKeys(f, firstKey)
			putPod(f, deploymentOwner)
			deleteKeys(f, deploymentKey, podKey)
		}, undelete, true},
		"Pod created after deletion of owner": {func(f *fixture) {
			deleteKeys(f, firstKey, deploymentKey)
			putPod(f, deploymentOwner)
			deleteKeys(f, podKey)
		}, undelete, true},
		"object only": {func(f *fixture) {
			deleteKeys(f, firstKey)
			putSecret(f)
			deleteKeys(f, deploymentKey, secretKey)
		}, kube.Request{Undelete: true, ObjectOnly: true}, true},
		"excluded dependent": {func(f *fixture) {
			deleteKeys(f, firstKey)
			putSecret(f)
			deleteKeys(f, deploymentKey, secretKey)
		}, kube.Request{Undelete: true, Filter: kube.Filter{ExcludedKeys: []string{secretKey}}}, true},
		"deleted Lease": {func(f *fixture) { putLease(f); deleteKeys(f, deploymentKey, leaseKey) }, undelete, true},
		"live Lease":    {func(f *fixture) { putLease(f); deleteKeys(f, deploymentKey) }, undelete, true},
		"name reused": {func(f *fixture) {
			putPod(f, deploymentOwner)
			deleteKeys(f, deploymentKey, podKey)
			other := newDeployment("web:2", 1)
			other.UID = "uid-other"
			f.putObject(deploymentKey, other)
			deleteKeys(f, deploymentKey)
		}, kube.Request{}, true},
		"orphan deletion": {func(f *fixture) {
			putPod(f, deploymentOwner)
			deleteKeys(f, firstKey)
			requestDeletion(f)
			putPod(f)
			deleteKeys(f, deploymentKey, podKey)
		}, undelete, true},
		"foreground deletion": {func(f *fixture) {
			putPod(f, deploymentOwner)
			requestDeletion(f)
			deleteKeys(f, firstKey, podKey, deploymentKey)
		}, undelete, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			first := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("first")}
			f.putObject(firstKey, first)
			revision := f.putObject(deploymentKey, newDeployment("web:1", 1))
			if !test.request.Undelete {
				test.request.Revision = revision
			}
			test.deleteOwners(f)
			require.NoError(t, f.applyPlan(f.makePlan(client.SelectPrefix("/registry/deployments/shop/"), test.request)))
			require.Equal(t, test.expectsNewUID, readObject[*appsv1.Deployment](f, deploymentKey).UID != deploymentOwner.UID)
			require.Equal(t, first.UID, readObject[*appsv1.Deployment](f, firstKey).UID)
		})
	}
}

package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const (
	ownedClaimKey  = "/registry/persistentvolumeclaims/shop/data"
	statefulSetKey = "/registry/statefulsets/shop/db"
	podKey         = "/registry/pods/shop/db-0"
)

var (
	deploymentOwner  = metav1.OwnerReference{APIVersion: "apps/v1", Kind: "Deployment", Name: "web", UID: "uid-web", Controller: new(true)}
	statefulSetOwner = metav1.OwnerReference{APIVersion: "apps/v1", Kind: "StatefulSet", Name: "db", UID: "uid-db", Controller: new(true)}
)

func newDependentMetadata(name string, owners ...metav1.OwnerReference) metav1.ObjectMeta {
	metadata := kubetest.NewMetadata(name)
	metadata.OwnerReferences = owners
	return metadata
}

func (f *fixture) putClaim(owners ...metav1.OwnerReference) (revision int64) {
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: newDependentMetadata("data", owners...)}
	claim.Finalizers = []string{"kubernetes.io/pvc-protection"}
	return f.putObject(ownedClaimKey, claim)
}

// putOwnerChain writes a Deployment that controls a StatefulSet, as an operator's custom resource would, and the
// StatefulSet's Pod. It returns the request that prunes them.
func (f *fixture) putOwnerChain() kube.Request {
	revision := f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)})
	f.putObject(podKey, &corev1.Pod{ObjectMeta: newDependentMetadata("db-0", statefulSetOwner)})
	return kube.Request{Revision: revision - 1, Prune: true}
}

func TestPruneKeepsOwnerOfDependentThatItDoesNotDelete(t *testing.T) {
	for name, test := range map[string]struct {
		isOlder bool
		owner   metav1.OwnerReference
	}{
		"older claim":          {true, deploymentOwner},
		"older indirect claim": {true, statefulSetOwner},
		"newer claim":          {false, deploymentOwner},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			if test.isOlder {
				f.putClaim()
			}
			request := f.putOwnerChain()
			f.putClaim(test.owner)
			for _, keys := range []client.Keys{client.SelectPrefix("/registry/"), client.SelectKey(deploymentKey)} {
				require.Contains(t, listDecisions(f.makePlan(keys, request)), "conflict deployment/web", keys.Key)
			}
		})
	}
}

func TestPruneKeepsClusterWideOwnerOfNamespacedObject(t *testing.T) {
	f := startFixture(t)
	const nodeKey = "/registry/minions/node1"
	request := kube.Request{Revision: f.putClaim(), Prune: true}
	f.putObject(nodeKey, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "node1", UID: "uid-node1"}})
	f.putClaim(metav1.OwnerReference{APIVersion: "v1", Kind: "Node", Name: "node1", UID: "uid-node1"})
	require.Equal(t, []string{"conflict node/node1"}, listDecisions(f.makePlan(client.SelectKey(nodeKey), request)))
}

func TestPruneDeletesOwnerWithPrunedAndRebuiltDependents(t *testing.T) {
	f := startFixture(t)
	request := f.putOwnerChain()
	selfReference := metav1.OwnerReference{APIVersion: "v1", Kind: "Secret", Name: "token", UID: "uid-token"}
	f.putObject("/registry/secrets/shop/token", &corev1.Secret{ObjectMeta: newDependentMetadata("token", statefulSetOwner, selfReference)})
	plan := f.makePlan(client.SelectPrefix("/registry/"), request)
	require.Equal(t, []string{"delete deployment/web", "skip pod/db-0", "skip statefulset/db", "delete secret/token"}, listDecisions(plan))
	require.NoError(t, f.applyPlan(plan))
}

func TestPruneRefusesAdoptionSincePlan(t *testing.T) {
	f := startFixture(t)
	f.putClaim()
	plan := f.makePlan(client.SelectPrefix("/registry/"), f.putOwnerChain())
	require.Contains(t, listDecisions(plan), "delete deployment/web")
	f.putClaim(deploymentOwner)
	require.ErrorIs(t, f.applyPlan(plan), client.ErrConflict)
	f.putClaim()
	require.NoError(t, f.applyPlan(plan))
}

func TestPruneRefusesOwnerThatMayHaveAdoptedEncryptedObject(t *testing.T) {
	f := startFixture(t)
	const secretKey = "/registry/secrets/shop/db"
	f.putValue(secretKey, "k8s:enc:kms:v2:name:1")
	request := f.putOwnerChain()
	f.putValue(secretKey, "k8s:enc:kms:v2:name:2")
	requireDecision(t, f.makePlan(client.SelectKey(deploymentKey), request), kube.ActionConflict, "secret/db")
	request.AllowUnchecked = true
	requireDecision(t, f.makePlan(client.SelectKey(deploymentKey), request), kube.ActionDelete, "secret/db")
}

// The advice to restore the owner first cannot be followed for an owner that a controller rebuilds with a new UID.
func TestDataOfRebuiltOwnerIsRestored(t *testing.T) {
	f := startFixture(t)
	f.putClaim()
	f.putOwnerChain()
	revision := f.putClaim(statefulSetOwner)
	f.purgeHistory(revision)
	for _, key := range []string{deploymentKey, statefulSetKey, podKey, ownedClaimKey} {
		f.deletePrefix(key)
	}
	keys := client.SelectPrefix("/registry/")
	expected := []string{"create persistentvolumeclaim/data", "create deployment/web", "create statefulset/db", "skip pod/db-0"}
	require.Equal(t, expected, listDecisions(f.makePlan(keys, kube.Request{Revision: revision})))
	plan := f.makePlan(keys, undelete)
	require.Equal(t, expected, listDecisions(plan))
	f.purgeHistory(0)
	require.NoError(t, f.applyPlan(plan))
	f.requireOwner(ownedClaimKey, statefulSetKey)
	f.requireOwner(statefulSetKey, deploymentKey)
}

// A Pod does not start if the claim of its ephemeral volume exists without a reference to it.
func TestClaimOfRebuiltPodIsRestoredOnlyByName(t *testing.T) {
	f := startFixture(t)
	f.putOwnerChain()
	f.putClaim(metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "db-0", UID: "uid-db-0"})
	f.deletePrefix(podKey)
	f.deletePrefix(ownedClaimKey)
	require.Contains(t, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), undelete)), "skip persistentvolumeclaim/data")
	require.Equal(t, []string{"create persistentvolumeclaim/data"}, listDecisions(f.makePlan(client.SelectKey(ownedClaimKey), undelete)))
}

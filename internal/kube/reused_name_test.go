package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

func TestRestoreCoversSecretOfSecondAmongThreeDependentsWithOneName(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := kube.Request{Revision: f.putOwnedStatefulSet("first", deploymentOwner.UID)}
	f.deletePrefix(statefulSetKey)
	f.putStatefulSetWithSecret("original")
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	f.putOwnedStatefulSet("third", "replacement")
	f.deletePrefix(statefulSetKey)
	decisions := listDecisions(f.makePlan(client.SelectKey(deploymentKey), request))
	require.Contains(t, decisions, "create secret/later")
}

func TestRestoreOmitsUnrelatedSecretWhoseNameItsOwnerReused(t *testing.T) {
	f := startFixture(t)
	unrelated := &corev1.Secret{ObjectMeta: newDependentMetadata("later")}
	unrelated.UID = "unrelated"
	f.putObject(laterSecretKey, unrelated)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	f.deletePrefix(laterSecretKey)
	expectedRevision := f.deleteDeploymentWithSecret()
	step := f.makePlan(client.SelectKey(deploymentKey), request).Steps[0]
	require.Equal(t, expectedRevision, step.GetSourceRevision())
}

// putOwnedStatefulSet writes statefulSetKey with uid, as a dependent of the Deployment with ownerUID.
func (f *fixture) putOwnedStatefulSet(uid, ownerUID types.UID) int64 {
	set := &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)}
	set.UID, set.OwnerReferences[0].UID = uid, ownerUID
	if ownerUID == "uid-other" {
		set.OwnerReferences[0].Name = "other"
	}
	return f.putObject(statefulSetKey, set)
}

func TestRestoreCoversSecretOfLastAmongThreeDependentsWithOneName(t *testing.T) {
	const deploymentPrefix = "/registry/deployments/shop/"
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	other := &appsv1.Deployment{ObjectMeta: newDependentMetadata("other")}
	f.putObject(deploymentPrefix+"other", other)
	request := kube.Request{Revision: f.putOwnedStatefulSet("first", deploymentOwner.UID)}
	f.deletePrefix(statefulSetKey)
	f.putOwnedStatefulSet("second", deploymentOwner.UID)
	f.deletePrefix(deploymentKey)
	f.deletePrefix(statefulSetKey)
	f.putOwnedStatefulSet(statefulSetOwner.UID, other.UID)
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", statefulSetOwner)})
	f.deletePrefix(deploymentPrefix)
	f.deleteStatefulSetWithSecret()
	require.Contains(t, listDecisions(f.makePlan(client.SelectPrefix(deploymentPrefix), request)), "create secret/later")
}

func TestRestoreRefusesPendingSecretOfDependentWhoseNameWasReused(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := kube.Request{Revision: f.putStatefulSetWithSecret("original") - 1}
	f.deletePrefix(deploymentKey)
	f.deletePrefix(statefulSetKey)
	f.putOwnedStatefulSet("second", "replacement")
	f.deletePrefix(statefulSetKey)
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(deploymentKey), request)), "conflict secret/later")
}

// orphanStatefulSet deletes the Deployment with --cascade=orphan. The request precedes the Secret of its StatefulSet.
func (f *fixture) orphanStatefulSet() kube.Request {
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := kube.Request{Revision: f.putStatefulSetWithSecret("original") - 1}
	set := readObject[*appsv1.StatefulSet](f, statefulSetKey)
	set.OwnerReferences = nil
	f.putObject(statefulSetKey, set)
	f.deletePrefix(deploymentKey)
	return request
}

func TestRestoreCoversSecretOfOrphanThatItsNamespaceDeleted(t *testing.T) {
	f := startFixture(t)
	request := f.orphanStatefulSet()
	f.deleteNamespaceInOrder(laterSecretKey, statefulSetKey)
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)), "create secret/later")
}

func TestRestoreOmitsRevokedSecretOfOrphan(t *testing.T) {
	f := startFixture(t)
	request := f.orphanStatefulSet()
	f.deletePrefix(laterSecretKey)
	f.deletePrefix(statefulSetKey)
	decisions := listDecisions(f.makePlan(client.SelectKey(deploymentKey), request))
	require.NotContains(t, decisions, "create secret/later")
}

func TestRestoreOmitsRevokedSecretOfAnotherOwnersDependent(t *testing.T) {
	const otherKey = "/registry/deployments/shop/other"
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	other := &appsv1.Deployment{ObjectMeta: newDependentMetadata("other")}
	f.putObject(otherKey, other)
	request := kube.Request{Revision: f.putStatefulSetWithSecret("revoked")}
	f.deletePrefix(laterSecretKey)
	f.deletePrefix(statefulSetKey)
	f.putOwnedStatefulSet("second", other.UID)
	f.deletePrefix(otherKey)
	f.deletePrefix(statefulSetKey)
	f.putOwnedStatefulSet("third", deploymentOwner.UID)
	f.deletePrefix(statefulSetKey)
	require.NotContains(t, listDecisions(f.makePlan(client.SelectKey(otherKey), request)), "create secret/later")
}

func TestNamespaceRestoreOmitsRevokedSecretOfSecondOwner(t *testing.T) {
	const otherKey = "/registry/deployments/shop/other"
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	other := &appsv1.Deployment{ObjectMeta: newDependentMetadata("other")}
	f.putObject(otherKey, other)
	request := kube.Request{Revision: f.putOwnedStatefulSet("first", deploymentOwner.UID)}
	f.deletePrefix(deploymentKey)
	f.deletePrefix(statefulSetKey)
	f.putOwnedStatefulSet(statefulSetOwner.UID, other.UID)
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", statefulSetOwner)})
	for _, key := range []string{laterSecretKey, otherKey, statefulSetKey} {
		f.deletePrefix(key)
	}
	replacement := newDeployment("web:2", 1)
	replacement.UID = "replacement"
	f.putObject(deploymentKey, replacement)
	f.putOwnedStatefulSet("third", replacement.UID)
	f.deleteNamespaceInOrder(statefulSetKey, deploymentKey)
	require.NotContains(t, listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)), "create secret/later")
}

func TestRestoreOmitsRevokedSecretOfEarlierDependentWithSameName(t *testing.T) {
	const otherKey = "/registry/deployments/shop/other"
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	other := &appsv1.Deployment{ObjectMeta: newDependentMetadata("other")}
	f.putObject(otherKey, other)
	request := kube.Request{Revision: f.putStatefulSetWithSecret("revoked")}
	f.deletePrefix(laterSecretKey)
	f.deletePrefix(statefulSetKey)
	f.putOwnedStatefulSet("second", other.UID)
	f.deletePrefix(otherKey)
	f.deletePrefix(statefulSetKey)
	decisions := listDecisions(f.makePlan(client.SelectKey(otherKey), request))
	require.NotContains(t, decisions, "create secret/later")
}

func TestRestoreOmitsSecretThatWasRevokedAfterItsUndelete(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	f.putStatefulSetWithSecret("original")
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	f.recreateSecret(laterSecretKey, undelete)
	f.deletePrefix(laterSecretKey)
	decisions := listDecisions(f.makePlan(client.SelectKey(deploymentKey), request))
	require.NotContains(t, decisions, "create secret/later")
}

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
	putStatefulSet := func(uid, ownerUID types.UID) int64 {
		set := &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)}
		set.UID, set.OwnerReferences[0].UID = uid, ownerUID
		return f.putObject(statefulSetKey, set)
	}
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := kube.Request{Revision: putStatefulSet("first", deploymentOwner.UID)}
	f.deletePrefix(statefulSetKey)
	f.putStatefulSetWithSecret("original")
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	putStatefulSet("third", "replacement")
	f.deletePrefix(statefulSetKey)
	decisions := listDecisions(f.makePlan(client.SelectKey(deploymentKey), request))
	require.Contains(t, decisions, "create secret/later")
}

func TestRestoreOmitsUnrelatedSecretWhoseNameItsOwnerReused(t *testing.T) {
	f := startFixture(t)
	unrelated := &corev1.Secret{ObjectMeta: newDependentMetadata("later")}
	unrelated.UID = "unrelated"
	unrelatedRevision := f.putObject(laterSecretKey, unrelated)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	f.deletePrefix(laterSecretKey)
	f.deleteDeploymentWithSecret()
	step := f.makePlan(client.SelectKey(deploymentKey), request).Steps[0]
	require.Equal(t, unrelatedRevision, step.GetSourceRevision(), "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: the version at the restored revision inherits the owners of a later object with its name")
}

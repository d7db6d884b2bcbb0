package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

func TestDeploymentWithMissingPodIsNoConflictBesideOverlappingSelector(t *testing.T) {
	f := startFixture(t)
	labels := map[string]string{"app": "web"}
	spec := appsv1.DeploymentSpec{Replicas: new(int32(2)), Selector: &metav1.LabelSelector{MatchLabels: labels}}
	f.putObject("/registry/deployments/shop/other", &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("other"), Spec: spec})
	f.putObject(deploymentKey, &appsv1.Deployment{
		ObjectMeta: kubetest.NewMetadata("web"), Spec: spec, Status: appsv1.DeploymentStatus{Replicas: 1, UpdatedReplicas: 1},
	})
	replicaSet := &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)}
	replicaSet.Labels = labels
	f.putObject(replicaSetKey, replicaSet)
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	require.Equal(t, []string{"create deployment/web", "skip replicaset/web-1"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)))
}

func TestRestoreToRevisionDuringNamespaceDeletionCoversReplicaSets(t *testing.T) {
	f := startFixture(t)
	deployment := newDeployment("web:bad", 2)
	deployment.Spec.Replicas = new(int32(3))
	f.putObject(replicaSetKey, &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)})
	f.beginNamespaceDeletion()
	revision := f.putObject(deploymentKey, deployment)
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	f.recreateEmptyNamespace()
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(deploymentKey), kube.Request{Revision: revision})), "create replicaset/web-1")
}

func TestIncludedRolloutRecordIsSkippedWithItsWorkload(t *testing.T) {
	f := startFixture(t)
	labels := map[string]string{"app": "web"}
	spec := appsv1.DeploymentSpec{Paused: true, Selector: &metav1.LabelSelector{MatchLabels: labels}}
	f.putObject(deploymentKey, &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web"), Spec: spec})
	replicaSet := &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)}
	replicaSet.Labels = labels
	revision := f.putObject(replicaSetKey, replicaSet)
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	keys, request := client.SelectPrefix("/registry/"), undelete
	request.SkipConflicts, request.Includes = true, map[string]int64{replicaSetKey: revision}
	require.ElementsMatch(t, []string{"create deployment/web", "create replicaset/web-1"}, listDecisions(f.makePlan(keys, request)))

	// This Deployment would adopt the ReplicaSet, which makes deployment/web a conflict.
	f.putObject("/registry/deployments/shop/other", &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("other"), Spec: spec})
	require.ElementsMatch(t, []string{"conflict deployment/web", "skip replicaset/web-1"}, listDecisions(f.makePlan(keys, request)))
}

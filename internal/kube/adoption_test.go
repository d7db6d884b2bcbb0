package kube_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	replicaSetKey  = "/registry/replicasets/shop/web-1"
	ownedSecretKey = "/registry/secrets/shop/token"
)

func (f *fixture) putReplicaSet() (revision int64) {
	return f.putObject(replicaSetKey, &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)})
}

// requireDelayedWrite applies plan, and requires two writes with expectedCounts that are at least 3 seconds apart.
func (f *fixture) requireDelayedWrite(plan *apply.Plan, expectedCounts ...int) {
	var writtenCounts []int
	var writeTimes []time.Time
	require.NoError(f.t, plan.Apply(clustertest.NewContext(f.t), func(progress apply.Progress) {
		writtenCounts, writeTimes = append(writtenCounts, progress.WrittenCount), append(writeTimes, time.Now())
	}))
	require.Equal(f.t, expectedCounts, writtenCounts)
	require.GreaterOrEqual(f.t, writeTimes[1].Sub(writeTimes[0]), 3*time.Second)
}

func newUndoRequest(revision int64, key string) kube.Request {
	return kube.Request{Revision: revision, Prune: true, Filter: kube.Filter{OnlyKeys: map[string]bool{key: true}}}
}

func TestUndoOfPruneAdoptsSurvivingDependent(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := newUndoRequest(f.putReplicaSet(), deploymentKey)
	f.deletePrefix(deploymentKey)
	require.NoError(t, f.applyPlan(f.makePlan(client.SelectPrefix("/"), request)))
	require.Equal(t, readObject[*appsv1.Deployment](f, deploymentKey).UID, readObject[*appsv1.ReplicaSet](f, replicaSetKey).OwnerReferences[0].UID)
}

func TestUndoOfPruneRecreatesRolloutRecords(t *testing.T) {
	f := startFixture(t)
	deployment := newDeployment("web:1", 1)
	deployment.Spec.Paused = true
	f.putObject(deploymentKey, deployment)
	f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token", deploymentOwner)})
	request := newUndoRequest(f.putReplicaSet(), deploymentKey)
	for _, key := range []string{deploymentKey, replicaSetKey, ownedSecretKey} {
		f.deletePrefix(key)
	}
	for _, request.ObjectOnly = range []bool{false, true} {
		require.Equal(t, []string{"create replicaset/web-1", "create deployment/web"}, listDecisions(f.makePlan(client.SelectPrefix("/"), request)))
	}
}

func TestDeploymentInRolloutIsWrittenAfterItsReplicaSets(t *testing.T) {
	f := startFixture(t)
	deployment := newDeployment("web:2", 2)
	deployment.Status.Replicas, deployment.Status.UpdatedReplicas = 5, 2
	f.putObject(deploymentKey, deployment)
	f.putReplicaSet()
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	f.requireDelayedWrite(f.makePlan(client.SelectKey(deploymentKey), undelete), 1, 2)
}

func TestClusterScopedOwnerAdoptsItsPods(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/clusterroles/main"
	owner := metav1.OwnerReference{APIVersion: "rbac.authorization.k8s.io/v1", Kind: "ClusterRole", Name: "main", UID: "uid-main"}
	f.putObject(podKey, &corev1.Pod{ObjectMeta: newDependentMetadata("db-0", owner)})
	require.NoError(t, f.applyPlan(f.planUndelete(key, &rbacv1.ClusterRole{ObjectMeta: metav1.ObjectMeta{Name: "main", UID: owner.UID}})))
	newUID := readObject[*rbacv1.ClusterRole](f, key).UID
	require.NotEqual(t, owner.UID, newUID)
	require.Equal(t, newUID, readObject[*corev1.Pod](f, podKey).OwnerReferences[0].UID)
}

func TestOwnerIsConflictIfSurvivingDependentIsNotAdopted(t *testing.T) {
	f := startFixture(t)
	f.putReplicaSet()
	keys, request := client.SelectKey(deploymentKey), undelete
	require.Equal(t, []string{"create deployment/web", "update replicaset/web-1"}, listDecisions(f.planUndelete(deploymentKey, newDeployment("web:1", 1))))
	request.Filter.ExcludedKeys = []string{"/registry/replicasets/"}
	requireDecision(t, f.makePlan(keys, request), kube.ActionConflict, "would delete replicaset/web-1, which is excluded")

	f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token", deploymentOwner)})
	require.ElementsMatch(t, []string{"conflict deployment/web", "conflict secret/token"}, listDecisions(f.makePlan(keys, undelete)))
}

func TestUncollectableDependentDoesNotBlockUndelete(t *testing.T) {
	f := startFixture(t)
	const roleKey = "/registry/clusterroles/operator"
	owner := deploymentOwner
	owner.Controller = nil
	f.putObject(roleKey, &rbacv1.ClusterRole{ObjectMeta: metav1.ObjectMeta{Name: "operator", UID: "uid-operator", OwnerReferences: []metav1.OwnerReference{owner}}})
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.deletePrefix(namespaceKey)
	f.deletePrefix(deploymentKey)
	require.Equal(t, []string{"create namespace/shop", "create deployment/web", "update clusterrole/operator"}, listDecisions(f.makePlan(client.SelectKey(namespaceKey), undelete)))
}

func TestDependentWithLiveOwnerDoesNotBlockUndelete(t *testing.T) {
	f := startFixture(t)
	keys, secondOwner := client.SelectKey(deploymentKey), statefulSetOwner
	secondOwner.Controller = nil
	putSecret := func(data string) (revision int64) {
		return f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token", deploymentOwner, secondOwner), Data: map[string][]byte{"key": []byte(data)}})
	}
	f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db")})
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := kube.Request{Revision: putSecret("old")}
	putSecret("new")
	f.deletePrefix(deploymentKey)
	require.Equal(t, []string{"create deployment/web", "update secret/token"}, listDecisions(f.makePlan(keys, undelete)))
	require.NoError(t, f.applyPlan(f.makePlan(client.SelectPrefix("/registry/"), request)))
	require.Equal(t, "old", string(readObject[*corev1.Secret](f, ownedSecretKey).Data["key"]))

	// An owner that the garbage collector deletes too does not retain the Secret.
	f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)})
	require.Contains(t, listDecisions(f.planUndelete(deploymentKey, newDeployment("web:1", 1))), "conflict secret/token")
	f.deletePrefix(statefulSetKey)
	require.Contains(t, listDecisions(f.makePlan(keys, undelete)), "conflict secret/token")
}

func TestRestoredDependentWithLiveOwnerGetsNewUID(t *testing.T) {
	for _, liveData := range []string{"old", "new"} {
		t.Run(liveData, func(t *testing.T) {
			f, secondOwner := startFixture(t), statefulSetOwner
			secondOwner.Controller = nil
			secret := &corev1.Secret{ObjectMeta: newDependentMetadata("token", deploymentOwner, secondOwner), Data: map[string][]byte{"key": []byte("old")}}
			f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db")})
			f.putObject(deploymentKey, newDeployment("web:1", 1))
			request := kube.Request{Revision: f.putObject(ownedSecretKey, secret)}
			secret.Data["key"], secret.Finalizers = []byte(liveData), []string{"example.com/other"}
			f.putObject(ownedSecretKey, secret)
			f.deletePrefix(deploymentKey)
			require.NoError(t, f.applyPlan(f.makePlan(client.SelectPrefix("/registry/"), request)))
			secret = readObject[*corev1.Secret](f, ownedSecretKey)
			require.Equal(t, "old", string(secret.Data["key"]))
			require.Equal(t, readObject[*appsv1.Deployment](f, deploymentKey).UID, secret.OwnerReferences[0].UID)
			require.Equal(t, secondOwner, secret.OwnerReferences[1])
		})
	}
}

func TestDeploymentWithSameSelectorIsPrunedBeforeDelay(t *testing.T) {
	f := startFixture(t)
	deployment, selector := newDeployment("web:1", 1), &metav1.LabelSelector{MatchLabels: map[string]string{"app": "web"}}
	deployment.Spec.Paused, deployment.Spec.Selector = true, selector
	f.putObject(deploymentKey, deployment)
	replicaSet := &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)}
	replicaSet.Labels = selector.MatchLabels
	request := kube.Request{Revision: f.putObject(replicaSetKey, replicaSet), Prune: true}
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	f.putObject("/registry/deployments/shop/next", &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("next"), Spec: appsv1.DeploymentSpec{Selector: selector}})
	plan := f.makePlan(client.SelectKey(deploymentKey), undelete)
	requireDecision(t, plan, kube.ActionConflict, "deployment/next would adopt its ReplicaSets")
	require.Empty(t, plan.ListSteps(kube.Action.IsWrite))
	plan = f.makePlan(client.SelectPrefix("/registry/"), request)
	require.Equal(t, []string{"delete deployment/next", "create replicaset/web-1", "create deployment/web"}, listDecisions(plan))
	f.requireDelayedWrite(plan, 2, 3)
}

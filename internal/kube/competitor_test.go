package kube_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

var sharedSelector = &metav1.LabelSelector{MatchLabels: map[string]string{"app": "web"}}

func (f *fixture) putHeldDeployment() {
	deployment := newDeployment("web:1", 1)
	deployment.Spec.Paused, deployment.Spec.Selector = true, sharedSelector
	f.putObject(deploymentKey, deployment)
	replicaSet := &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)}
	replicaSet.Labels = sharedSelector.MatchLabels
	f.putObject(replicaSetKey, replicaSet)
}

func (f *fixture) putCompetingDeployment() {
	f.putObject("/registry/deployments/shop/next", &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("next"), Spec: appsv1.DeploymentSpec{Selector: sharedSelector}})
}

func TestRecreatedCompetitorIsConflictOfHeldDeployment(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	f.putCompetingDeployment()
	f.deletePrefix("/registry/")
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(namespaceKey), undelete)), "conflict deployment/web")
	t.Skip("expected failure: a Namespace with overlapping selectors and a held rollout needs two commands")
}

// planPruneOfCompetitor plans to restore a held Deployment, and to prune a competitor that owns a ConfigMap.
func (f *fixture) planPruneOfCompetitor() *apply.Plan {
	f.putHeldDeployment()
	request := kube.Request{Revision: f.putValue("unrelated", ""), Prune: true}
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	f.putCompetingDeployment()
	owner := metav1.OwnerReference{APIVersion: "apps/v1", Kind: "Deployment", Name: "next", UID: kubetest.NewMetadata("next").UID}
	f.putObject("/registry/configmaps/shop/settings", &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings", owner)})
	return f.makePlan(client.SelectPrefix("/registry/"), request)
}

func TestDependentOfCompetitorIsPrunedWithIt(t *testing.T) {
	f := startFixture(t)
	f.requireDelayedWrite(f.planPruneOfCompetitor(), 3, 4)
}

func TestCompetitorThatIsRecreatedAfterItsPruneFailsRestore(t *testing.T) {
	f := startFixture(t)
	err := f.planPruneOfCompetitor().Apply(t.Context(), func(apply.Progress) { f.putCompetingDeployment() })
	require.ErrorContains(t, err, "deployment/next would adopt its ReplicaSets")
}

func TestSurvivingReplicaSetLosesItsOwnerBeforeDelay(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	f.deletePrefix(deploymentKey)
	plan := f.makePlan(client.SelectKey(deploymentKey), undelete)
	require.Equal(t, []string{"update replicaset/web-1", "create deployment/web"}, listDecisions(plan))
	f.requireDelayedWrite(plan, 1, 2)
	require.Empty(t, readObject[*appsv1.ReplicaSet](f, replicaSetKey).OwnerReferences)
}

func TestRepeatedUndeleteDelaysDeploymentOfSurvivingReplicaSet(t *testing.T) {
	f := startFixture(t)
	keys := client.SelectKey(deploymentKey)
	f.putHeldDeployment()
	f.deletePrefix(deploymentKey)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, f.makePlan(keys, undelete).Apply(ctx, func(apply.Progress) { cancel() }), context.Canceled)
	requireDecision(t, f.makePlan(keys, undelete), kube.ActionCreate, "so that its controller has seen its replicasets")
	f.restoreKey(deploymentKey, undelete)

	// As after an orphan deletion, the ReplicaSet has lost its owner before this deletion.
	f.deletePrefix(deploymentKey)
	require.NotContains(t, strings.Join(f.makePlan(keys, undelete).Steps[0].Details, ""), "its replicasets")
}

func TestUndeleteFindsReplicaSetAfterUndoOfInterruptedUndelete(t *testing.T) {
	for name, selection := range map[string]client.Keys{"object": client.SelectKey(deploymentKey), "set": client.SelectPrefix("/registry/")} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putHeldDeployment()
			f.deletePrefix(deploymentKey)
			f.deletePrefix(replicaSetKey)
			undoRevision := f.putValue("unrelated", "")
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			require.ErrorIs(t, f.makePlan(selection, undelete).Apply(ctx, func(apply.Progress) { cancel() }), context.Canceled)
			f.pruneToRevision(undoRevision)
			f.requireDelayedWrite(f.makePlan(selection, undelete), 1, 2)
		})
	}
}

func TestCompetitorCreatedAfterPlanPreventsAllWrites(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	plan := f.makePlan(client.SelectKey(deploymentKey), undelete)
	f.putCompetingDeployment()
	require.ErrorContains(t, f.applyPlan(plan), "deployment/next would adopt its ReplicaSets")
	f.deletePrefix("/registry/deployments/")
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)), "create replicaset/web-1")
}

func TestWorkloadThatSelectsControllerRevisionsIsConflictOfHeldStatefulSet(t *testing.T) {
	metadata := kubetest.NewMetadata("other")
	for kind, competitor := range map[string]runtime.Object{
		"statefulset": &appsv1.StatefulSet{ObjectMeta: metadata, Spec: appsv1.StatefulSetSpec{Selector: sharedSelector}},
		"daemonset":   &appsv1.DaemonSet{ObjectMeta: metadata, Spec: appsv1.DaemonSetSpec{Selector: sharedSelector}},
	} {
		t.Run(kind, func(t *testing.T) {
			const revisionKey = "/registry/controllerrevisions/shop/db-1"
			f := startFixture(t)
			held := &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db"), Status: appsv1.StatefulSetStatus{CurrentRevision: "db-1", UpdateRevision: "db-2"}}
			held.Spec.Selector, held.Spec.UpdateStrategy.RollingUpdate = sharedSelector, &appsv1.RollingUpdateStatefulSetStrategy{Partition: new(int32(1))}
			f.putObject(statefulSetKey, held)
			revision := &appsv1.ControllerRevision{ObjectMeta: newDependentMetadata("db-1", statefulSetOwner)}
			revision.Labels = sharedSelector.MatchLabels
			f.putObject(revisionKey, revision)
			f.deletePrefix(statefulSetKey)
			f.deletePrefix(revisionKey)
			f.putObject("/registry/"+kind+"s/shop/other", competitor)
			requireDecision(t, f.makePlan(client.SelectKey(statefulSetKey), undelete), kube.ActionConflict, kind+"/other would adopt its ControllerRevisions")
		})
	}
}

func TestNodeWithoutPodCIDRIsNotRecreatedBesideNodeWithOne(t *testing.T) {
	const prefix = "/registry/minions/"
	for _, unassignedName := range []string{"a", "c"} {
		t.Run(unassignedName, func(t *testing.T) {
			f := startFixture(t)
			f.putObject(prefix+unassignedName, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: unassignedName, UID: "unassigned"}})
			f.putObject(prefix+"b", &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "b", UID: "assigned"}, Spec: corev1.NodeSpec{PodCIDR: "10.1.0.0/24", PodCIDRs: []string{"10.1.0.0/24"}}})
			f.deletePrefix(prefix)
			conflicts := f.makePlan(client.SelectPrefix(prefix), undelete).ListSteps(func(action kube.Action) bool { return action == kube.ActionConflict })
			require.Len(t, conflicts, 1)
			require.Contains(t, conflicts[0].Details[0], "--exclude node/"+unassignedName)
		})
	}
}

func TestUndeleteFindsReplicaSetAfterUndoWithoutController(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	for range 2 {
		f.deletePrefix(deploymentKey)
		f.deletePrefix(replicaSetKey)
		f.requireDelayedWrite(f.makePlan(client.SelectKey(deploymentKey), undelete), 1, 2)
	}
}

func TestOrphanedReplicaSetOfReplacedDeploymentIsUndeleted(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	f.deletePrefix(deploymentKey)
	f.putObject(replicaSetKey, &appsv1.ReplicaSet{ObjectMeta: kubetest.NewMetadata("web-1")})
	f.putReplacementDeployment()
	f.deletePrefix(replicaSetKey)
	require.Contains(t, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), undelete)), "create replicaset/web-1")
}

func (f *fixture) putReplacementDeployment() (owner metav1.OwnerReference) {
	replacement := newDeployment("web:1", 1)
	owner, replacement.UID = deploymentOwner, "replacement"
	owner.UID = replacement.UID
	f.putObject(deploymentKey, replacement)
	return owner
}

func TestUncollectedReplicaSetOfReplacementIsChoiceOfHeldDeployment(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	request := kube.Request{Revision: f.putValue("unrelated", "")}
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	replicaSet := &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", f.putReplacementDeployment())}
	replicaSet.UID = "later"
	f.putObject(replicaSetKey, replicaSet)
	f.deletePrefix(deploymentKey)
	require.ElementsMatch(t, []string{"create deployment/web", "choice replicaset/web-1"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), request)))
}

func TestTerminatingReplicaSetIsConflictOfHeldDeployment(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	f.deletePrefix(deploymentKey)
	replicaSet := readObject[*appsv1.ReplicaSet](f, replicaSetKey)
	replicaSet.DeletionTimestamp = new(metav1.Now())
	f.putObject(replicaSetKey, replicaSet)
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)), "conflict deployment/web")
}

func TestObjectThatIsCollectedBeforeItsDelayedPruneFailsNoRestore(t *testing.T) {
	const newerKey = "/registry/configmaps/shop/newer"
	f := startFixture(t)
	f.putHeldDeployment()
	request := kube.Request{Revision: f.putValue("unrelated", ""), Prune: true}
	f.putObject(newerKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("newer", deploymentOwner)})
	f.deletePrefix(deploymentKey)
	require.NoError(t, f.makePlan(client.SelectPrefix("/registry/"), request).Apply(t.Context(), func(apply.Progress) { f.deletePrefix(newerKey) }))
	require.EqualValues(t, 1, f.countKeys(deploymentKey))
}

func TestUndoReportsReplicaSetThatRestoreHasLeftWithoutOwner(t *testing.T) {
	f := startFixture(t)
	f.putHeldDeployment()
	f.deletePrefix(deploymentKey)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var revision int64
	require.ErrorIs(t, f.makePlan(client.SelectKey(deploymentKey), undelete).Apply(ctx, func(progress apply.Progress) {
		revision = progress.Response.GetRevision()
		cancel()
	}), context.Canceled)
	undo := kube.Request{Revision: revision - 1, Filter: kube.Filter{RestoreRevisions: map[string]int64{replicaSetKey: revision}}}
	requireDecision(t, f.makePlan(client.SelectPrefix("/registry/"), undo), kube.ActionConflict, "delete it with kubectl")
}

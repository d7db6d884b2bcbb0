package kube_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

const replicaClaimPrefix = "/registry/persistentvolumeclaims/shop/data-db-"

// beginNamespaceDeletion writes two terminating versions, as the API server and the namespace controller do.
func (f *fixture) beginNamespaceDeletion() {
	namespace := newNamespace()
	namespace.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(namespaceKey, namespace)
	namespace.Status.Phase = corev1.NamespaceTerminating
	f.putObject(namespaceKey, namespace)
}

// recreateEmptyNamespace finishes the deletion of the Namespace, and undeletes it without its content.
func (f *fixture) recreateEmptyNamespace() {
	f.deletePrefix(namespaceKey)
	f.restoreKey(namespaceKey, kube.Request{Undelete: true, ObjectOnly: true})
}

func (f *fixture) putScaledStatefulSet(replicaCount int32) (revision int64) {
	return f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db"), Spec: appsv1.StatefulSetSpec{
		Replicas: &replicaCount, VolumeClaimTemplates: []corev1.PersistentVolumeClaim{{ObjectMeta: metav1.ObjectMeta{Name: "data"}}},
		PersistentVolumeClaimRetentionPolicy: &appsv1.StatefulSetPersistentVolumeClaimRetentionPolicy{WhenScaled: "Delete"},
	}})
}

func (f *fixture) putReplicaClaim(ordinal int, volumeName string, owners ...metav1.OwnerReference) {
	f.putObject(fmt.Sprint(replicaClaimPrefix, ordinal), &corev1.PersistentVolumeClaim{
		ObjectMeta: newDependentMetadata(fmt.Sprint("data-db-", ordinal), owners...), Spec: corev1.PersistentVolumeClaimSpec{VolumeName: volumeName},
	})
}

func TestCascadeBeginsWithDeletionOfNamespace(t *testing.T) {
	f := startFixture(t)
	const secretPrefix = "/registry/secrets/shop/"
	f.putScaledStatefulSet(0)
	f.putReplicaClaim(0, "")
	f.putReplicaClaim(1, "")
	f.putObject(secretPrefix+"owned", &corev1.Secret{ObjectMeta: newDependentMetadata("owned", statefulSetOwner)})
	f.putObject(secretPrefix+"unrelated", &corev1.Secret{ObjectMeta: newDependentMetadata("unrelated")})
	f.putObject("/registry/controllerrevisions/shop/db-1", &appsv1.ControllerRevision{ObjectMeta: newDependentMetadata("db-1", statefulSetOwner)})
	f.deletePrefix(replicaClaimPrefix + "1")
	f.beginNamespaceDeletion()
	for _, prefix := range []string{replicaClaimPrefix, secretPrefix, "/registry/controllerrevisions/"} {
		f.deletePrefix(prefix)
	}
	revision := f.putValue("unrelated", "")
	f.deletePrefix(statefulSetKey)
	f.recreateEmptyNamespace()

	expected := []string{"create secret/owned", "create persistentvolumeclaim/data-db-0", "create controllerrevision/db-1", "create statefulset/db"}
	require.Equal(t, expected, listDecisions(f.makePlan(client.SelectKey(statefulSetKey), undelete)))
	require.Equal(t, expected, listDecisions(f.makePlan(client.SelectPrefix("/registry/statefulsets/shop/"), undelete)))
	require.Equal(t, expected, listDecisions(f.makePlan(client.SelectKey(statefulSetKey), kube.Request{Revision: revision})))
	since := kube.Request{Undelete: true, Revision: revision, Selection: kube.SelectNamespace("/registry/", "shop")}
	require.Subset(t, listDecisions(f.makePlan(since.Selection.Keys, since)), expected)
}

func TestUndeleteReadsWorkloadBeforeDeletionOfNamespace(t *testing.T) {
	for name, request := range map[string]kube.Request{
		"since":     {Undelete: true, Revision: 1, Selection: kube.Selection{Keys: client.SelectKey(namespaceKey)}},
		"namespace": {Undelete: true, Selection: kube.SelectNamespace("/registry/", "shop")},
		"type":      {Undelete: true, Selection: kube.Selection{Keys: client.SelectPrefix("/registry/deployments/shop/")}},
		"object":    {Undelete: true, Selection: kube.Selection{Keys: client.SelectKey(deploymentKey)}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			putRollout := func(status appsv1.DeploymentStatus) {
				deployment := newDeployment("web:bad", 0)
				deployment.Status = status
				f.putObject(deploymentKey, deployment)
				f.putObject(replicaSetKey, &appsv1.ReplicaSet{
					ObjectMeta: newDependentMetadata("web-1", deploymentOwner), Spec: appsv1.ReplicaSetSpec{Replicas: &status.Replicas},
				})
			}
			putRollout(appsv1.DeploymentStatus{Replicas: 4, UpdatedReplicas: 1})
			f.beginNamespaceDeletion()
			putRollout(appsv1.DeploymentStatus{})
			f.deletePrefix(replicaSetKey)
			f.deletePrefix(deploymentKey)
			f.recreateEmptyNamespace()

			plan := f.makePlan(request.Selection.Keys, request)
			require.Subset(t, listDecisions(plan), []string{"create replicaset/web-1", "create deployment/web"})
			f.requireDelayedWrite(plan, 1, 2)
			require.EqualValues(t, 4, *readObject[*appsv1.ReplicaSet](f, replicaSetKey).Spec.Replicas)
		})
	}
}

func TestUpdateDuringDeletionOfNamespaceIsChoice(t *testing.T) {
	f := startFixture(t)
	const key, lateKey = "/registry/configmaps/shop/state", "/registry/configmaps/shop/late"
	putState := func(value string) (revision int64) {
		return f.putObject(key, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("state"), Data: map[string]string{"state": value}})
	}
	intactRevision := putState("running")
	f.beginNamespaceDeletion()
	lastRevision := putState("failed")
	f.putObject(lateKey, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("late")})
	f.deletePrefix("/registry/configmaps/")
	f.recreateEmptyNamespace()

	revisions := requireChoice(t, f.makePlan(client.SelectKey(key), undelete), key, plan.ChoiceChangedData).Revisions
	byName := kube.Request{Undelete: true, Includes: map[string]int64{key: revisions[1]}}
	require.Equal(t, lastRevision, f.makePlan(client.SelectKey(key), byName).Steps[0].GetSourceRevision())
	request := kube.Request{Undelete: true, Revision: 1}
	choice := requireChoice(t, f.makePlan(client.SelectKey(namespaceKey), request), key, plan.ChoiceChangedData)
	request.Includes = map[string]int64{key: choice.Revisions[0]}
	plan := f.makePlan(client.SelectKey(namespaceKey), request)
	require.Equal(t, []string{"unchanged namespace/shop", "create configmap/late", "create configmap/state"}, listDecisions(plan))
	require.Equal(t, intactRevision, plan.Steps[2].GetSourceRevision())

	// The earlier deletion of the Namespace does not affect a later deletion of the object.
	require.NoError(t, f.applyPlan(plan))
	lastRevision = putState("finished")
	f.deletePrefix(key)
	writes := f.makePlan(client.SelectKey(namespaceKey), kube.Request{Undelete: true, Revision: 1}).ListSteps(kube.Action.IsWrite)
	require.Len(t, writes, 1)
	require.Equal(t, lastRevision, writes[0].GetSourceRevision())
}

func TestDeploymentGetsReplicaSetsOnlyIfStatusShowsOutdatedReplicas(t *testing.T) {
	f := startFixture(t)
	for expectedAction, statuses := range map[string][]appsv1.DeploymentStatus{
		"create": {{ObservedGeneration: 2, Replicas: 4, UpdatedReplicas: 1}},
		"skip": {
			{ObservedGeneration: 2, Replicas: 3, UpdatedReplicas: 3},
			{ObservedGeneration: 1, Replicas: 3, UpdatedReplicas: 3},
			{ObservedGeneration: 2, Replicas: 1, UpdatedReplicas: 1},
		},
	} {
		for _, status := range statuses {
			deployment := newDeployment("web:bad", 2)
			deployment.Spec.Replicas, deployment.Status = new(int32(3)), status
			f.putObject(replicaSetKey, &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata("web-1", deploymentOwner)})
			revision := f.putObject(deploymentKey, deployment)
			f.deletePrefix(deploymentKey)
			f.deletePrefix(replicaSetKey)
			require.Contains(t, listDecisions(f.makePlan(client.SelectKey(deploymentKey), kube.Request{Revision: revision})), expectedAction+" replicaset/web-1", status)
		}
	}
}

func TestUndeleteCoversClaimsDeletedBeforeStatefulSet(t *testing.T) {
	f := startFixture(t)
	// Claim 1 belongs to an earlier StatefulSet, and claim 2 to no replica.
	f.putReplicaClaim(1, "")
	f.deletePrefix(replicaClaimPrefix)
	f.putScaledStatefulSet(2)
	f.putReplicaVolume(nil)
	f.putReplicaClaim(0, "disk")
	f.putReplicaClaim(2, "")
	f.deletePrefix(replicaClaimPrefix)
	f.deletePrefix(statefulSetKey)
	keys := client.SelectKey(statefulSetKey)
	require.Equal(t, []string{"choice persistentvolumeclaim/data-db-0", "create statefulset/db"}, listDecisions(f.makePlan(keys, undelete)))
	require.Equal(t, []string{"create statefulset/db"}, listDecisions(f.makePlan(keys, kube.Request{Undelete: true, ObjectOnly: true})))

	// The controller can replace a claim between the two deletions.
	replacement := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data-db-0")}
	replacement.UID = "replacement"
	f.putObject(replicaClaimPrefix+"0", replacement)
	planned := f.makePlan(keys, undelete)
	require.Equal(t, []string{"create statefulset/db", "skip persistentvolumeclaim/data-db-0"}, listDecisions(planned))
	require.Contains(t, planned.Steps[1].Details[0], "the name now belongs to another object")
}

func TestUndeleteAfterForegroundDeletionOmitsClaimOfEarlierStatefulSet(t *testing.T) {
	f := startFixture(t)
	f.putReplicaClaim(1, "")
	f.deletePrefix(replicaClaimPrefix)
	f.putScaledStatefulSet(2)
	set := readObject[*appsv1.StatefulSet](f, statefulSetKey)
	set.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(statefulSetKey, set)
	f.deletePrefix(statefulSetKey)
	require.Equal(t, []string{"create statefulset/db"}, listDecisions(f.makePlan(client.SelectKey(statefulSetKey), undelete)))
}

func TestRestoreOfScaleDownCoversClaims(t *testing.T) {
	f := startFixture(t)
	podOwner := metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "db-1", UID: "uid-db-1"}
	f.putReplicaClaim(0, "")
	f.putReplicaClaim(1, "")
	f.putReplicaClaim(2, "deleted")
	keys, request := client.SelectKey(statefulSetKey), kube.Request{Revision: f.putScaledStatefulSet(3)}
	f.putScaledStatefulSet(1)
	f.putReplicaClaim(1, "", podOwner)
	f.putObject("/registry/pods/shop/db-1", &corev1.Pod{ObjectMeta: kubetest.NewMetadata("db-1")})
	earlierPlan := f.makePlan(keys, request)
	requireDecision(t, earlierPlan, kube.ActionUpdate, "")
	f.deletePrefix("/registry/pods/")
	requireDecision(t, f.makePlan(keys, request), kube.ActionConflict, "persistentvolumeclaim/data-db-1 is being deleted")

	f.deletePrefix(replicaClaimPrefix)
	require.ErrorIs(t, f.applyPlan(earlierPlan), client.ErrConflict)
	plan := f.makePlan(keys, request)
	require.Equal(t, []string{"create persistentvolumeclaim/data-db-1", "skip persistentvolumeclaim/data-db-2", "update statefulset/db"}, listDecisions(plan))
	require.Contains(t, strings.Join(plan.Steps[1].Details, ""), "empty claim")
	require.NoError(t, f.applyPlan(plan))
	require.Empty(t, readObject[*corev1.PersistentVolumeClaim](f, replicaClaimPrefix+"1").OwnerReferences)
}

func TestStatefulSetIsNotScaledUpWithoutItsClaim(t *testing.T) {
	f := startFixture(t)
	f.putValue(replicaClaimPrefix+"1", "k8s:enc:aescbc:v1:first:1")
	request := kube.Request{Revision: f.putScaledStatefulSet(2)}
	f.putScaledStatefulSet(1)
	f.deletePrefix(replicaClaimPrefix)
	require.Equal(t, []string{"conflict persistentvolumeclaim/data-db-1", "conflict statefulset/db"}, listDecisions(f.makePlan(client.SelectKey(statefulSetKey), request)))
}

const replicaVolumeKey = "/registry/persistentvolumes/disk"

func (f *fixture) putReplicaVolume(deletionTimestamp *metav1.Time) {
	f.putObject(replicaVolumeKey, &corev1.PersistentVolume{ObjectMeta: metav1.ObjectMeta{Name: "disk", UID: "uid-disk", DeletionTimestamp: deletionTimestamp}})
}

// scaleDownStatefulSet removes replica 1 and its claim, which is bound to the volume "disk", as the controllers do.
func (f *fixture) scaleDownStatefulSet() {
	f.putScaledStatefulSet(1)
	f.putReplicaClaim(1, "disk", metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "db-1", UID: "uid-db-1"})
	claim := readObject[*corev1.PersistentVolumeClaim](f, replicaClaimPrefix+"1")
	claim.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(replicaClaimPrefix+"1", claim)
	f.deletePrefix(replicaClaimPrefix + "1")
}

// makeStatefulSetPlans returns the plans for the StatefulSet by name, and for its namespace.
func (f *fixture) makeStatefulSetPlans(request kube.Request) []*apply.Plan {
	namedPlan := f.makePlan(client.SelectKey(statefulSetKey), request)
	request.Selection = kube.SelectNamespace("/registry/", "shop")
	return []*apply.Plan{namedPlan, f.makePlan(request.Selection.Keys, request)}
}

func TestClaimOfTerminatingVolumeIsSkipped(t *testing.T) {
	f := startFixture(t)
	f.putReplicaVolume(nil)
	f.putReplicaClaim(1, "disk")
	keys, request := client.SelectKey(statefulSetKey), kube.Request{Revision: f.putScaledStatefulSet(2)}
	f.scaleDownStatefulSet()
	earlierPlan := f.makePlan(keys, request)
	requireDecision(t, earlierPlan, kube.ActionCreate, "")

	f.putReplicaVolume(new(metav1.Unix(1, 0)))
	requireDecision(t, f.makePlan(keys, request), kube.ActionSkip, "persistentvolume/disk is being deleted, so its StatefulSet creates an empty claim")
	requireDecision(t, f.makePlan(client.SelectKey(replicaClaimPrefix+"1"), request), kube.ActionCreate, "is being deleted, so the claim will be Lost")
	require.ErrorIs(t, f.applyPlan(earlierPlan), client.ErrConflict)
}

func TestClaimOfReleasedVolumeRequiresRetainPolicy(t *testing.T) {
	f := startFixture(t)
	f.putReplicaVolume(nil)
	f.putReplicaClaim(1, "disk")
	request := kube.Request{Revision: f.putScaledStatefulSet(2)}
	f.scaleDownStatefulSet()
	volume := readObject[*corev1.PersistentVolume](f, replicaVolumeKey)
	for policy, expectedDecisions := range map[corev1.PersistentVolumeReclaimPolicy][]string{
		corev1.PersistentVolumeReclaimDelete: {"conflict persistentvolumeclaim/data-db-1", "conflict statefulset/db"},
		corev1.PersistentVolumeReclaimRetain: {"create persistentvolumeclaim/data-db-1", "update statefulset/db"},
	} {
		volume.Spec.PersistentVolumeReclaimPolicy, volume.Status.Phase = policy, corev1.VolumeReleased
		f.putObject(replicaVolumeKey, volume)
		require.Equal(t, expectedDecisions, listDecisions(f.makePlan(client.SelectKey(statefulSetKey), request)))
	}
}

func TestRestoreOfNamespaceSkipsScaledClaimWithoutVolume(t *testing.T) {
	f := startFixture(t)
	f.putReplicaVolume(nil)
	f.putReplicaClaim(1, "disk")
	request := kube.Request{Revision: f.putScaledStatefulSet(2)}
	f.scaleDownStatefulSet()
	f.deletePrefix(replicaVolumeKey)
	for _, plan := range f.makeStatefulSetPlans(request) {
		require.Equal(t, []string{"skip persistentvolumeclaim/data-db-1", "update statefulset/db"}, listDecisions(plan))
	}
	// A volume with the reclaim policy Delete can only be restored after its claim.
	require.Contains(t, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)), "create persistentvolumeclaim/data-db-1")
	f.deletePrefix(statefulSetKey)
	plans := f.makeStatefulSetPlans(request)
	requireDecision(t, plans[0], kube.ActionSkip, "creates an empty claim")
	requireDecision(t, plans[1], kube.ActionCreate, "the claim will be Lost")
}

func TestRestoreCoversClaimBoundAfterRevision(t *testing.T) {
	for _, claimState := range []string{"absent", "pending"} {
		for _, setAction := range []string{"update", "create"} {
			t.Run(claimState+"/"+setAction, func(t *testing.T) {
				f := startFixture(t)
				if claimState == "pending" {
					f.putReplicaClaim(1, "")
				}
				request := kube.Request{Revision: f.putScaledStatefulSet(2)}
				f.putReplicaClaim(1, "disk")
				f.scaleDownStatefulSet()
				// A second scale-up and scale-down leave a later claim, which lacks the data.
				f.putScaledStatefulSet(2)
				f.putObject(replicaClaimPrefix+"1", &corev1.PersistentVolumeClaim{
					ObjectMeta: metav1.ObjectMeta{Name: "data-db-1", Namespace: "shop", UID: "replacement"}, Spec: corev1.PersistentVolumeClaimSpec{VolumeName: "empty"},
				})
				f.putScaledStatefulSet(1)
				f.deletePrefix(replicaClaimPrefix)
				if setAction == "create" {
					f.deletePrefix(statefulSetKey)
				}
				for _, plan := range f.makeStatefulSetPlans(request) {
					require.Equal(t, []string{"skip persistentvolumeclaim/data-db-1", setAction + " statefulset/db"}, listDecisions(plan))
				}

				f.putReplicaVolume(nil)
				plans := f.makeStatefulSetPlans(request)
				for _, plan := range plans {
					require.Equal(t, []string{"create persistentvolumeclaim/data-db-1", setAction + " statefulset/db"}, listDecisions(plan))
				}
				require.NoError(t, f.applyPlan(plans[0]))
				claim := readObject[*corev1.PersistentVolumeClaim](f, replicaClaimPrefix+"1")
				require.Equal(t, "disk", claim.Spec.VolumeName)
				require.Empty(t, claim.OwnerReferences)
				require.Nil(t, claim.DeletionTimestamp)
			})
		}
	}
}

func (f *fixture) putLaterStatefulSet() {
	f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: metav1.ObjectMeta{Name: "db", Namespace: "shop", UID: "later"}})
}

func TestRestoreSkipsClaimOfLaterStatefulSet(t *testing.T) {
	for name, test := range map[string]struct {
		// creationIndex is that of the write which the creation of the claim precedes.
		creationIndex  int
		expectedClaims []string
	}{"inherited": {0, []string{"choice persistentvolumeclaim/data-db-1"}}, "created in advance": {1, nil}, "created by the controller": {2, nil}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putReplicaVolume(nil)
			request := kube.Request{Revision: f.putScaledStatefulSet(2)}
			deleteSet := func() { f.deletePrefix(statefulSetKey) }
			for index, writeSet := range []func(){deleteSet, f.putLaterStatefulSet, deleteSet} {
				if index == test.creationIndex {
					f.putReplicaClaim(1, "disk")
				}
				writeSet()
			}
			claim := readObject[*corev1.PersistentVolumeClaim](f, replicaClaimPrefix+"1")
			claim.DeletionTimestamp = new(metav1.Unix(1, 0))
			f.putObject(replicaClaimPrefix+"1", claim)
			f.deletePrefix(replicaClaimPrefix)
			for _, plan := range f.makeStatefulSetPlans(request) {
				require.ElementsMatch(t, append(test.expectedClaims, "create statefulset/db"), listDecisions(plan))
			}
		})
	}
}

func TestReplacedClaimDoesNotBlockUndeleteOfStatefulSet(t *testing.T) {
	f := startFixture(t)
	f.putScaledStatefulSet(1)
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data-db-0")}
	claim.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(replicaClaimPrefix+"0", claim)
	f.purgeHistory(f.putValue("unrelated", ""))
	f.deletePrefix(replicaClaimPrefix)
	f.deletePrefix(statefulSetKey)
	for _, plan := range f.makeStatefulSetPlans(undelete) {
		require.ElementsMatch(t, []string{"conflict persistentvolumeclaim/data-db-0", "conflict statefulset/db"}, listDecisions(plan))
	}

	claim.UID, claim.DeletionTimestamp = "replacement", nil
	f.putObject(replicaClaimPrefix+"0", claim)
	for _, plan := range f.makeStatefulSetPlans(undelete) {
		require.ElementsMatch(t, []string{"skip persistentvolumeclaim/data-db-0", "create statefulset/db"}, listDecisions(plan))
	}
}

func TestDeletedStatefulSetIsNotRestoredDuringDeletionOfClaim(t *testing.T) {
	for name, test := range map[string]struct {
		owner             metav1.OwnerReference
		deletionTimestamp *metav1.Time
		isOlder           bool
	}{
		"terminating, and newer than the revision": {statefulSetOwner, new(metav1.Unix(1, 0)), false},
		"owned by a deleted Pod":                   {metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "db-1", UID: "uid-db-1"}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			const claimKey = replicaClaimPrefix + "1"
			f.putReplicaVolume(nil)
			if test.isOlder {
				f.putReplicaClaim(1, "disk")
			}
			request := kube.Request{Revision: f.putScaledStatefulSet(2)}
			f.putReplicaClaim(1, "disk", test.owner)
			f.deletePrefix(statefulSetKey)
			claim := readObject[*corev1.PersistentVolumeClaim](f, claimKey)
			claim.DeletionTimestamp = test.deletionTimestamp
			f.putObject(claimKey, claim)
			for _, plan := range f.makeStatefulSetPlans(request) {
				require.Contains(t, listDecisions(plan), "conflict statefulset/db")
			}
			for _, plan := range f.makeStatefulSetPlans(kube.Request{Revision: request.Revision, Filter: kube.Filter{ExcludedKeys: []string{claimKey}}}) {
				require.Equal(t, []string{"create statefulset/db"}, listDecisions(plan))
			}
			f.deletePrefix(claimKey)
			for _, plan := range f.makeStatefulSetPlans(request) {
				require.Equal(t, []string{"create persistentvolumeclaim/data-db-1", "create statefulset/db"}, listDecisions(plan))
			}
		})
	}
}

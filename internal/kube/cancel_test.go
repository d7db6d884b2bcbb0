package kube_test

import (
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

const (
	stuckKey         = "/registry/configmaps/shop/stuck"
	passwordKey      = "/registry/secrets/shop/password"
	cleanupFinalizer = "example.com/cleanup"
)

var cancelDeletion = kube.Request{Undelete: true, CancelDeletion: true}

func newStuckConfigMap(finalizers ...string) *corev1.ConfigMap {
	configMap := &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("stuck")}
	configMap.Finalizers = finalizers
	return configMap
}

func (f *fixture) putTerminating(key string, object runtime.Object) (revision int64) {
	object.(metav1.Object).SetDeletionTimestamp(new(metav1.Unix(1, 0)))
	return f.putObject(key, object)
}

func (f *fixture) putStuckContent() {
	f.putObject(stuckKey, newStuckConfigMap(cleanupFinalizer))
	f.putObject(passwordKey, &corev1.Secret{ObjectMeta: kubetest.NewMetadata("password")})
}

// deleteStuckNamespace deletes the objects of putStuckContent, of which the ConfigMap remains.
func (f *fixture) deleteStuckNamespace() (revision int64) {
	f.putTerminating(namespaceKey, newNamespace())
	f.deletePrefix(passwordKey)
	return f.putTerminating(stuckKey, newStuckConfigMap(cleanupFinalizer))
}

func (f *fixture) planCancellation() *apply.Plan {
	return f.makePlan(client.SelectKey(namespaceKey), cancelDeletion)
}

// suspendDeletions makes the first write of SuspendDeletions for request, and returns the plan that follows.
func (f *fixture) suspendDeletions(key string, request kube.Request) *apply.Plan {
	planned := f.makePlan(client.SelectKey(key), request)
	writes, err := planned.ListSuspensionWrites(f.t.Context())
	require.NoError(f.t, err)
	_, err = f.client.ApplyRestore(f.t.Context(), planned.SourceRevision, writes)
	require.NoError(f.t, err)
	return f.makePlan(client.SelectKey(key), request)
}

var expectedCancellation = []string{"update namespace/shop", "update configmap/stuck", "create secret/password"}

func TestCancellationKeepsFieldsThatChangedAfterThePlan(t *testing.T) {
	f := startFixture(t)
	f.putObject(stuckKey, newStuckConfigMap("example.com/first", cleanupFinalizer))
	f.putTerminating(stuckKey, newStuckConfigMap("example.com/first", cleanupFinalizer, "foregroundDeletion"))
	planned := f.makePlan(client.SelectKey(stuckKey), cancelDeletion)
	f.putTerminating(stuckKey, newStuckConfigMap(cleanupFinalizer, "example.com/later", "foregroundDeletion"))
	require.NoError(t, f.applyPlan(planned))
	kept := readObject[*corev1.ConfigMap](f, stuckKey)
	require.Nil(t, kept.DeletionTimestamp)
	require.Equal(t, []string{"example.com/first", cleanupFinalizer, "example.com/later"}, kept.Finalizers)
}

func TestCancellationWritesNothingAfterTheDeletionHasFinished(t *testing.T) {
	f := startFixture(t)
	f.putStuckContent()
	f.deleteStuckNamespace()
	planned := f.suspendDeletions(namespaceKey, cancelDeletion)
	require.Equal(t, expectedCancellation, listDecisions(planned))
	f.deletePrefix(stuckKey)
	require.ErrorIs(t, f.applyPlan(planned), client.ErrConflict)
	require.Zero(t, f.countKeys(passwordKey))
	require.NotNil(t, readObject[*corev1.Namespace](f, namespaceKey).DeletionGracePeriodSeconds)
}

func TestCancellationOfDeletionThatBeganBeforeTheWindow(t *testing.T) {
	f := startFixture(t)
	f.putStuckContent()
	f.deleteStuckNamespace()
	f.putTerminating(namespaceKey, newNamespace())
	f.purgeHistory(f.putValue("unrelated", ""))
	requireDecision(t, f.planCancellation(), kube.ActionConflict, "its deletion began before the history window")

	request := cancelDeletion
	request.AllowUnchecked = true
	planned := f.suspendDeletions(namespaceKey, request)
	require.Equal(t, expectedCancellation[:2], listDecisions(planned))
	require.NoError(t, f.applyPlan(planned))
	require.Equal(t, []string{cleanupFinalizer}, readObject[*corev1.ConfigMap](f, stuckKey).Finalizers)
	require.Equal(t, []corev1.FinalizerName{corev1.FinalizerKubernetes},
		readObject[*corev1.Namespace](f, namespaceKey).Spec.Finalizers)
}

func TestCancellationTakesExpiredContentFromBackup(t *testing.T) {
	f := startFixture(t)
	f.putStuckContent()
	f.putValueWithBackup("unrelated", "")
	f.putValue("unrelated", "")
	f.deleteStuckNamespace()
	f.purgeHistory(f.putValue("unrelated", ""))
	request := cancelDeletion
	choice := requireChoice(t, f.planCancellation(), passwordKey, "revoked-secret")
	request.Includes = map[string]int64{passwordKey: choice.Revisions[0]}
	planned := f.suspendDeletions(namespaceKey, request)
	require.Equal(t, expectedCancellation, listDecisions(planned))
	require.NoError(t, f.applyPlan(planned))
	require.EqualValues(t, 1, f.countKeys(passwordKey))
}

func TestCancellationRefusesEncryptedContentThatMayBeTerminating(t *testing.T) {
	f := startFixture(t)
	f.putValue(passwordKey, "k8s:enc:aescbc:v1:key:intact")
	f.putTerminating(namespaceKey, newNamespace())
	f.putValue(passwordKey, "k8s:enc:aescbc:v1:key:marked")
	requireDecision(t, f.planCancellation(), kube.ActionConflict, "its terminating objects cannot be recognized")
}

func TestCancellationLeavesPodsAndNamesStalledController(t *testing.T) {
	f := startFixture(t)
	replicaSet := &appsv1.ReplicaSet{ObjectMeta: kubetest.NewMetadata("web")}
	controlled := &corev1.Pod{ObjectMeta: kubetest.NewMetadata("web-1")}
	bare := &corev1.Pod{ObjectMeta: kubetest.NewMetadata("bare")}
	controlled.OwnerReferences = []metav1.OwnerReference{
		*metav1.NewControllerRef(replicaSet, appsv1.SchemeGroupVersion.WithKind("ReplicaSet")),
	}
	f.putObject("/registry/replicasets/shop/web", replicaSet)
	f.putObject("/registry/pods/shop/web-1", controlled)
	f.putObject("/registry/pods/shop/bare", bare)
	f.putTerminating(namespaceKey, newNamespace())
	f.deletePrefix("/registry/pods/shop/web-1")
	f.putTerminating("/registry/pods/shop/bare", bare)
	planned := f.planCancellation()
	require.Equal(t, []string{"update namespace/shop", "conflict pod/bare", "skip pod/web-1"}, listDecisions(planned))
	requireDecision(t, planned, kube.ActionUpdate, "awaits the Pods that were refused to replicaset/web")
}

func TestCancellationAsksAboutDirectlyDeletedReplicaClaim(t *testing.T) {
	const claimKey = replicaClaimPrefix + "0"
	for name, isRemoved := range map[string]bool{"Removed": true, "Terminating": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putReplicaVolume(nil)
			f.putScaledStatefulSet(1)
			f.putReplicaClaim(0, "disk")
			f.putTerminating(claimKey, readObject[*corev1.PersistentVolumeClaim](f, claimKey))
			if isRemoved {
				f.deletePrefix(claimKey)
			}
			f.putTerminating(statefulSetKey, readObject[*appsv1.StatefulSet](f, statefulSetKey))
			keys, request := client.SelectKey(statefulSetKey), cancelDeletion
			choice := requireChoice(t, f.makePlan(keys, request), claimKey, "replica-claim")

			request.Filter.ExcludedKeys = []string{claimKey}
			require.Equal(t, []string{"update statefulset/db"}, listDecisions(f.makePlan(keys, request)))

			request.Filter.ExcludedKeys, request.Includes = nil, map[string]int64{claimKey: choice.Revisions[0]}
			require.NoError(t, f.applyPlan(f.makePlan(keys, request)))
			claim := readObject[*corev1.PersistentVolumeClaim](f, claimKey)
			require.Equal(t, "disk", claim.Spec.VolumeName)
			require.Nil(t, claim.DeletionTimestamp)
			require.Nil(t, readObject[*appsv1.StatefulSet](f, statefulSetKey).DeletionTimestamp)
		})
	}
}

func TestRestoreOfRevisionInsideCanceledDeletionPrunesNothing(t *testing.T) {
	f := startFixture(t)
	f.putStuckContent()
	revision := f.deleteStuckNamespace()
	require.NoError(t, f.applyPlan(f.suspendDeletions(namespaceKey, cancelDeletion)))
	edited := newStuckConfigMap(cleanupFinalizer)
	edited.Data = map[string]string{"size": "2"}
	f.putObject(stuckKey, edited)
	planned := f.makePlan(client.SelectKey(namespaceKey), kube.Request{Revision: revision, Prune: true})
	require.Equal(t, []string{"update configmap/stuck", "unchanged secret/password"}, listDecisions(planned)[1:])
	require.NoError(t, f.applyPlan(planned))
	restored := readObject[*corev1.ConfigMap](f, stuckKey)
	require.Nil(t, restored.DeletionTimestamp)
	require.Empty(t, restored.Data)
}

func TestCancellationKeepsClaimOfTerminatingPod(t *testing.T) {
	const claimKey, podKey = replicaClaimPrefix + "0", "/registry/pods/shop/db-0"
	f := startFixture(t)
	f.putScaledStatefulSet(1)
	pod := &corev1.Pod{ObjectMeta: newDependentMetadata("db-0", statefulSetOwner)}
	f.putObject(podKey, pod)
	f.putReplicaClaim(0, "disk", statefulSetOwner)
	claim := readObject[*corev1.PersistentVolumeClaim](f, claimKey)
	f.putTerminating(claimKey, claim)
	f.putScaledStatefulSet(0)
	claim.OwnerReferences = []metav1.OwnerReference{*metav1.NewControllerRef(pod, corev1.SchemeGroupVersion.WithKind("Pod"))}
	f.putTerminating(claimKey, claim)
	f.putTerminating(podKey, pod)
	requireStep(t, f.makePlan(registryKeys, cancelDeletion), claimKey, kube.ActionUpdate, "cancels its deletion")
}

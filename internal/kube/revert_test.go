package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

func newRevert(firstRevision, lastRevision int64) kube.Request {
	return kube.Request{Revision: firstRevision - 1, LastReverted: lastRevision, Prune: true}
}

func TestRevertOfScaleDownTakesClaimWithData(t *testing.T) {
	const claimKey = replicaClaimPrefix + "0"
	f := startFixture(t)
	f.putReplicaVolume(nil)
	f.putScaledStatefulSet(1)
	f.putReplicaClaim(0, "disk")
	revision := f.putScaledStatefulSet(0)
	f.deletePrefix(claimKey)
	f.putScaledStatefulSet(1)
	f.putObject(claimKey, &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("later")})
	f.putScaledStatefulSet(0)
	f.deletePrefix(claimKey)
	planned := f.makePlan(registryKeys, newRevert(revision, revision))
	require.Equal(t, []int64{revision - 1}, requireChoice(t, planned, claimKey, plan.ChoiceReplicaClaim).Revisions)
}

func TestRevertOfRemovalAsksAboutDataChangedDuringCascade(t *testing.T) {
	f := startFixture(t)
	f.putObject(passwordKey, &corev1.Secret{ObjectMeta: kubetest.NewMetadata("password")})
	f.putTerminating(namespaceKey, newNamespace())
	revision := f.putObject(passwordKey, &corev1.Secret{ObjectMeta: kubetest.NewMetadata("password"), Type: "later"})
	f.deletePrefix(passwordKey)
	f.deletePrefix(namespaceKey)
	planned := f.makePlan(client.SelectKey(namespaceKey), newRevert(revision+2, revision+2))
	requireChoice(t, planned, passwordKey, plan.ChoiceChangedData)
}

func TestDeletionThatBeganBeforeTheRequestedRevisionsStays(t *testing.T) {
	f := startFixture(t)
	f.putObject(stuckKey, newStuckConfigMap(cleanupFinalizer))
	f.putTerminating(stuckKey, newStuckConfigMap(cleanupFinalizer, "example.com/later"))
	first := f.putValue("unrelated", "")
	update := f.putTerminating(stuckKey, newStuckConfigMap(cleanupFinalizer))
	requireOmission := func(request kube.Request) {
		t.Helper()
		planned := f.makePlan(registryKeys, request)
		require.Empty(t, planned.Steps)
		require.Len(t, planned.Omissions, 1)
		require.Contains(t, planned.Omissions[0].Details[0], "before the requested ones")
	}
	require.Empty(t, f.makePlan(registryKeys, newRevert(first, update)).Steps)
	f.deletePrefix(stuckKey)
	removal := update + 1
	requireOmission(newRevert(first, update))
	requireOmission(newRevert(first, removal))
	requireOmission(kube.Request{Undelete: true, Revision: first})

	requireDecision(t, f.makePlan(registryKeys, newRevert(removal, removal)), kube.ActionCreate, "")
	requireDecision(t, f.makePlan(client.SelectKey(stuckKey), newRevert(first, removal)), kube.ActionCreate, "")
}

func TestRevertOfReplacementKeepsLaterDeletion(t *testing.T) {
	f := startFixture(t)
	first := f.putObject(keptKey, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("kept")}) + 1
	f.deletePrefix(keptKey)
	last := f.putObject(keptKey, &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "kept", UID: "second"}})
	f.deletePrefix(keptKey)
	requireDecision(t, f.makePlan(registryKeys, newRevert(first, last)), kube.ActionConflict, "it has been deleted since")
}

func TestKeptFieldSurvivesEveryOverwrite(t *testing.T) {
	f := startFixture(t)
	putObjects := func(text string) (revision int64) {
		owner, secret := newDeployment(text, 1), &corev1.Secret{ObjectMeta: newControlledMetadata("password")}
		owner.UID, secret.UID = "owner"+types.UID(text), "secret"+types.UID(text)
		owner.Labels = map[string]string{"kept": text, "restored": text}
		secret.Labels, secret.OwnerReferences[0].UID = owner.Labels, owner.UID
		f.putObject(deploymentKey, owner)
		return f.putObject(passwordKey, secret)
	}
	revision := putObjects("old")
	f.deletePrefix(deploymentKey)
	f.deletePrefix(passwordKey)
	putObjects("new")
	for name, request := range map[string]kube.Request{
		"Restore": {Revision: revision}, "Revert": newRevert(revision+1, revision+1),
		"Include": {Revision: revision, Includes: map[string]int64{passwordKey: revision}},
	} {
		request.OverwriteRecreated, request.KeptFields = true, []kube.FieldPattern{"metadata.labels.kept"}
		planned := f.makePlan(client.SelectKey(deploymentKey), request)
		for _, key := range []string{deploymentKey, passwordKey} {
			requireStep(t, planned, key, kube.ActionUpdate, "")
			written := decodeObject(t, key, string(plan.IndexSteps(planned.Steps)[key].Value))
			require.Equal(t, map[string]string{"kept": "new", "restored": "old"}, written.Metadata.GetLabels(), name+key)
		}
	}
}

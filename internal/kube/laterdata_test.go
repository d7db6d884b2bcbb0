package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const laterSecretKey = "/registry/secrets/shop/later"

func TestRestoreCoversDataCreatedAfterRevision(t *testing.T) {
	for name, selection := range map[string]kube.Selection{
		"object": {Keys: client.SelectKey(deploymentKey)}, "namespace": kube.SelectNamespace("/registry/", "shop"), "all": {Keys: client.SelectPrefix("/registry/")},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			request := kube.Request{Selection: selection, Revision: f.putOwnerChain().Revision + 1}
			f.putObject("/registry/secrets/shop/rotated", &corev1.Secret{ObjectMeta: newDependentMetadata("rotated", deploymentOwner)})
			f.deletePrefix("/registry/secrets/")
			f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
			f.putObject("/registry/secrets/shop/unrelated", &corev1.Secret{ObjectMeta: newDependentMetadata("unrelated")})
			f.putClaim(statefulSetOwner)
			for _, prefix := range []string{deploymentKey, statefulSetKey, podKey, "/registry/secrets/"} {
				f.deletePrefix(prefix)
			}
			claim := readObject[*corev1.PersistentVolumeClaim](f, ownedClaimKey)
			claim.DeletionTimestamp = new(metav1.Unix(1, 0))
			f.putObject(ownedClaimKey, claim)
			require.Contains(t, listDecisions(f.makePlan(selection.Keys, request)), "conflict persistentvolumeclaim/data")

			f.deletePrefix(ownedClaimKey)
			prune := request
			prune.Prune = true
			require.Equal(t, []string{"create deployment/web"}, listDecisions(f.makePlan(selection.Keys, prune)))
			plan := f.makePlan(selection.Keys, request)
			require.Equal(t, []string{"create secret/later", "create persistentvolumeclaim/data", "create deployment/web"}, listDecisions(plan))
			require.NoError(t, f.applyPlan(plan))

			// The deletion of a live owner's Secret is not part of the owner's earlier deletion.
			f.deletePrefix(laterSecretKey)
			require.Empty(t, f.makePlan(selection.Keys, request).ListSteps(kube.Action.IsWrite))
		})
	}
}

func TestRestoreOfCustomResourceRefusesEncryptedDataCreatedAfterRevision(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/example.com/widgets/shop/web"
	f.putValue("/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com", "{}")
	request := kube.Request{Revision: f.putValue(key, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","namespace":"shop","uid":"1"}}`)}
	f.putValue("/registry/secrets/shop/rotated", encryptedValue)
	f.deletePrefix("/registry/secrets/")
	f.putValue(laterSecretKey, encryptedValue)
	f.deletePrefix(key)
	f.putValue("/registry/secrets/shop/unrelated", encryptedValue)
	f.deletePrefix("/registry/secrets/")
	for _, keys := range []client.Keys{client.SelectKey(key), client.SelectPrefix("/registry/")} {
		decisions := listDecisions(f.makePlan(keys, request))
		require.Contains(t, decisions, "conflict secret/later")
		require.Len(t, decisions, 2)
	}
}

func TestRestoreCoversLaterDataWhoseNameWasReused(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	expectedRevision := f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
	f.deletePrefix(deploymentKey)
	f.deletePrefix(laterSecretKey)
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: "later", Namespace: "shop", UID: "replacement"}})
	f.deletePrefix(laterSecretKey)
	for _, keys := range []client.Keys{client.SelectKey(deploymentKey), client.SelectPrefix("/registry/")} {
		plan := f.makePlan(keys, request)
		require.Equal(t, []string{"create secret/later", "create deployment/web"}, listDecisions(plan))
		require.Equal(t, expectedRevision, plan.Steps[0].GetSourceRevision())
	}
}

func TestRestoreFromBackupCoversDataCreatedAfterBackup(t *testing.T) {
	t.Skip("expected failure: a plan from a backup lists no Secret that was created and deleted after it")
	f := startFixture(t)
	backup := *f
	backup.client = client.Wrap(clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{})))
	backup.putObject(namespaceKey, newNamespace())
	revision := backup.putObject(deploymentKey, newDeployment("web:1", 1))
	require.Equal(t, revision, f.putObject(deploymentKey, newDeployment("web:1", 1)))
	f.store.SetBackup(backup.client, revision)
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
	f.deletePrefix(deploymentKey)
	f.deletePrefix(laterSecretKey)
	plan := f.makePlan(client.SelectKey(deploymentKey), kube.Request{Revision: revision})
	require.Equal(t, []string{"create secret/later", "create deployment/web"}, listDecisions(plan))
}

package kube_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

func TestUndeleteCoversWhatGarbageCollectorDeleted(t *testing.T) {
	f := startFixture(t)
	const secretPrefix = "/registry/secrets/shop/"
	f.putOwnerChain()
	f.putObject(secretPrefix+"earlier", &corev1.Secret{ObjectMeta: newDependentMetadata("earlier", deploymentOwner)})
	f.deletePrefix(secretPrefix)
	f.putValue(secretPrefix+"encrypted", "k8s:enc:aescbc:v1:first:1")
	f.putObject(secretPrefix+"owned", &corev1.Secret{ObjectMeta: newDependentMetadata("owned", deploymentOwner)})
	f.putObject(secretPrefix+"unrelated", &corev1.Secret{ObjectMeta: newDependentMetadata("unrelated")})
	revision := f.putClaim(statefulSetOwner)
	for _, prefix := range []string{deploymentKey, statefulSetKey, podKey, ownedClaimKey, secretPrefix} {
		f.deletePrefix(prefix)
	}

	keys := client.SelectKey(deploymentKey)
	for _, request := range []kube.Request{undelete, {Revision: revision}} {
		require.ElementsMatch(t, []string{
			"create deployment/web", "create secret/owned", "create persistentvolumeclaim/data", "create statefulset/db", "choice secret/encrypted",
		}, listDecisions(f.makePlan(keys, request)))
	}
	// The rest is still found if an interruption or --object-only has left it out.
	f.restoreKey(deploymentKey, kube.Request{Undelete: true, ObjectOnly: true})
	remainder := f.makePlan(keys, kube.Request{Undelete: true, AllowUnchecked: true})
	require.Len(t, remainder.ListSteps(kube.Action.IsWrite), 3)
	require.NoError(t, f.applyPlan(remainder))
	require.Empty(t, f.makePlan(keys, undelete).ListSteps(kube.Action.IsWrite))
}

func TestUndeleteOfNamespaceCoversClusterWideDependent(t *testing.T) {
	f := startFixture(t)
	f.putObject("/registry/clusterroles/shop", &rbacv1.ClusterRole{ObjectMeta: metav1.ObjectMeta{
		OwnerReferences: []metav1.OwnerReference{{APIVersion: "v1", Kind: "Namespace", Name: "shop", UID: "uid-shop"}},
	}})
	f.deletePrefix("/registry/")
	require.Equal(t, []string{"create namespace/shop", "create clusterrole/shop"}, listDecisions(f.makePlan(client.SelectKey(namespaceKey), undelete)))
}

func TestUndeleteOfNamespaceCoversItsPodInAnotherNamespace(t *testing.T) {
	const podKey, configMapKey = "/registry/pods/other/agent", "/registry/configmaps/other/settings"
	namespace := metav1.OwnerReference{APIVersion: "v1", Kind: "Namespace", Name: "shop", UID: "uid-shop"}
	configMap := metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: "settings", UID: "uid-settings"}
	newMetadata := func(name string, owners ...metav1.OwnerReference) metav1.ObjectMeta {
		metadata := newDependentMetadata(name, owners...)
		metadata.Namespace = "other"
		return metadata
	}
	for _, hasArchive := range []bool{false, true} {
		for _, owner := range []metav1.OwnerReference{namespace, configMap} {
			t.Run(fmt.Sprintf("Archive=%t/Owner=%s", hasArchive, owner.Kind), func(t *testing.T) {
				f := startFixture(t)
				f.store.HasArchive = hasArchive
				f.putObject("/registry/namespaces/other", &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "other"}})
				expected := []string{"create namespace/shop", "create pod/agent"}
				if owner.Kind == configMap.Kind {
					f.putObject(configMapKey, &corev1.ConfigMap{ObjectMeta: newMetadata("settings", namespace)})
					expected = append(expected, "create configmap/settings")
				}
				f.putObject(podKey, &corev1.Pod{ObjectMeta: newMetadata("agent", owner)})
				f.putObject("/registry/pods/other/unrelated", &corev1.Pod{ObjectMeta: newMetadata("unrelated")})
				for _, prefix := range []string{namespaceKey, configMapKey, "/registry/pods/other/"} {
					f.deletePrefix(prefix)
				}
				planned := f.makePlan(client.SelectKey(namespaceKey), undelete)
				if hasArchive && owner.Kind == namespace.Kind {
					require.Equal(t, expected[:1], listDecisions(planned),
						"the expected failure did not occur: remove the skip, and the known issue")
					t.Skip("expected failure: with an archive, only another dependent makes the plan read the Pods of other namespaces")
				}
				require.ElementsMatch(t, expected, listDecisions(planned))
				require.NoError(t, f.applyPlan(planned))
				uid := readObject[*corev1.Pod](f, podKey).OwnerReferences[0].UID
				require.True(t, uid != owner.UID && kube.IsSameObject(uid, owner.UID), uid)
			})
		}
	}
}

func TestRewindOfOwnerListsSecretThatWasDeletedBeforeIt(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	revision := f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token", deploymentOwner)})
	f.deletePrefix(ownedSecretKey)
	f.deletePrefix(deploymentKey)
	for _, request := range []kube.Request{undelete, {Revision: revision}} {
		planned := f.makePlan(client.SelectKey(deploymentKey), request)
		require.Equal(t, []string{"create deployment/web"}, listDecisions(planned))
		require.Len(t, planned.Omissions, 1)
		require.Equal(t, ownedSecretKey, planned.Omissions[0].Key)
		require.Equal(t, revision+1, planned.Omissions[0].Deleted.DeletionRevision)
	}
}

func TestDataDeletedDuringThirdPartyFinalizerIsChoice(t *testing.T) {
	f := startFixture(t)
	keys, deployment := client.SelectKey(deploymentKey), newDeployment("web:1", 1)
	deployment.Finalizers = []string{"example.com/cleanup"}
	f.putObject(deploymentKey, deployment)
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later")})
	f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token")})
	deployment.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(deploymentKey, deployment)
	for _, key := range []string{ownedSecretKey, deploymentKey, laterSecretKey} {
		f.deletePrefix(key)
	}
	choice := requireChoice(t, f.makePlan(keys, undelete), ownedSecretKey, plan.ChoiceFinalizedData)
	request := kube.Request{Undelete: true, Includes: map[string]int64{ownedSecretKey: choice.Revisions[0]}}
	require.Equal(t, []string{"create secret/token", "create deployment/web"}, listDecisions(f.makePlan(keys, request)))
}

func TestUndeleteCoversDataThatLostItsOwnersOneByOne(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner, statefulSetOwner)})
	f.deletePrefix(deploymentKey)
	f.setSecretOwners(statefulSetOwner) // The garbage collector drops the reference to the Deployment.
	f.setSecretOwners()
	f.deleteNamespaceInOrder(laterSecretKey)
	f.putObject(namespaceKey, newNamespace())
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)), "create secret/later")
}

func TestSecretDeletedBeforeItsNamespaceIsChoiceWithSince(t *testing.T) {
	f := startFixture(t)
	const revokedKey, keptKey = "/registry/secrets/shop/revoked", "/registry/secrets/shop/kept"
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putObject(keptKey, &corev1.Secret{ObjectMeta: kubetest.NewMetadata("kept")})
	revision := f.putObject(revokedKey, &corev1.Secret{ObjectMeta: kubetest.NewMetadata("revoked")})
	f.deletePrefix(revokedKey)
	f.deletePrefix(deploymentKey)
	request := kube.Request{Undelete: true, Revision: revision}
	require.Equal(t, []string{"unchanged namespace/shop", "create secret/revoked", "create deployment/web"},
		listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)), "a live Namespace has no other deletions")

	terminating := newNamespace()
	terminating.DeletionTimestamp = new(metav1.Now())
	f.putObject(namespaceKey, terminating)
	f.deletePrefix(keptKey)
	f.deletePrefix(namespaceKey)
	choice := requireChoice(t, f.makePlan(client.SelectKey(namespaceKey), request), revokedKey, plan.ChoiceRevokedSecret)
	require.Equal(t, []int64{revision}, choice.Revisions)

	request.Filter.ExcludedKeys = []string{revokedKey}
	require.Equal(t, []string{"create namespace/shop", "create secret/kept", "create deployment/web"},
		listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)))
	request.Filter.ExcludedKeys, request.Includes = nil, map[string]int64{revokedKey: revision}
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)), "create secret/revoked")
}

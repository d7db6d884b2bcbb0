package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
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
			"create deployment/web", "create secret/owned", "create persistentvolumeclaim/data", "skip statefulset/db", "skip secret/encrypted",
		}, listDecisions(f.makePlan(keys, request)))
	}
	// The rest is still found if an interruption or --object-only has left it out.
	f.restoreKey(deploymentKey, kube.Request{Undelete: true, ObjectOnly: true})
	remainder := f.makePlan(keys, undelete)
	require.Len(t, remainder.ListSteps(kube.Action.IsWrite), 2)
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

package kube_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

var registryKeys = client.SelectPrefix("/registry/")

// newControlledMetadata returns the metadata of an object that the result of newDeployment controls.
func newControlledMetadata(name string) metav1.ObjectMeta {
	metadata := kubetest.NewMetadata(name)
	metadata.OwnerReferences = []metav1.OwnerReference{
		*metav1.NewControllerRef(newDeployment("", 0), appsv1.SchemeGroupVersion.WithKind("Deployment")),
	}
	return metadata
}

func requireStep(t *testing.T, planned *apply.Plan, key string, expectedAction kube.Action, expectedDetail string) {
	t.Helper()
	step := plan.IndexSteps(planned.Steps)[key]
	require.NotNil(t, step, listDecisions(planned))
	require.Equal(t, expectedAction, step.Action, step.Details)
	require.Contains(t, strings.Join(step.Details, "; "), expectedDetail)
}

func TestPruneIsConflictIfItsDependentIsNotPruned(t *testing.T) {
	const expectedDetail = "the garbage collector would delete secret/password with it"
	startWithDependent := func(t *testing.T, annotations map[string]string) (*fixture, kube.Request) {
		f := startFixture(t)
		request := kube.Request{Revision: f.putValue("unrelated", ""), Prune: true}
		owner, secret := newDeployment("web:1", 1), &corev1.Secret{ObjectMeta: newControlledMetadata("password")}
		owner.Annotations, secret.Annotations = annotations, annotations
		f.putObject(deploymentKey, owner)
		request.LastReverted = f.putObject(passwordKey, secret)
		return f, request
	}
	t.Run("ChangedAgain", func(t *testing.T) {
		f, request := startWithDependent(t, nil)
		requireStep(t, f.makePlan(registryKeys, request), deploymentKey, kube.ActionDelete, "")
		f.putObject(passwordKey, &corev1.Secret{ObjectMeta: newControlledMetadata("password"), Type: "later"})
		requireStep(t, f.makePlan(registryKeys, request), deploymentKey, kube.ActionConflict, expectedDetail)
	})
	t.Run("RefusedByAPIServer", func(t *testing.T) {
		f, request := startWithDependent(t, nil)
		planned := f.makePlan(registryKeys, request)
		refusals := map[*plan.Step]string{plan.IndexSteps(planned.Steps)[passwordKey]: "forbidden"}
		require.NoError(t, planned.RefuseSteps(t.Context(), refusals))
		requireStep(t, planned, deploymentKey, kube.ActionConflict, expectedDetail)
	})
	t.Run("KeptByHelm", func(t *testing.T) {
		f, request := startWithDependent(t,
			map[string]string{"meta.helm.sh/release-name": "web", "meta.helm.sh/release-namespace": "shop"})
		secret := readObject[*corev1.Secret](f, passwordKey)
		secret.Annotations["helm.sh/resource-policy"] = "keep"
		request.LastReverted = f.putObject(passwordKey, secret)
		request.Filter.Release = &kube.HelmRelease{Namespace: "shop", Name: "web"}
		requireStep(t, f.makePlan(registryKeys, request), deploymentKey, kube.ActionConflict, expectedDetail)
	})
}

func TestPruneListsOrProtectsControlledDependent(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putValue("unrelated", ""), Prune: true}
	replicaSet := &appsv1.ReplicaSet{ObjectMeta: newControlledMetadata("web-1")}
	replicaSet.Labels = map[string]string{"hotfix": "yes"}
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putObject("/registry/replicasets/shop/web-1", replicaSet)
	requireStep(t, f.makePlan(registryKeys, request), deploymentKey, kube.ActionDelete, "replicaset/web-1 and 0 more")

	negativeTerms, err := labels.ParseToRequirements("!hotfix")
	require.NoError(t, err)
	for _, request.Filter = range []kube.Filter{{ExcludedKeys: []string{"/registry/replicasets/"}}, {Labels: negativeTerms}} {
		requireStep(t, f.makePlan(registryKeys, request), deploymentKey, kube.ActionConflict, "delete replicaset/web-1")
	}
}

func TestUndeleteOfFinalizedContainerRefusesTerminatingContent(t *testing.T) {
	t.Run("Namespace", func(t *testing.T) {
		f := startFixture(t)
		f.putStuckContent()
		f.putTerminating(keptKey, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("kept")})
		f.deleteStuckNamespace()
		f.putTerminating(keptKey, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("kept")})
		f.deletePrefix(namespaceKey)
		planned := f.makePlan(client.SelectKey(namespaceKey), undelete)
		requireStep(t, planned, stuckKey, kube.ActionConflict, "still terminating")
		require.Len(t, planned.Omissions, 1)
		require.Contains(t, planned.Omissions[0].Details[0], "stays terminating")
	})
	t.Run("Definition", func(t *testing.T) {
		f := startFixture(t)
		f.deleteStuckDefinition("None")
		f.deletePrefix(bucketDefinitionKey)
		planned := f.makePlan(client.SelectKey(bucketDefinitionKey), undelete)
		requireStep(t, planned, bucketKey, kube.ActionConflict, "still terminating")
	})
}

func TestCopyOfEncryptedObjectNamesOwnerWithNewUID(t *testing.T) {
	f := startFixture(t)
	f.putValue("/registry/secrets/other/older", encryptedValue)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putValue(passwordKey, encryptedValue)
	f.putTerminating(namespaceKey, newNamespace())
	for _, key := range []string{deploymentKey, passwordKey, namespaceKey} {
		f.deletePrefix(key)
	}
	const expectedDetail = "gets a new UID, such as deployment/web"
	keys, request := client.SelectKey(namespaceKey), undelete
	request.CopyUndecodable, request.ReviveCredentials = true, true
	requireStep(t, f.makePlan(keys, request), passwordKey, kube.ActionConflict, expectedDetail)
	request.AllowUnchecked = true
	requireStep(t, f.makePlan(keys, request), passwordKey, kube.ActionCreate, expectedDetail)
}

func TestPruneProtectsUndeletedDependentThatItHasAdopted(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Prune: true}
	request.Revision = f.putObject(replicaSetKey, &appsv1.ReplicaSet{ObjectMeta: kubetest.NewMetadata("web-1")})
	f.deletePrefix(replicaSetKey)
	f.restoreKey(replicaSetKey, undelete)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	adopted := readObject[*appsv1.ReplicaSet](f, replicaSetKey)
	adopted.OwnerReferences = newControlledMetadata("").OwnerReferences
	f.putObject(replicaSetKey, adopted)
	requireDecision(t, f.makePlan(client.SelectKey(deploymentKey), request), kube.ActionConflict, "would delete replicaset/")
}

func TestUndoRecreatesDependentThatWasCollectedBeforeItsPrune(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	revision := f.putObject(passwordKey, &corev1.Secret{ObjectMeta: newControlledMetadata("password")})
	f.deletePrefix(deploymentKey)
	f.deletePrefix(passwordKey)
	undo := kube.Request{Revision: revision, Filter: kube.Filter{
		OnlyKeys: map[string]bool{deploymentKey: true}, RestoreRevisions: map[string]int64{deploymentKey: revision + 1},
	}}
	require.Equal(t, []string{"create secret/password", "create deployment/web"}, listDecisions(f.makePlan(registryKeys, undo)))
}

func TestPruneRefusesNodeWithPod(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putValue("unrelated", ""), Prune: true}
	for _, name := range []string{"busy", "idle"} {
		f.putObject("/registry/minions/"+name, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: name}})
	}
	f.putObject("/registry/pods/shop/web", &corev1.Pod{ObjectMeta: kubetest.NewMetadata("web"), Spec: corev1.PodSpec{NodeName: "busy"}})
	require.Equal(t, []string{"conflict node/busy", "delete node/idle"},
		listDecisions(f.makePlan(client.SelectPrefix("/registry/minions/"), request)))
}

func TestUndeleteOfFinalizedNamespaceNeedsRestartedController(t *testing.T) {
	f := startFixture(t)
	f.putObject(keptKey, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("kept")})
	f.putTerminating(namespaceKey, newNamespace())
	f.deletePrefix(namespaceKey)
	keys, request := client.SelectKey(namespaceKey), undelete
	requireDecision(t, f.makePlan(keys, request), kube.ActionConflict, "removed before configmap/kept")
	request.AllowUnchecked = true
	require.Equal(t, []string{"create namespace/shop"}, listDecisions(f.makePlan(keys, request)))
}

func TestPruneOfServiceAccountProtectsTokenSecret(t *testing.T) {
	const accountKey = "/registry/serviceaccounts/shop/web"
	f := startFixture(t)
	request := kube.Request{Revision: f.putValue("unrelated", ""), Prune: true}
	f.putObject(accountKey, &corev1.ServiceAccount{ObjectMeta: kubetest.NewMetadata("web")})
	token := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("password"), Type: corev1.SecretTypeServiceAccountToken}
	token.Annotations = map[string]string{corev1.ServiceAccountNameKey: "web"}
	f.putObject(passwordKey, token)
	requireStep(t, f.makePlan(registryKeys, request), accountKey, kube.ActionDelete, "")
	request.Filter.ExcludedKeys = []string{passwordKey}
	requireStep(t, f.makePlan(registryKeys, request), accountKey, kube.ActionConflict, "would delete secret/password")
}

package kube_test

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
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
			require.Equal(t, []string{"create secret/later", "create persistentvolumeclaim/data", "create deployment/web", "create statefulset/db"},
				listDecisions(plan))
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
		require.Subset(t, decisions, []string{"choice secret/later", "choice secret/unrelated"})
		require.Len(t, decisions, 3)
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

func (f *fixture) putDeploymentWithBackup() (revision int64) {
	return f.putValueWithBackup(deploymentKey, f.encodeObject(newDeployment("web:1", 1)))
}

// putValueWithBackup writes key, and gives the store a backup that ends with that write. No key may have been rewritten.
func (f *fixture) putValueWithBackup(key, value string) (revision int64) {
	backup := *f
	backup.client = client.Wrap(clustertest.NewClient(f.t, clustertest.StartCluster(f.t, localcluster.Config{})))
	earlier, err := f.client.Get(f.t.Context(), "", clientv3.WithPrefix(),
		clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend))
	require.NoError(f.t, err)
	for _, keyValue := range earlier.Kvs {
		backup.putValue(string(keyValue.Key), string(keyValue.Value))
	}
	revision = backup.putValue(key, value)
	require.Equal(f.t, revision, f.putValue(key, value))
	f.store.SetBackup(backup.client, revision)
	return revision
}

// deleteDeploymentWithSecret gives the Deployment a Secret, and deletes both.
func (f *fixture) deleteDeploymentWithSecret() (secretRevision int64) {
	secretRevision = f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
	f.deletePrefix(deploymentKey)
	f.deletePrefix(laterSecretKey)
	return secretRevision
}

// deleteNamespaceInOrder deletes contentKeys while the Namespace is terminating, and then the Namespace.
func (f *fixture) deleteNamespaceInOrder(contentKeys ...string) {
	namespace := newNamespace()
	namespace.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(namespaceKey, namespace)
	for _, key := range append(contentKeys, namespaceKey) {
		f.deletePrefix(key)
	}
}

func TestRestoreFromBackupCoversDataCreatedAfterBackup(t *testing.T) {
	f := startFixture(t)
	revision := f.putDeploymentWithBackup()
	f.putObject("/registry/secrets/shop/rotated", &corev1.Secret{ObjectMeta: newDependentMetadata("rotated", deploymentOwner)})
	f.deletePrefix("/registry/secrets/")
	f.putObject("/registry/secrets/shop/unrelated", &corev1.Secret{ObjectMeta: newDependentMetadata("unrelated")})
	f.deleteDeploymentWithSecret()
	f.deletePrefix("/registry/secrets/")
	keys, expected := client.SelectKey(deploymentKey), []string{"create secret/later", "create deployment/web"}
	require.Equal(t, expected[1:], listDecisions(f.makePlan(keys, kube.Request{Revision: revision, Prune: true})))
	require.Equal(t, expected, listDecisions(f.makePlan(keys, undelete)))
	plan := f.makePlan(keys, kube.Request{Revision: revision})
	require.Equal(t, expected, listDecisions(plan))
	require.NoError(t, f.applyPlan(plan))
}

func TestUndeleteFromBackupRefusesEncryptedDataCreatedAfterBackup(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/example.com/widgets/shop/web"
	f.putValueWithBackup(key, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","namespace":"shop","uid":"1"}}`)
	f.putValue(laterSecretKey, encryptedValue)
	f.deletePrefix(key)
	f.deletePrefix(laterSecretKey)
	requireChoice(t, f.makePlan(client.SelectKey(key), undelete), laterSecretKey, plan.ChoiceUnreadable)
}

func TestRestoreFromBackupCoversExpiredDataCreatedAfterBackup(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putDeploymentWithBackup()}
	f.deleteDeploymentWithSecret()
	f.purgeHistory(f.putValue("unrelated", ""))
	decisions := listDecisions(f.makePlan(client.SelectKey(deploymentKey), request))
	require.Equal(t, []string{"create deployment/web"}, decisions, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: neither the backup nor the window has a version of the Secret")
}

func TestRestoreOfBuiltInOwnerRefusesEncryptedDataCreatedAfterRevision(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	f.putValue(laterSecretKey, encryptedValue)
	f.deletePrefix(deploymentKey)
	f.deletePrefix(laterSecretKey)
	decisions := listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request))
	require.Equal(t, []string{"create deployment/web", "choice secret/later"}, decisions)
}

func TestRestoreOmitsLaterDataOfEarlierDeletedNamespace(t *testing.T) {
	f := startFixture(t)
	const nodeKey = "/registry/minions/worker"
	request := kube.Request{Revision: f.putObject(nodeKey, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "worker", UID: "uid-worker"}})}
	owner := metav1.OwnerReference{APIVersion: "v1", Kind: "Node", Name: "worker", UID: "uid-worker"}
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", owner)})
	f.deleteNamespaceInOrder(laterSecretKey)
	f.deletePrefix(nodeKey)
	require.Equal(t, []string{"create node/worker"}, listDecisions(f.makePlan(client.SelectKey(nodeKey), request)))
}

func TestEncryptedLaterDataIsConflictInSelection(t *testing.T) {
	const key = "/registry/example.com/widgets/shop/web"
	for name, isRaw := range map[string]bool{"raw": true, "deleted with the Namespace": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putValue("/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com", "{}")
			request := kube.Request{CopyUndecodable: isRaw, AllowUnreadable: true}
			request.Revision = f.putValue(key, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","namespace":"shop","uid":"1"}}`)
			secretRevision := f.putValue(laterSecretKey, encryptedValue)
			if isRaw {
				f.deletePrefix(key)
				f.deletePrefix(laterSecretKey)
			} else {
				f.deleteNamespaceInOrder(laterSecretKey, key)
			}
			keys := client.SelectPrefix("/registry/")
			expectedAction := map[bool]string{true: "choice", false: "conflict"}[isRaw]
			require.Contains(t, listDecisions(f.makePlan(keys, request)), expectedAction+" secret/later")
			request.Revision, request.CopyUndecodable, request.AllowUnchecked = secretRevision, true, true
			require.Contains(t, listDecisions(f.makePlan(keys, request)), "create secret/later")
		})
	}
}

func TestRecreatedOwnerGetsOriginalOfReplacedSecret(t *testing.T) {
	f := startFixture(t)
	revision := f.putObject(deploymentKey, newDeployment("web:1", 1))
	expectedRevision := f.deleteDeploymentWithSecret()
	replacement := &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)}
	replacement.UID = "replacement"
	f.putObject(laterSecretKey, replacement)
	f.deletePrefix(laterSecretKey)
	for _, request := range []kube.Request{{Revision: revision}, undelete} {
		for _, keys := range []client.Keys{client.SelectKey(deploymentKey), client.SelectPrefix("/registry/")} {
			plan := f.makePlan(keys, request)
			require.Equal(t, []string{"create secret/later", "create deployment/web"}, listDecisions(plan))
			require.Equal(t, expectedRevision, plan.Steps[0].GetSourceRevision())
		}
	}
}

func TestNamespaceRestoreCoversOwnerlessClaimsOfLaterStatefulSet(t *testing.T) {
	f := startFixture(t)
	const claimPrefix = "/registry/persistentvolumeclaims/shop/"
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	set := &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)}
	set.Spec.VolumeClaimTemplates = []corev1.PersistentVolumeClaim{{ObjectMeta: metav1.ObjectMeta{Name: "data"}}}
	f.putObject(statefulSetKey, set)
	for _, name := range []string{"data-db-0", "data-db-1", "data-other-0"} {
		f.putObject(claimPrefix+name, &corev1.PersistentVolumeClaim{ObjectMeta: newDependentMetadata(name)})
	}
	f.deletePrefix(claimPrefix + "data-db-1")
	f.deleteNamespaceInOrder(claimPrefix, statefulSetKey, deploymentKey)
	expected := []string{"create namespace/shop", "create persistentvolumeclaim/data-db-0", "create deployment/web"}
	require.ElementsMatch(t, append(expected, "create persistentvolumeclaim/data-other-0"),
		listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)))

	f.putObject(namespaceKey, newNamespace())
	require.Equal(t, expected[1:], listDecisions(f.makePlan(client.SelectKey(deploymentKey), request)))
}

// transactionCounter counts the transactions of a KV, in which a plan reads single keys.
type transactionCounter struct {
	clientv3.KV
	count atomic.Int64
}

func (c *transactionCounter) Txn(ctx context.Context) clientv3.Txn {
	c.count.Add(1)
	return c.KV.Txn(ctx)
}

func TestRestoreReadsDeletedDependentsInBatches(t *testing.T) {
	f := startFixture(t)
	const dependentCount, prefix = 50, "/registry/replicasets/shop/"
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	for index := range dependentCount {
		name := "web" + strconv.Itoa(index)
		f.putObject(prefix+name, &appsv1.ReplicaSet{ObjectMeta: newDependentMetadata(name, deploymentOwner)})
	}
	f.deletePrefix(deploymentKey)
	f.deletePrefix(prefix)
	counter := &transactionCounter{KV: f.client.KV}
	f.client.KV = counter
	f.makePlan(client.SelectKey(deploymentKey), request)
	require.Less(t, counter.count.Load(), int64(dependentCount))
}

// putStatefulSetWithClaims gives the Deployment a StatefulSet with ownerless claims, and returns the common prefix of their keys.
func (f *fixture) putStatefulSetWithClaims(ordinals ...string) (claimPrefix string) {
	claimPrefix = "/registry/persistentvolumeclaims/shop/data-db-"
	set := &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)}
	set.Spec.VolumeClaimTemplates = []corev1.PersistentVolumeClaim{{ObjectMeta: metav1.ObjectMeta{Name: "data"}}}
	f.putObject(statefulSetKey, set)
	for _, ordinal := range ordinals {
		f.putObject(claimPrefix+ordinal, &corev1.PersistentVolumeClaim{ObjectMeta: newDependentMetadata("data-db-" + ordinal)})
	}
	return claimPrefix
}

func TestRestoreCoversOwnerlessClaimsIfNamespaceWasDeletedAfterOwner(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	claimPrefix := f.putStatefulSetWithClaims("0", "1")
	for _, key := range []string{deploymentKey, statefulSetKey, claimPrefix + "1"} {
		f.deletePrefix(key)
	}
	f.deleteNamespaceInOrder(claimPrefix)
	expected := []string{"create namespace/shop", "create persistentvolumeclaim/data-db-0", "create deployment/web"}
	require.Equal(t, expected, listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)))
}

// deleteNamespaceAcrossCompaction is deleteNamespaceInOrder, but purges the history before the Namespace's deletion began.
func (f *fixture) deleteNamespaceAcrossCompaction(contentKeys ...string) {
	namespace := newNamespace()
	namespace.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(namespaceKey, namespace)
	f.purgeHistory(f.putValue("unrelated", ""))
	f.deleteNamespaceInOrder(contentKeys...)
}

func TestUndeleteFromBackupRefusesEncryptedDataAfterDeletionStartExpired(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/example.com/widgets/shop/web"
	f.putValueWithBackup(key, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","namespace":"shop","uid":"1"}}`)
	f.putValue(laterSecretKey, encryptedValue)
	f.deleteNamespaceAcrossCompaction(laterSecretKey, key)
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(namespaceKey), undelete)), "conflict secret/later")
}

func TestUndeleteFromBackupCoversOwnerlessClaimsAfterDeletionStartExpired(t *testing.T) {
	f := startFixture(t)
	f.putDeploymentWithBackup()
	f.deleteNamespaceAcrossCompaction(f.putStatefulSetWithClaims("0"), statefulSetKey, deploymentKey)
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(namespaceKey), undelete)), "create persistentvolumeclaim/data-db-0")
}

// putStatefulSetWithSecret gives the Deployment a StatefulSet with uid, which owns a Secret.
func (f *fixture) putStatefulSetWithSecret(uid types.UID) (secretRevision int64) {
	set, owner := &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)}, statefulSetOwner
	set.UID, owner.UID = uid, uid
	f.putObject(statefulSetKey, set)
	secret := &corev1.Secret{ObjectMeta: newDependentMetadata("later", owner)}
	secret.UID = uid + "Secret"
	return f.putObject(laterSecretKey, secret)
}

func (f *fixture) deleteStatefulSetWithSecret() {
	f.deletePrefix(statefulSetKey)
	f.deletePrefix(laterSecretKey)
}

// requireRecreatedSecret checks that each of requests recreates laterSecretKey from expectedRevision, by name of the Deployment and by prefix.
func (f *fixture) requireRecreatedSecret(expectedRevision int64, requests ...kube.Request) {
	for _, request := range requests {
		for _, keys := range []client.Keys{client.SelectKey(deploymentKey), client.SelectPrefix("/registry/")} {
			writes := f.makePlan(keys, request).ListSteps(kube.Action.IsWrite)
			require.NotEmpty(f.t, writes)
			// The other writes are exactly the chain of its owners.
			chainLength := 1
			for step := writes[0]; step.Key != deploymentKey; step = step.Owners[0] {
				require.Len(f.t, step.Owners, 1)
				chainLength++
			}
			require.Len(f.t, writes, chainLength)
			require.Equal(f.t, laterSecretKey, writes[0].Key)
			require.Equal(f.t, expectedRevision, writes[0].GetSourceRevision())
		}
	}
}

func TestRestoreCoversLaterDataWhoseNameAnotherOwnerUsedEarlier(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
	f.deletePrefix(laterSecretKey)
	expectedRevision := f.putStatefulSetWithSecret("original")
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	f.requireRecreatedSecret(expectedRevision, request)
}

func TestRestoreFromBackupCoversDataOfRecreatedDependent(t *testing.T) {
	f := startFixture(t)
	backup := *f
	backup.client = client.Wrap(clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{})))
	backup.putObject(namespaceKey, newNamespace())
	var revision int64
	for _, target := range []*fixture{f, &backup} {
		target.putObject(deploymentKey, newDeployment("web:1", 1))
		revision = target.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)})
	}
	f.store.SetBackup(backup.client, revision)
	f.deletePrefix(statefulSetKey)
	expectedRevision := f.putStatefulSetWithSecret("replacement")
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	f.requireRecreatedSecret(expectedRevision, kube.Request{Revision: revision}, undelete)
}

func TestRecreatedOwnerGetsOriginalSecretOfReplacedDependent(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	expectedRevision := f.putStatefulSetWithSecret("original")
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	f.putStatefulSetWithSecret("replacement")
	f.deleteStatefulSetWithSecret()
	f.requireRecreatedSecret(expectedRevision, request, undelete)
}

func TestRestoreCoversLaterDataWhoseNameAnotherOwnerUsedAfterwards(t *testing.T) {
	f := startFixture(t)
	const otherKey = "/registry/deployments/shop/other"
	other := &appsv1.Deployment{ObjectMeta: newDependentMetadata("other")}
	f.putObject(otherKey, other)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	expectedRevision := f.deleteDeploymentWithSecret()
	secret := &corev1.Secret{ObjectMeta: newDependentMetadata("later", *metav1.NewControllerRef(other, appsv1.SchemeGroupVersion.WithKind("Deployment")))}
	secret.UID = "replacement"
	f.putObject(laterSecretKey, secret)
	f.deletePrefix(laterSecretKey)
	f.deletePrefix(otherKey)
	plan := f.makePlan(client.SelectPrefix("/registry/"), request)
	require.Equal(t, []string{"create secret/later", "create deployment/other", "create deployment/web"}, listDecisions(plan))
	require.Equal(t, expectedRevision, plan.Steps[0].GetSourceRevision())
}

func TestRestoreCoversOwnerlessClaimsOfClusterScopedOwner(t *testing.T) {
	f := startFixture(t)
	request, claimPrefix := f.putNodeWithClaims()
	nodeKeys, allKeys := client.SelectKey(ownerNodeKey), client.SelectPrefix("/registry/")
	for _, key := range []string{ownerNodeKey, statefulSetKey, claimPrefix + "1"} {
		f.deletePrefix(key)
	}
	require.Equal(t, []string{"create node/worker"}, listDecisions(f.makePlan(nodeKeys, request)))

	f.deleteNamespaceInOrder(claimPrefix)
	expected := []string{"create namespace/shop", "create persistentvolumeclaim/data-db-0", "create node/worker"}
	require.Equal(t, expected, listDecisions(f.makePlan(allKeys, request)))
	requireDecision(t, f.makePlan(nodeKeys, request), kube.ActionConflict, "namespace/shop does not exist; undelete it first")
	f.restoreKey(namespaceKey, kube.Request{Revision: request.Revision, ObjectOnly: true})
	plan := f.makePlan(nodeKeys, request)
	require.Equal(t, expected[1:], listDecisions(plan))
	require.NoError(t, f.applyPlan(plan))
}

func TestClusterScopedOwnerOmitsClaimsOfEarlierDeletedNamespace(t *testing.T) {
	f := startFixture(t)
	request, claimPrefix := f.putNodeWithClaims()
	f.deleteNamespaceInOrder(statefulSetKey, claimPrefix)
	f.deletePrefix(ownerNodeKey)
	require.Equal(t, []string{"create node/worker"}, listDecisions(f.makePlan(client.SelectKey(ownerNodeKey), request)))
}

const ownerNodeKey = "/registry/minions/worker"

// putNodeWithClaims writes a Node, and then its StatefulSet with two ownerless claims. request restores the revision of the Node.
func (f *fixture) putNodeWithClaims() (request kube.Request, claimPrefix string) {
	request.Revision = f.putObject(ownerNodeKey, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "worker", UID: "uid-worker"}})
	claimPrefix = f.putStatefulSetWithClaims("0", "1")
	set := readObject[*appsv1.StatefulSet](f, statefulSetKey)
	set.OwnerReferences = []metav1.OwnerReference{{APIVersion: "v1", Kind: "Node", Name: "worker", UID: "uid-worker", Controller: new(true)}}
	f.putObject(statefulSetKey, set)
	return request, claimPrefix
}

func TestRestoreOmitsDataOfReplacedDependentDeletedBeforeOwner(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	expectedRevision := f.putStatefulSetWithSecret("original")
	for _, key := range []string{statefulSetKey, deploymentKey, laterSecretKey} {
		f.deletePrefix(key)
	}
	f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db")})
	f.deletePrefix(statefulSetKey)
	f.requireOmittedSecret(expectedRevision, request)
}

func TestRestoreOmitsRotatedSecretOfOrphanedDependent(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	set := &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner)}
	set.UID = statefulSetOwner.UID
	request := kube.Request{Revision: f.putObject(statefulSetKey, set)}
	secret := &corev1.Secret{ObjectMeta: newDependentMetadata("later", statefulSetOwner)}
	f.putObject(laterSecretKey, secret)
	set.OwnerReferences = nil
	f.putObject(statefulSetKey, set)
	f.deletePrefix(deploymentKey)
	f.deletePrefix(laterSecretKey)
	secret.UID = "rotated"
	expectedRevision := f.putObject(laterSecretKey, secret)
	f.deleteStatefulSetWithSecret()
	f.requireOmittedSecret(expectedRevision, request)
}

func TestRestoreCoversDataOfDependentWhoseNameWasUsedEarlier(t *testing.T) {
	const issuerKey = "/registry/deployments/shop/issuer"
	for name, deletedKeys := range map[string][]string{
		"owner first": {deploymentKey, issuerKey, statefulSetKey, laterSecretKey}, "dependent first": {statefulSetKey, deploymentKey, issuerKey, laterSecretKey},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
			f.putStatefulSetWithSecret("revoked")
			f.deleteStatefulSetWithSecret()
			issuer := &appsv1.Deployment{ObjectMeta: newDependentMetadata("issuer", deploymentOwner)}
			f.putObject(issuerKey, issuer)
			expectedRevision := f.putIndirectSecret(issuer)
			for _, key := range deletedKeys {
				f.deletePrefix(key)
			}
			if name == "owner first" {
				f.requireRecreatedSecret(expectedRevision, request)
			} else {
				f.requireOmittedSecret(expectedRevision, request)
			}
		})
	}
}

// putIndirectSecret gives owner a StatefulSet, which owns a Secret.
func (f *fixture) putIndirectSecret(owner *appsv1.Deployment) (secretRevision int64) {
	reference := metav1.NewControllerRef(owner, appsv1.SchemeGroupVersion.WithKind("Deployment"))
	f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", *reference)})
	return f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", statefulSetOwner)})
}

func TestRestoreCoversDataOfDependentWhoseNameAnotherOwnerUsed(t *testing.T) {
	for name, isOwnerDeletedFirst := range map[string]bool{"live owner": false, "deleted owner": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			const otherKey = "/registry/deployments/shop/other"
			other := &appsv1.Deployment{ObjectMeta: newDependentMetadata("other")}
			f.putObject(otherKey, other)
			request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
			f.putStatefulSetWithSecret("revoked")
			f.deleteStatefulSetWithSecret()
			if isOwnerDeletedFirst {
				f.deletePrefix(deploymentKey)
			}
			expectedRevision := f.putIndirectSecret(other)
			f.deletePrefix(otherKey)
			f.deletePrefix(deploymentKey)
			f.deleteStatefulSetWithSecret()
			for _, prefix := range []string{"/registry/", "/registry/deployments/"} {
				plan := f.makePlan(client.SelectPrefix(prefix), request)
				require.Equal(t, []string{"create secret/later", "create deployment/other", "create deployment/web", "create statefulset/db"},
					listDecisions(plan))
				require.Equal(t, expectedRevision, plan.Steps[0].GetSourceRevision())
			}
		})
	}
}

func TestRestoreCoversDataOfBothDependentsWithOneName(t *testing.T) {
	for _, mode := range []string{"second owner listed first", "first owner listed first", "first revoked", "second revoked"} {
		t.Run(mode, func(t *testing.T) {
			f := startFixture(t)
			const otherKey, otherSecretKey = "/registry/deployments/shop/other", "/registry/secrets/shop/other"
			other := &appsv1.Deployment{ObjectMeta: newDependentMetadata("other")}
			f.putObject(otherKey, other)
			request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
			expected := []string{"create secret/later", "create deployment/other", "create deployment/web", "create statefulset/db", "create secret/other"}
			f.putStatefulSetWithSecret("original")
			if mode == "first revoked" {
				f.deletePrefix(laterSecretKey)
				expected = expected[1:]
			}
			f.deletePrefix(deploymentKey)
			f.deleteStatefulSetWithSecret()
			reference := metav1.NewControllerRef(other, appsv1.SchemeGroupVersion.WithKind("Deployment"))
			f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", *reference)})
			f.putObject(otherSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("other", statefulSetOwner)})
			if mode == "second revoked" {
				f.deletePrefix(otherSecretKey)
				expected = expected[:4]
			}
			for _, key := range []string{otherKey, statefulSetKey, otherSecretKey} {
				f.deletePrefix(key)
			}
			if mode == "first owner listed first" { // A plan lists the key with the newest change first.
				f.putObject(deploymentKey, &appsv1.Deployment{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "web", UID: "replacement"}})
				f.deletePrefix(deploymentKey)
			}
			isContested := !strings.HasSuffix(mode, "revoked")
			if isContested {
				expected = []string{"create deployment/other", "create deployment/web", "choice statefulset/db"}
			}
			var plan *apply.Plan
			for _, prefix := range []string{"/", "/registry/", "/registry/deployments/"} {
				plan = f.makePlan(client.SelectPrefix(prefix), request)
				require.ElementsMatch(t, expected, listDecisions(plan), prefix)
			}
			if isContested {
				request.Includes = map[string]int64{statefulSetKey: requireChoice(t, plan, statefulSetKey, "name").Revisions[0]}
				plan = f.makePlan(client.SelectPrefix("/registry/"), request)
			}
			require.NoError(t, f.applyPlan(plan))
			if mode != "first revoked" {
				f.requireOwner(laterSecretKey, statefulSetKey)
			}
		})
	}
}

func TestRestoreOmitsDataOfSecondInstallationIfDependentExistedAtRevision(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := kube.Request{Revision: f.putStatefulSetWithSecret("original") - 1}
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	second := &appsv1.Deployment{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "web", UID: "replacement"}}
	f.putObject(deploymentKey, second)
	reference := metav1.NewControllerRef(second, appsv1.SchemeGroupVersion.WithKind("Deployment"))
	f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", *reference)})
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", statefulSetOwner)})
	f.deletePrefix(deploymentKey)
	f.deleteStatefulSetWithSecret()
	f.requireRecreatedSecret(request.Revision+1, request)
}

// requireOmittedSecret checks that the restore of the Deployment writes nothing else, and that an undelete by name
// recreates laterSecretKey from expectedRevision.
func (f *fixture) requireOmittedSecret(expectedRevision int64, request kube.Request) {
	require.Len(f.t, f.makePlan(client.SelectKey(deploymentKey), request).ListSteps(kube.Action.IsWrite), 1)
	named := f.makePlan(client.SelectKey(laterSecretKey), undelete)
	requireDecision(f.t, named, kube.ActionCreate, "without its owner reference")
	require.Equal(f.t, expectedRevision, named.Steps[0].GetSourceRevision())
}

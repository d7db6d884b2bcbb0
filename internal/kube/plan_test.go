package kube_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var undelete = kube.Request{Undelete: true}

func TestUpdateKeepsUnknownFieldsAndLiveState(t *testing.T) {
	f := startFixture(t)
	unknownField := protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "from a newer Kubernetes")
	revision := f.putValue(deploymentKey, kubetest.Encode(newDeployment("web:1", 1), unknownField...))
	live := newDeployment("web:2", 2)
	live.Finalizers = []string{"example.com/cleanup"}
	f.putObject(deploymentKey, live)

	plan := f.makePlan(client.SelectKey(deploymentKey), kube.Request{Revision: revision})
	require.Equal(t, []string{"spec.template.spec.containers[web].image"}, plan.Steps[0].Fields)
	// A status update between the plan and its confirmation is kept, and is no conflict.
	live.Status.Replicas = 7
	f.putObject(deploymentKey, live)
	require.NoError(t, f.applyPlan(plan))

	live.Generation, live.Spec.Template.Spec.Containers[0].Image = 3, "web:1"
	require.Equal(t, kubetest.Encode(live, unknownField...), f.getValue(deploymentKey))
	require.Equal(t, []string{"unchanged deployment/web"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), kube.Request{Revision: revision})))
}

func TestUpdateOfCustomResourceUnderAnotherPrefix(t *testing.T) {
	f := startFixture(t)
	const key, format = "/other/example.com/widgets/a", `{"apiVersion":"example.com/v1","kind":"Widget",` +
		`"metadata":{"future":true,"generation":%d,"name":"a","uid":"1"},"spec":{"size":%d},"status":{"size":%d}}` + "\n"
	revision := f.putValue(key, fmt.Sprintf(format, 1, 1<<62+1, 1))
	f.putValue(key, fmt.Sprintf(format, 2, 2, 2))
	plan := f.makePlan(client.SelectKey(key), kube.Request{Revision: revision})
	require.Equal(t, []string{"customresourcedefinition/widgets.example.com does not exist; undelete it first"}, plan.Steps[0].Details)

	f.putValue("/other/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com", "{}")
	require.NoError(t, f.applyPlan(f.makePlan(client.SelectKey(key), kube.Request{Revision: revision})))
	require.Equal(t, fmt.Sprintf(format, 3, 1<<62+1, 2), f.getValue(key))
}

func TestApplyRefusesChangesSincePlan(t *testing.T) {
	const serviceKey = "/registry/services/specs/shop/web"
	newService := func(name string) *corev1.Service {
		return &corev1.Service{ObjectMeta: kubetest.NewMetadata(name), Spec: corev1.ServiceSpec{Ports: []corev1.ServicePort{{NodePort: 30000}}}}
	}
	for name, change := range map[string]func(*fixture){
		"updated object":    func(f *fixture) { f.putObject(deploymentKey, newDeployment("web:3", 3)) },
		"deleted object":    func(f *fixture) { f.deletePrefix(deploymentKey) },
		"recreated object":  func(f *fixture) { f.putObject(serviceKey, newService("web")) },
		"deleted namespace": func(f *fixture) { f.deletePrefix(namespaceKey) },
		"reused node port":  func(f *fixture) { f.putObject("/registry/services/specs/shop/other", newService("other")) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putObject(serviceKey, newService("web"))
			revision := f.putObject(deploymentKey, newDeployment("web:1", 1))
			f.putObject(deploymentKey, newDeployment("web:2", 2))
			f.deletePrefix(serviceKey)
			plan := f.makePlan(client.SelectPrefix("/registry/"), kube.Request{Revision: revision})
			require.Equal(t, []string{"create service/web", "update deployment/web"}, listDecisions(plan))

			change(f)
			expectedRevision := f.putValue("marker", "") + 1
			require.ErrorIs(t, f.applyPlan(plan), client.ErrConflict)
			require.Equal(t, expectedRevision, f.putValue("marker", ""))
		})
	}
}

func TestNamespacePlanOrdersAndSkipsObjects(t *testing.T) {
	f := startFixture(t)
	newOwnedMetadata := func(name string) metav1.ObjectMeta {
		metadata := kubetest.NewMetadata(name)
		metadata.OwnerReferences = []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: "Deployment", Name: "web", UID: "uid-web", Controller: new(true)}}
		return metadata
	}
	lease, err := f.client.Grant(clustertest.NewContext(t), 3600)
	require.NoError(t, err)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putObject("/registry/pods/shop/web-1", &corev1.Pod{ObjectMeta: newOwnedMetadata("web-1")})
	f.putObject("/registry/secrets/shop/owned", &corev1.Secret{ObjectMeta: newOwnedMetadata("owned")})
	f.putObject("/registry/secrets/shop/db", &corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")})
	f.putObject("/registry/events/shop/scaled", &corev1.Event{ObjectMeta: kubetest.NewMetadata("scaled")})
	f.putValue("/registry/configmaps/shop/leased", kubetest.Encode(&corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("leased")}), clientv3.WithLease(lease.ID))
	for name, selector := range map[string]map[string]string{"selecting": {"app": "web"}, "manual": nil} {
		f.putObject("/registry/services/specs/shop/"+name, &corev1.Service{ObjectMeta: kubetest.NewMetadata(name), Spec: corev1.ServiceSpec{Selector: selector}})
		f.putObject("/registry/services/endpoints/shop/"+name, &corev1.Endpoints{ObjectMeta: kubetest.NewMetadata(name)}) //nolint:staticcheck // Clusters still store Endpoints.
	}
	f.putValue("/registry/secrets/shop-2/other", "another namespace")
	terminating := newNamespace()
	terminating.DeletionTimestamp = new(metav1.Now())
	markRevision := f.putObject(namespaceKey, terminating)
	f.putObject(deploymentKey, newDeployment("written during the deletion", 2))
	f.deletePrefix("/registry/")

	plan := f.makePlan(client.SelectKey(namespaceKey), undelete)
	require.Equal(t, []string{
		"create namespace/shop", "create secret/db", "create secret/owned", "create service/manual", "create service/selecting", "create deployment/web",
		"create endpoints/manual", "skip endpoints/selecting", "skip event/scaled", "skip pod/web-1", "skip configmap/leased",
	}, listDecisions(plan))
	require.Equal(t, markRevision-1, plan.SourceRevision)
	require.NoError(t, f.applyPlan(plan))
	require.Equal(t, kubetest.Encode(newNamespace()), f.getValue(namespaceKey))
	expectedDeployment := newDeployment("web:1", 1)
	expectedDeployment.Generation, expectedDeployment.UID = 3, readObject[*appsv1.Deployment](f, deploymentKey).UID
	require.Regexp(t, "^uid-web-", expectedDeployment.UID)
	require.Equal(t, kubetest.Encode(expectedDeployment), f.getValue(deploymentKey))
	expectedSecret := &corev1.Secret{ObjectMeta: newOwnedMetadata("owned")}
	expectedSecret.OwnerReferences[0].UID = expectedDeployment.UID
	expectedSecret.UID = readObject[*corev1.Secret](f, "/registry/secrets/shop/owned").UID
	require.Regexp(t, "^uid-owned-", expectedSecret.UID)
	require.Equal(t, kubetest.Encode(expectedSecret), f.getValue("/registry/secrets/shop/owned"))

	f.deletePrefix("/registry/secrets/shop/db")
	findings, err := plan.Verify(clustertest.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, []apply.Finding{{Step: plan.Steps[1], IsDeleted: true}}, findings)
}

func TestPruneDeletesOnlyWhatNeedsNoFinalization(t *testing.T) {
	f := startFixture(t)
	revision := f.putObject("/registry/ranges/servicenodeports", &corev1.RangeAllocation{Range: "1"})
	f.putObject("/registry/ranges/servicenodeports", &corev1.RangeAllocation{Range: "2"})
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data")}
	claim.Finalizers = []string{"kubernetes.io/pvc-protection"}
	f.putObject("/registry/persistentvolumeclaims/shop/data", claim)

	for prune, expected := range map[bool][]string{
		false: {"skip deployment/web", "skip ranges/servicenodeports", "skip persistentvolumeclaim/data"},
		true:  {"delete deployment/web", "skip ranges/servicenodeports", "conflict persistentvolumeclaim/data"},
	} {
		require.Equal(t, expected, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), kube.Request{Revision: revision, Prune: prune})))
	}
}

// The garbage collector would delete the claim together with the owner that has adopted it.
func TestPruneKeepsOwnerOfOlderObject(t *testing.T) {
	f := startFixture(t)
	const claimKey = "/registry/persistentvolumeclaims/shop/data"
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data")}
	request := kube.Request{Revision: f.putObject(claimKey, claim), Prune: true}
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	claim.OwnerReferences = []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: "Deployment", Name: "web", UID: "uid-web"}}
	f.putObject(claimKey, claim)
	require.Equal(t, []string{"unchanged persistentvolumeclaim/data", "conflict deployment/web"},
		listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))

	claim.OwnerReferences = nil
	f.putObject(claimKey, claim)
	require.Equal(t, []string{"unchanged persistentvolumeclaim/data", "delete deployment/web"},
		listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))
}

// A volume whose claim is absent is released, and its reclaim policy then applies.
func TestVolumeWithDeletePolicyIsRestoredOnlyAfterItsClaim(t *testing.T) {
	f := startFixture(t)
	const volumeKey, claimKey = "/registry/persistentvolumes/disk", "/registry/persistentvolumeclaims/shop/data"
	claimRef := &corev1.ObjectReference{Namespace: "shop", Name: "data", UID: "uid-data"}
	putVolume := func(policy corev1.PersistentVolumeReclaimPolicy) (revision int64) {
		return f.putObject(volumeKey, &corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{
			PersistentVolumeReclaimPolicy: policy, ClaimRef: claimRef,
		}})
	}
	getAction := func(revision int64) kube.Action {
		return f.makePlan(client.SelectKey(volumeKey), kube.Request{Revision: revision}).Steps[0].Action
	}
	deleteRevision, retainRevision := putVolume(corev1.PersistentVolumeReclaimDelete), putVolume(corev1.PersistentVolumeReclaimRetain)
	// An operator makes a retained volume available again by removing its claimRef.
	f.putObject(volumeKey, &corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{PersistentVolumeReclaimPolicy: corev1.PersistentVolumeReclaimRetain}})
	require.Equal(t, kube.ActionConflict, getAction(deleteRevision))

	f.deletePrefix(volumeKey)
	require.Equal(t, kube.ActionCreate, getAction(retainRevision))
	require.Equal(t, kube.ActionConflict, getAction(deleteRevision))

	f.putObject(claimKey, &corev1.PersistentVolumeClaim{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "data", UID: "uid-other"}})
	require.Equal(t, kube.ActionConflict, getAction(deleteRevision))
	f.putObject(claimKey, &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data")})
	require.Equal(t, kube.ActionCreate, getAction(deleteRevision))

	releasedRevision := f.putObject(volumeKey, &corev1.PersistentVolume{
		Spec:   corev1.PersistentVolumeSpec{PersistentVolumeReclaimPolicy: corev1.PersistentVolumeReclaimDelete, ClaimRef: claimRef},
		Status: corev1.PersistentVolumeStatus{Phase: corev1.VolumeReleased},
	})
	f.deletePrefix(volumeKey)
	require.Equal(t, kube.ActionConflict, getAction(releasedRevision))
}

func TestUpdateDoesNotScaleAwayClaims(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/statefulsets/shop/db"
	putStatefulSet := func(startOrdinal, replicaCount int32, policy appsv1.PersistentVolumeClaimRetentionPolicyType) (revision int64) {
		return f.putObject(key, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db"), Spec: appsv1.StatefulSetSpec{
			Replicas: &replicaCount, Ordinals: &appsv1.StatefulSetOrdinals{Start: startOrdinal},
			PersistentVolumeClaimRetentionPolicy: &appsv1.StatefulSetPersistentVolumeClaimRetentionPolicy{WhenScaled: policy},
		}})
	}
	expectedActions := map[int64]kube.Action{
		putStatefulSet(0, 1, "Delete"): kube.ActionConflict, putStatefulSet(1, 2, "Delete"): kube.ActionConflict,
		putStatefulSet(0, 1, "Retain"): kube.ActionUpdate, putStatefulSet(0, 2, "Delete"): kube.ActionUpdate,
	}
	putStatefulSet(0, 2, "Retain")
	for revision, expected := range expectedActions {
		require.Equal(t, expected, f.makePlan(client.SelectKey(key), kube.Request{Revision: revision}).Steps[0].Action, revision)
	}
}

func TestUndeleteDoesNotScaleAwayClaimsOfOrphanedPods(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/statefulsets/shop/db"
	f.putObject(key, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db"), Spec: appsv1.StatefulSetSpec{
		PersistentVolumeClaimRetentionPolicy: &appsv1.StatefulSetPersistentVolumeClaimRetentionPolicy{WhenScaled: "Delete"},
	}})
	f.deletePrefix(key)
	getActionWithPod := func(name string) kube.Action {
		f.putObject("/registry/pods/shop/"+name, &corev1.Pod{ObjectMeta: kubetest.NewMetadata(name)})
		return f.makePlan(client.SelectKey(key), undelete).Steps[0].Action
	}
	require.Equal(t, kube.ActionCreate, getActionWithPod("db-0"))
	require.Equal(t, kube.ActionCreate, getActionWithPod("db-2-1"), "a Pod of the StatefulSet db-2")
	require.Equal(t, kube.ActionConflict, getActionWithPod("db-1"))
}

func TestCustomResourceNeedsItsStoredVersion(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/example.com/widgets/web"
	f.putValue(key, widgetJSON)
	f.deletePrefix(key)
	planStep := func(versions, storedVersions string) *plan.Step {
		f.putValue("/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com",
			`{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"widgets.example.com"},`+
				`"spec":{"versions":[`+versions+`]},"status":{"storedVersions":[`+storedVersions+`]}}`)
		return f.makePlan(client.SelectKey(key), undelete).Steps[0]
	}
	require.Equal(t, kube.ActionConflict, planStep(`{"name":"v2"}`, `"v2"`).Action)
	require.Empty(t, planStep(`{"name":"v1"},{"name":"v2"}`, `"v1","v2"`).Details)
	migrated := planStep(`{"name":"v1"},{"name":"v2"}`, `"v2"`)
	require.Equal(t, kube.ActionCreate, migrated.Action)
	require.Contains(t, strings.Join(migrated.Details, ""), "status.storedVersions")
}

func TestInterruptedRestoreResumes(t *testing.T) {
	f := startFixture(t)
	const objectCount = 10
	// Each restored value gets a new generation, so it is sent in the request, and three of them fill a batch.
	putDeployments := func(letter string) (revision int64) {
		for index := range objectCount {
			revision = f.putObject(fmt.Sprint(deploymentKey, index), newDeployment(strings.Repeat(letter, 300<<10), 1))
		}
		return revision
	}
	request, keys := kube.Request{Revision: putDeployments("a")}, client.SelectKey(namespaceKey)
	putDeployments("b")

	ctx, interrupt := context.WithCancel(clustertest.NewContext(t))
	var writtenCount int
	err := f.makePlan(keys, request).ApplyInBatches(ctx, func(progress apply.Progress) {
		writtenCount = progress.WrittenCount
		interrupt()
	})
	require.ErrorIs(t, err, context.Canceled)
	remainder := f.makePlan(keys, request)
	require.Len(t, remainder.ListSteps(kube.Action.IsWrite), objectCount-writtenCount)
	require.NoError(t, f.applyPlan(remainder))
	require.Empty(t, f.makePlan(keys, request).ListSteps(kube.Action.IsWrite))
}

func TestTerminatingVersionBeforeWindowIsRefused(t *testing.T) {
	f := startFixture(t)
	terminating := newDeployment("web:1", 1)
	f.putObject(deploymentKey, terminating)
	terminating.DeletionTimestamp = new(metav1.Now())
	f.purgeHistory(f.putObject(deploymentKey, terminating))
	f.deletePrefix(deploymentKey)
	require.Equal(t, []string{"conflict deployment/web"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)))
}

func TestUndeleteOfSetOmitsDeletionAtStartOfWindow(t *testing.T) {
	f := startFixture(t)
	deleteSecret := func(name string) (revision int64) {
		revision = f.putObject("/registry/secrets/shop/"+name, &corev1.Secret{ObjectMeta: kubetest.NewMetadata(name)}) + 1
		f.deletePrefix("/registry/secrets/shop/" + name)
		return revision
	}
	f.purgeHistory(deleteSecret("expired"))
	deleteSecret("retained")
	require.Equal(t, []string{"create secret/retained"}, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), undelete)))
}

func TestPlanIsAppliedAfterItsSourcesLeaveWindow(t *testing.T) {
	f := startFixture(t)
	// The values exceed the size of one request.
	const objectCount = 4
	value := kubetest.Encode(newDeployment(strings.Repeat("a", 600<<10), 1))
	for index := range objectCount {
		f.putValue(fmt.Sprint(deploymentKey, index), value)
	}
	f.deletePrefix(deploymentKey)
	plan := f.makePlan(client.SelectPrefix("/registry/"), undelete)
	f.purgeHistory(0)
	require.NoError(t, f.applyPlan(plan))
	for index := range objectCount {
		require.Equal(t, value, f.getValue(fmt.Sprint(deploymentKey, index)))
	}
}

func TestPlanRefusesClaimWhoseVolumeWasRebound(t *testing.T) {
	f := startFixture(t)
	const claimKey = "/registry/persistentvolumeclaims/shop/data"
	f.putObject(claimKey, &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data"), Spec: corev1.PersistentVolumeClaimSpec{VolumeName: "disk"}})
	f.deletePrefix(claimKey)
	user := &corev1.ObjectReference{Namespace: "shop", Name: "other", UID: "uid-other"}
	f.putObject("/registry/persistentvolumes/disk", &corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{ClaimRef: user}})
	requireDecision(t, f.makePlan(client.SelectKey(claimKey), undelete), kube.ActionConflict, "persistentvolume/disk now belongs to the claim shop/other")
}

func TestResolvePrefersExactName(t *testing.T) {
	f := startFixture(t)
	f.putValue("/registry/poddisruptionbudgets/shop/Web", "")
	for name, expectedName := range map[string]string{"Web": "Web", "WEB": "web"} {
		_, ref, err := f.store.Resolve(clustertest.NewContext(t), scan.Name{Type: "pdb", Object: name, Namespace: "shop"})
		require.NoError(t, err)
		require.Equal(t, expectedName, ref.Name)
	}
	// A group that starts with "v" is no API version.
	_, err := f.store.FindResource(clustertest.NewContext(t), "nodes.vitess")
	require.ErrorIs(t, err, scan.ErrUnknownType)
}

func TestUpdateThatValidationWouldRefuseIsConflict(t *testing.T) {
	f := startFixture(t)
	const definition = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"widgets.example.com"},` +
		`"spec":{"versions":[{"name":%[1]q}]},"status":{"storedVersions":[%[1]q]}}`
	newCapacity := func(size string) corev1.ResourceList {
		return corev1.ResourceList{corev1.ResourceStorage: resource.MustParse(size)}
	}
	newClaim := func(size string) string {
		claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("expanded")}
		claim.Spec.Resources.Requests = newCapacity(size)
		return kubetest.Encode(claim)
	}
	newVolume := func(policy corev1.PersistentVolumeReclaimPolicy, phase corev1.PersistentVolumePhase) string {
		return kubetest.Encode(&corev1.PersistentVolume{
			Spec: corev1.PersistentVolumeSpec{PersistentVolumeReclaimPolicy: policy}, Status: corev1.PersistentVolumeStatus{Phase: phase},
		})
	}
	for key, versions := range map[string][2]string{
		"/registry/pods/shop/web": {
			kubetest.Encode(&corev1.Pod{ObjectMeta: kubetest.NewMetadata("web")}),
			kubetest.Encode(&corev1.Pod{ObjectMeta: kubetest.NewMetadata("web"), Spec: corev1.PodSpec{NodeName: "node1"}}),
		},
		"/registry/persistentvolumes/data": {
			kubetest.Encode(&corev1.PersistentVolume{}),
			kubetest.Encode(&corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{ClaimRef: &corev1.ObjectReference{Name: "data"}}}),
		},
		"/registry/persistentvolumes/rebound": {
			kubetest.Encode(&corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{ClaimRef: &corev1.ObjectReference{Name: "data", UID: "1"}}}),
			kubetest.Encode(&corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{ClaimRef: &corev1.ObjectReference{Name: "data", UID: "2"}}}),
		},
		"/registry/persistentvolumes/expanded": {
			kubetest.Encode(&corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{Capacity: newCapacity("900Mi")}}),
			kubetest.Encode(&corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{Capacity: newCapacity("1Gi")}}),
		},
		"/registry/persistentvolumeclaims/shop/expanded": {newClaim("1Gi"), newClaim("2Gi")},
		"/registry/persistentvolumes/released": {
			newVolume(corev1.PersistentVolumeReclaimDelete, corev1.VolumeBound), newVolume(corev1.PersistentVolumeReclaimRetain, corev1.VolumeReleased),
		},
		"/registry/minions/repaired": {
			kubetest.Encode(&corev1.Node{Spec: corev1.NodeSpec{Taints: []corev1.Taint{{Effect: corev1.TaintEffectNoExecute}}}}), kubetest.Encode(&corev1.Node{}),
		},
		"/registry/configmaps/shop/immutable": {
			kubetest.Encode(&corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("immutable")}),
			kubetest.Encode(&corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("immutable"), Immutable: new(true)}),
		},
		"/registry/pods/shop/debugged": {
			kubetest.Encode(&corev1.Pod{ObjectMeta: kubetest.NewMetadata("debugged")}),
			kubetest.Encode(&corev1.Pod{ObjectMeta: kubetest.NewMetadata("debugged"), Spec: corev1.PodSpec{EphemeralContainers: []corev1.EphemeralContainer{{}}}}),
		},
		"/registry/servicecidrs/extended": {
			kubetest.Encode(&networkingv1.ServiceCIDR{Spec: networkingv1.ServiceCIDRSpec{CIDRs: []string{"10.96.0.0/24"}}}),
			kubetest.Encode(&networkingv1.ServiceCIDR{Spec: networkingv1.ServiceCIDRSpec{CIDRs: []string{"10.96.0.0/24", "fd00::/112"}}}),
		},
		"/registry/minions/node1": {kubetest.Encode(&corev1.Node{}), kubetest.Encode(&corev1.Node{Spec: corev1.NodeSpec{PodCIDR: "10.1.0.0/24"}})},
		"/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com": {fmt.Sprintf(definition, "v1"), fmt.Sprintf(definition, "v2")},
	} {
		revision := f.putValue(key, versions[0])
		f.putValue(key, versions[1])
		require.Equal(t, kube.ActionConflict, f.makePlan(client.SelectKey(key), kube.Request{Revision: revision}).Steps[0].Action, key)
	}
}

func TestRestoreInBatchesFinishesDuringStatusUpdates(t *testing.T) {
	restoredCount, err := restoreDuringStatusUpdates(t, 32, (*apply.Plan).ApplyInBatches)
	require.NoError(t, err)
	require.Equal(t, 32, restoredCount)
}

func TestAtomicRestoreDuringStatusUpdatesWritesAllOrNothing(t *testing.T) {
	restoredCount, err := restoreDuringStatusUpdates(t, 32, (*apply.Plan).Apply)
	if err == nil {
		require.Equal(t, 32, restoredCount)
		return
	}
	t.Log(err)
	require.ErrorIs(t, err, apply.ErrNeedsBatches)
	require.Zero(t, restoredCount)
}

// restoreDuringStatusUpdates imitates a controller in a rollout, which updates one object after another.
func restoreDuringStatusUpdates(
	t *testing.T, objectCount int, applyPlan func(*apply.Plan, context.Context, func(apply.Progress)) error,
) (restoredCount int, err error) {
	f := startFixture(t)
	var revision int64
	for generation, image := range []string{"web:1", "web:2"} {
		revision = f.putValue("marker", "")
		for index := range objectCount {
			f.putObject(fmt.Sprint(deploymentKey, index), newDeployment(image, int64(generation+1)))
		}
	}
	ctx, stopController := context.WithCancel(t.Context())
	var controller sync.WaitGroup
	controller.Go(func() {
		for updateCount := 0; ctx.Err() == nil; updateCount++ {
			key, updated := fmt.Sprint(deploymentKey, updateCount%objectCount), newDeployment("web:2", 2)
			updated.Status.Replicas = int32(updateCount)
			if response, err := f.client.Get(ctx, key); err == nil && strings.Contains(string(response.Kvs[0].Value), "web:2") {
				isUnchanged := clientv3.Compare(clientv3.ModRevision(key), "=", response.Kvs[0].ModRevision)
				_, _ = f.client.Txn(ctx).If(isUnchanged).Then(clientv3.OpPut(key, kubetest.Encode(updated))).Commit()
			}
		}
	})
	plan := f.makePlan(client.SelectKey(namespaceKey), kube.Request{Revision: revision})
	err = applyPlan(plan, clustertest.NewContext(t), func(apply.Progress) {})
	stopController()
	controller.Wait()
	for index := range objectCount {
		if strings.Contains(f.getValue(fmt.Sprint(deploymentKey, index)), "web:1") {
			restoredCount++
		}
	}
	return restoredCount, err
}

func TestRestoreOfNamespaceContentPrecedesItsTermination(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	terminating := newNamespace()
	terminating.DeletionTimestamp = new(metav1.Now())
	f.putObject(namespaceKey, terminating)
	f.deletePrefix(deploymentKey)
	request := kube.Request{Selection: kube.Selection{Namespace: "shop"}, Revision: f.putValue("marker", "")}
	f.deletePrefix(namespaceKey)
	for _, request.Selection.Namespace = range []string{"shop", ""} {
		require.Equal(t, []string{"create namespace/shop", "create deployment/web"}, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))
	}
	f.putObject(namespaceKey, newNamespace())
	require.Equal(t, []string{"create deployment/web"}, listDecisions(f.makePlan(client.SelectPrefix("/registry/deployments/shop/"), request)))
}

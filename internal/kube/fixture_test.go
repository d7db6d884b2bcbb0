package kube_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	namespaceKey  = "/registry/namespaces/shop"
	deploymentKey = "/registry/deployments/shop/web"
)

func decodeObject(t testing.TB, key, value string) *kube.Object {
	object, err := kube.Decode(key, []byte(value))
	require.NoError(t, err)
	return object
}

func newNamespace() *corev1.Namespace {
	return &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop", UID: "uid-shop"}}
}

func newDeployment(image string, generation int64) *appsv1.Deployment {
	deployment := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web")}
	deployment.Generation, deployment.Status.ObservedGeneration = generation, generation
	deployment.Spec.Template.Spec.Containers = []corev1.Container{{Name: "web", Image: image}}
	return deployment
}

// fixture is a running store that holds the Namespace "shop".
type fixture struct {
	t            *testing.T
	client       *client.Client
	store        *scan.Store
	encodeObject func(object runtime.Object, extraFields ...byte) string
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	connection := client.Wrap(clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{})))
	f := &fixture{t: t, client: connection, store: scan.NewStore(connection, kube.DefaultPrefix), encodeObject: kubetest.Encode}
	f.putObject(namespaceKey, newNamespace())
	return f
}

func (f *fixture) putValue(key, value string, options ...clientv3.OpOption) (revision int64) {
	response, err := f.client.Put(clustertest.NewContext(f.t), key, value, options...)
	require.NoError(f.t, err)
	return response.Header.Revision
}

func (f *fixture) putObject(key string, object runtime.Object) (revision int64) {
	return f.putValue(key, f.encodeObject(object))
}

func (f *fixture) deletePrefix(prefix string) {
	_, err := f.client.Delete(clustertest.NewContext(f.t), prefix, clientv3.WithPrefix())
	require.NoError(f.t, err)
}

func (f *fixture) purgeHistory(revision int64) {
	_, err := f.client.Purge(clustertest.NewContext(f.t), revision)
	require.NoError(f.t, err)
}

func (f *fixture) getValue(key string) string {
	response, err := f.client.Get(clustertest.NewContext(f.t), key)
	require.NoError(f.t, err)
	require.Len(f.t, response.Kvs, 1, key)
	return string(response.Kvs[0].Value)
}

func (f *fixture) makePlan(keys client.Keys, request kube.Request) *apply.Plan {
	request.Selection.Keys = keys
	plan, err := apply.PlanRestore(clustertest.NewContext(f.t), f.store, request, time.Now)
	require.NoError(f.t, err)
	return plan
}

func (f *fixture) applyPlan(plan *apply.Plan) error {
	return plan.Apply(clustertest.NewContext(f.t), func(apply.Progress) {})
}

// restoreKey requires that the plan for key writes it.
func (f *fixture) restoreKey(key string, request kube.Request) {
	f.t.Helper()
	plan := f.makePlan(client.SelectKey(key), request)
	require.True(f.t, plan.Steps[0].Action.IsWrite(), plan.Steps[0].Details)
	require.NoError(f.t, f.applyPlan(plan))
}

// planUndelete writes and deletes an object, and plans to undelete it.
func (f *fixture) planUndelete(key string, object runtime.Object) *apply.Plan {
	f.putObject(key, object)
	f.deletePrefix(key)
	return f.makePlan(client.SelectKey(key), undelete)
}

func readObject[T runtime.Object](f *fixture, key string) T {
	object, err := runtime.Decode(scheme.Codecs.UniversalDeserializer(), []byte(f.getValue(key)))
	require.NoError(f.t, err)
	return object.(T)
}

// requireDecision checks the first step of plan.
func requireDecision(t *testing.T, plan *apply.Plan, expectedAction kube.Action, expectedDetail string) {
	t.Helper()
	step := plan.Steps[0]
	require.Equal(t, expectedAction, step.Action, "%s: %s", step.Key, step.Details)
	require.Contains(t, strings.Join(step.Details, "; "), expectedDetail)
}

func listDecisions(plan *apply.Plan) (decisions []string) {
	for _, step := range plan.Steps {
		decisions = append(decisions, fmt.Sprint(step.Action, " ", step.Ref))
	}
	return decisions
}

// requireChoice checks that planned has a choice of expectedKind for key, and returns it.
func requireChoice(t *testing.T, planned *apply.Plan, key string, expectedKind plan.ChoiceKind) *plan.Choice {
	t.Helper()
	step := plan.IndexSteps(planned.Steps)[key]
	require.NotNil(t, step, listDecisions(planned))
	require.Equal(t, kube.ActionChoice, step.Action, step.Details)
	require.Equal(t, expectedKind, step.Choice.Kind)
	require.ErrorIs(t, planned.Apply(t.Context(), func(apply.Progress) {}), apply.ErrOpenChoice)
	return step.Choice
}

// requireOwner checks that the only owner reference of key has the UID of the live object of ownerKey.
func (f *fixture) requireOwner(key, ownerKey string) {
	f.t.Helper()
	references := decodeObject(f.t, key, f.getValue(key)).Metadata.GetOwnerReferences()
	require.Len(f.t, references, 1)
	require.Equal(f.t, decodeObject(f.t, ownerKey, f.getValue(ownerKey)).Metadata.GetUID(), references[0].UID)
}

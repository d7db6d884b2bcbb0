package kube_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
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
	t      *testing.T
	client *client.Client
	store  *kube.Store
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	connection := client.Wrap(clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{})))
	f := &fixture{t: t, client: connection, store: kube.NewStore(connection, kube.DefaultPrefix)}
	f.putObject(namespaceKey, newNamespace())
	return f
}

func (f *fixture) putValue(key, value string, options ...clientv3.OpOption) (revision int64) {
	response, err := f.client.Put(clustertest.NewContext(f.t), key, value, options...)
	require.NoError(f.t, err)
	return response.Header.Revision
}

func (f *fixture) putObject(key string, object runtime.Object) (revision int64) {
	return f.putValue(key, kubetest.Encode(object))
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

func (f *fixture) makePlan(keys client.Keys, request kube.Request) *kube.Plan {
	request.Selection.Keys = keys
	plan, err := f.store.PlanRestore(clustertest.NewContext(f.t), request)
	require.NoError(f.t, err)
	return plan
}

func (f *fixture) applyPlan(plan *kube.Plan) error {
	return plan.Apply(clustertest.NewContext(f.t), func(kube.Progress) {})
}

func listDecisions(plan *kube.Plan) (decisions []string) {
	for _, step := range plan.Steps {
		decisions = append(decisions, fmt.Sprint(step.Action, " ", step.Ref))
	}
	return decisions
}

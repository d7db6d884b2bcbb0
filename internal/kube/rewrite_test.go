package kube_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

// runWithEachEncoding runs test for both values of the API server's --storage-media-type.
func runWithEachEncoding(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	t.Run("protobuf", func(t *testing.T) { test(t, startFixture(t)) })
	t.Run("JSON", func(t *testing.T) {
		f := startFixture(t)
		f.encodeObject = func(object runtime.Object, _ ...byte) string {
			kinds, _, err := scheme.Scheme.ObjectKinds(object)
			require.NoError(t, err)
			object.GetObjectKind().SetGroupVersionKind(kinds[0])
			encoded, err := json.Marshal(object)
			require.NoError(t, err)
			return string(encoded)
		}
		test(t, f)
	})
}

func TestDaemonSetCountersNeverDecrease(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		const key = "/registry/daemonsets/shop/agent"
		putDaemonSet := func(generation, templateGeneration int64, image string) kube.Request {
			daemonSet := &appsv1.DaemonSet{ObjectMeta: kubetest.NewMetadata("agent"), Spec: appsv1.DaemonSetSpec{MinReadySeconds: int32(generation)}}
			daemonSet.Generation, daemonSet.Spec.Template.Spec.Containers = generation, []corev1.Container{{Image: image}}
			daemonSet.Annotations = map[string]string{appsv1.DeprecatedTemplateGeneration: fmt.Sprint(templateGeneration)}
			return kube.Request{Revision: f.putObject(key, daemonSet)}
		}
		requireCounters := func(request kube.Request, expected string) {
			f.restoreKey(key, request)
			restored := readObject[*appsv1.DaemonSet](f, key)
			require.Equal(t, expected, fmt.Sprint(restored.Generation, " ", restored.Annotations[appsv1.DeprecatedTemplateGeneration]))
			requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionUnchanged, "")
		}
		first, second := putDaemonSet(1, 1, "good"), putDaemonSet(2, 2, "bad")
		putDaemonSet(3, 2, "bad")
		requireCounters(second, "4 2")
		requireCounters(first, "5 3")
		f.deletePrefix(key)
		requireCounters(second, "6 4")
	})
}

func TestLiveFieldsKeepTheirManagers(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		newEntry := func(manager, fields string) metav1.ManagedFieldsEntry {
			return metav1.ManagedFieldsEntry{Manager: manager, Operation: metav1.ManagedFieldsOperationApply, FieldsV1: metav1.NewFieldsV1("{" + fields + "}")}
		}
		const finalizer, owner = `"f:metadata":{"f:finalizers":{"v:\"cleanup\"":{}}}`, `"f:metadata":{"f:ownerReferences":{".":{},"k:{\"uid\":\"1\"}":{}}}`
		const replicas, paused, status = `"f:spec":{"f:replicas":{}}`, `"f:spec":{"f:paused":{}}`, `"f:status":{"f:replicas":{}}`
		source, live := newDeployment("web:1", 1), newDeployment("web:2", 2)
		source.ManagedFields = []metav1.ManagedFieldsEntry{newEntry("deployer", replicas), newEntry("former", finalizer+","+status)}
		live.ManagedFields = []metav1.ManagedFieldsEntry{
			newEntry("deployer", finalizer+","+paused), newEntry("scaler", replicas), newEntry("controller", owner+","+status),
		}
		request := kube.Request{Revision: f.putObject(deploymentKey, source)}
		f.putObject(deploymentKey, live)
		f.restoreKey(deploymentKey, request)
		require.Equal(t, []metav1.ManagedFieldsEntry{newEntry("deployer", finalizer+","+replicas), newEntry("controller", owner+","+status)},
			readObject[*appsv1.Deployment](f, deploymentKey).ManagedFields)
	})
}

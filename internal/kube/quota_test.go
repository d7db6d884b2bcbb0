package kube_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const quotaKey, configMapPrefix = "/registry/resourcequotas/shop/limits", "/registry/configmaps/shop/"

func newResourceList(name corev1.ResourceName, quantity string) corev1.ResourceList {
	return corev1.ResourceList{name: resource.MustParse(quantity)}
}

func (f *fixture) putQuota(name corev1.ResourceName, limit string, scopes ...corev1.ResourceQuotaScope) {
	f.putObject(quotaKey, &corev1.ResourceQuota{
		ObjectMeta: kubetest.NewMetadata("limits"), Spec: corev1.ResourceQuotaSpec{Hard: newResourceList(name, limit), Scopes: scopes},
		Status: corev1.ResourceQuotaStatus{Used: newResourceList(name, "0")},
	})
}

func (f *fixture) putNamedConfigMap(name string) (revision int64) {
	return f.putObject(configMapPrefix+name, &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata(name)})
}

func TestUndeleteRefusesObjectAboveQuota(t *testing.T) {
	metadata := kubetest.NewMetadata("web")
	pod := &corev1.Pod{ObjectMeta: metadata, Spec: corev1.PodSpec{Containers: []corev1.Container{{Resources: corev1.ResourceRequirements{
		Requests: newResourceList("cpu", "500m"), Limits: newResourceList("memory", "1Gi"),
	}}}}}
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: metadata, Spec: corev1.PersistentVolumeClaimSpec{
		StorageClassName: new("fast"), Resources: corev1.VolumeResourceRequirements{Requests: newResourceList("storage", "2Gi")},
	}}
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			path                    string
			object                  runtime.Object
			name                    corev1.ResourceName
			lowLimit, expectedUsage string
		}{
			{"configmaps", &corev1.ConfigMap{ObjectMeta: metadata}, "configmaps", "0", "1"},
			{"deployments", newDeployment("web:1", 1), "count/deployments.apps", "0", "1"},
			{"pods", pod, "requests.cpu", "499m", "500m"},
			{"pods", pod, "limits.memory", "1Mi", "1Gi"},
			{"persistentvolumeclaims", claim, "fast.storageclass.storage.k8s.io/requests.storage", "1Gi", "2Gi"},
			{"services/specs", &corev1.Service{ObjectMeta: metadata, Spec: corev1.ServiceSpec{Type: "LoadBalancer"}}, "services.loadbalancers", "0", "1"},
		} {
			key := "/registry/" + test.path + "/shop/web"
			f.putQuota(test.name, test.lowLimit)
			requireDecision(t, f.planUndelete(key, test.object), kube.ActionConflict, "would raise "+string(test.name)+" to "+test.expectedUsage)
			f.putQuota(test.name, test.lowLimit, corev1.ResourceQuotaScopeTerminating)
			requireDecision(t, f.makePlan(client.SelectKey(key), undelete), kube.ActionCreate, "")
			f.putQuota(test.name, test.expectedUsage)
			f.restoreKey(key, undelete)
			require.Equal(t, test.expectedUsage, new(readObject[*corev1.ResourceQuota](f, quotaKey).Status.Used[test.name]).String())
		}
	})
}

func TestQuotaIsCheckedAgainBeforeWrite(t *testing.T) {
	f := startFixture(t)
	f.putQuota("configmaps", "1")
	plan := f.planUndelete(configMapPrefix+"first", &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("first")})
	f.putNamedConfigMap("second")
	require.ErrorContains(t, f.applyPlan(plan), "would raise configmaps to 2")
}

func TestQuotaAdmitsRestoreWithoutNetIncreaseAndUndeleteOfItsNamespace(t *testing.T) {
	f := startFixture(t)
	f.putQuota("configmaps", "0")
	request := kube.Request{Revision: f.putNamedConfigMap("first"), Prune: true}
	f.deletePrefix(configMapPrefix)
	f.putNamedConfigMap("second")
	plan := f.makePlan(client.SelectPrefix(configMapPrefix), request)
	require.Equal(t, []string{"create configmap/first", "delete configmap/second"}, listDecisions(plan))
	require.NoError(t, f.applyPlan(plan))

	f.deletePrefix("/registry/")
	plan = f.makePlan(client.SelectKey(namespaceKey), undelete)
	require.Equal(t, []string{"create namespace/shop", "create resourcequota/limits", "create configmap/first"}, listDecisions(plan))
	require.NoError(t, f.applyPlan(plan))
}

func TestQuotaDoesNotRereadEarlierBatches(t *testing.T) {
	// A recreated Secret has a new UID, so its value is part of the request, and one of valueBytes fills a batch.
	const secretPrefix, secretCount, valueBytes = "/registry/secrets/shop/", 5, 600 << 10
	f := startFixture(t)
	var receivedBytes atomic.Int64
	countBytes := func(response proto.Message) ([]proto.Message, error) {
		receivedBytes.Add(int64(proto.Size(response)))
		return []proto.Message{response}, nil
	}
	endpoint := clustertest.StartProxy(t, f.client.Endpoints()[0], clustertest.ProxyHooks{FilterResponse: countBytes})
	counted, err := client.New(clientv3.Config{Endpoints: []string{endpoint}})
	require.NoError(t, err)
	defer counted.Close()
	f.store = scan.NewStore(counted, kube.DefaultPrefix)
	countReceivedValues := func() int64 {
		for index := range secretCount {
			metadata := kubetest.NewMetadata(fmt.Sprint("secret-", index))
			data := map[string][]byte{"value": make([]byte, valueBytes)}
			f.putObject(secretPrefix+metadata.Name, &corev1.Secret{ObjectMeta: metadata, Data: data})
		}
		f.deletePrefix(secretPrefix)
		plan := f.makePlan(client.SelectPrefix(secretPrefix), undelete)
		receivedBytes.Store(0)
		require.NoError(t, plan.ApplyInBatches(clustertest.NewContext(t), func(apply.Progress) {}))
		require.EqualValues(t, secretCount, f.countKeys(secretPrefix))
		f.deletePrefix(secretPrefix)
		f.purgeHistory(f.putValue("/other", ""))
		return receivedBytes.Load() / valueBytes
	}
	require.LessOrEqual(t, countReceivedValues(), int64(secretCount), "without a ResourceQuota")
	f.putQuota("secrets", "100")
	require.GreaterOrEqual(t, countReceivedValues(), int64(secretCount*(secretCount-1)/2),
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: under a ResourceQuota, the work of a rewind is quadratic in the number of its batches")
}

func TestRecreatedQuotaCountsDelayedWrite(t *testing.T) {
	f := startFixture(t)
	const name = "count/deployments.apps"
	f.putQuota(name, "0")
	f.putHeldDeployment()
	f.deletePrefix("/registry/")
	require.NoError(t, f.applyPlan(f.makePlan(client.SelectKey(namespaceKey), undelete)))
	require.Equal(t, "1", new(readObject[*corev1.ResourceQuota](f, quotaKey).Status.Used[name]).String())
}

func TestQuotaOmitsPodAfterItsGracePeriod(t *testing.T) {
	for age, expectedAction := range map[time.Duration]kube.Action{time.Hour: kube.ActionCreate, -time.Hour: kube.ActionConflict} {
		t.Run(age.String(), func(t *testing.T) {
			f := startFixture(t)
			f.putQuota("pods", "1")
			terminating := &corev1.Pod{ObjectMeta: kubetest.NewMetadata("terminating")}
			terminating.DeletionTimestamp, terminating.DeletionGracePeriodSeconds = &metav1.Time{Time: time.Now().Add(-age)}, new(int64(30))
			f.putObject("/registry/pods/shop/terminating", terminating)
			requireDecision(t, f.planUndelete("/registry/pods/shop/web", &corev1.Pod{ObjectMeta: kubetest.NewMetadata("web")}), expectedAction, "")
		})
	}
}

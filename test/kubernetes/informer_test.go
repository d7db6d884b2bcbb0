package kubernetes

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	appsclient "k8s.io/client-go/kubernetes/typed/apps/v1"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// The API server ends a watch that falls behind, and the informer resumes above its last resourceVersion. It would
// never receive the other objects of that revision.
func TestInformersReceiveEveryObjectOfLargeUndelete(t *testing.T) {
	const objectCount, informerCount = 3000, 5
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3, TLS: true})
	// Creating and deleting the objects through the API server would take most of the test's time.
	store := clustertest.NewClient(t, cluster)
	var writers errgroup.Group
	writers.SetLimit(64)
	for index := range objectCount {
		writers.Go(func() error {
			deployment := newDeploymentWithoutPods(index)
			key := "/registry/deployments/shop/" + deployment.Name
			_, putErr := store.Put(t.Context(), key, kubetest.Encode(deployment))
			_, deleteErr := store.Delete(t.Context(), key)
			return errors.Join(putErr, deleteErr)
		})
	}
	require.NoError(t, writers.Wait())
	o := &operator{t: t, plane: startControlPlane(t, cluster), namespace: "shop"}
	o.runScript("kubectl create namespace $NS")

	config, err := clientcmd.BuildConfigFromFlags("", filepath.Join(o.plane.directory, "kubeconfig"))
	require.NoError(t, err)
	config.QPS, config.ContentType = -1, runtime.ContentTypeProtobuf
	apps := appsclient.NewForConfigOrDie(config)
	startInformer := func(resource string, object runtime.Object) cache.SharedInformer {
		informer := cache.NewSharedInformer(cache.NewListWatchFromClient(apps.RESTClient(), resource, o.namespace, fields.Everything()), object, 0)
		go informer.RunWithContext(t.Context())
		require.Eventually(t, informer.HasSynced, clustertest.Timeout, pollInterval)
		return informer
	}
	// A ReplicaSet shows that the controller manager's own informer holds its Deployment.
	informers := []cache.SharedInformer{startInformer("replicasets", &appsv1.ReplicaSet{})}
	for range informerCount {
		informers = append(informers, startInformer("deployments", &appsv1.Deployment{}))
	}
	o.runScript("revctl undelete deployments -n $NS --yes --wait 0 >/dev/null")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for index, informer := range informers {
			objects, versions := informer.GetStore().List(), map[string]bool{}
			for _, object := range objects {
				versions[object.(metav1.Object).GetResourceVersion()] = true
			}
			assert.Equal(collect, [2]int{objectCount, objectCount}, [2]int{len(objects), len(versions)},
				"objects and distinct resource versions in informer %d", index)
		}
	}, clustertest.Timeout, pollInterval)
}

func newDeploymentWithoutPods(index int) *appsv1.Deployment {
	name := fmt.Sprint("web-", index)
	labels := map[string]string{"app": name}
	container := corev1.Container{Name: "web", Image: "web:1", Args: []string{strings.Repeat("x", 1000)}}
	return &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata(name), Spec: appsv1.DeploymentSpec{
		Replicas: new(int32(0)), Selector: &metav1.LabelSelector{MatchLabels: labels},
		Template: corev1.PodTemplateSpec{ObjectMeta: metav1.ObjectMeta{Labels: labels}, Spec: corev1.PodSpec{Containers: []corev1.Container{container}}},
	}}
}

package plugin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/rest/fake"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

// newPruneClient returns the client of an in-process API server that reports a hidden dependent for each of hiddenKeys
// that a request deletes, and calls deleteObject for each DELETE.
func newPruneClient(t *testing.T, deleteObject func(metav1.DeleteOptions), hiddenKeys ...string) *rest.RESTClient {
	httpClient := fake.CreateHTTPClient(func(request *http.Request) (*http.Response, error) {
		refusals := map[string]string{}
		var response any = &protocol.DependencyResponse{Refusals: refusals}
		if request.Method == http.MethodDelete {
			var options metav1.DeleteOptions
			require.NoError(t, json.NewDecoder(request.Body).Decode(&options))
			deleteObject(options)
			response = &metav1.Status{Status: metav1.StatusSuccess}
		} else {
			require.Equal(t, protocol.MethodCheckDependencies, path.Base(request.URL.Path))
			var query protocol.DependencyRequest
			require.NoError(t, json.NewDecoder(request.Body).Decode(&query))
			for _, write := range query.Writes {
				if write.Action == kube.ActionDelete && slices.Contains(hiddenKeys, write.Key) {
					refusals[write.Key] = "it has a hidden dependent"
				}
			}
		}
		body, err := protocol.EncodeMessage(response)
		require.NoError(t, err)
		recorder := httptest.NewRecorder()
		recorder.Header().Set("Content-Type", runtime.ContentTypeJSON)
		_, err = recorder.Write(body)
		return recorder.Result(), err
	})
	config := &rest.Config{ContentConfig: rest.ContentConfig{NegotiatedSerializer: scheme.Codecs.WithoutConversion()}}
	api, err := rest.UnversionedRESTClientForConfigAndClient(config, httpClient)
	require.NoError(t, err)
	return api
}

func TestHistoryLimitIsRefusedIfJobHasHiddenDependent(t *testing.T) {
	const cronJobKey, jobKey = "/registry/cronjobs/shop/billing", "/registry/jobs/shop/billing-1"
	job, err := kube.Decode(jobKey, []byte(kubetest.Encode(&batchv1.Job{ObjectMeta: kubetest.NewMetadata("billing-1")})))
	require.NoError(t, err)
	step := &plan.Step{Key: cronJobKey, Ref: kube.ParseKey(kube.DefaultPrefix+"/", cronJobKey), Action: kube.ActionUpdate}
	step.DeletedJobs = []*kube.Entry{kube.NewEntry(&mvccpb.KeyValue{Key: []byte(jobKey), ModRevision: 2}, job, nil)}
	gateway := &Gateway{namespace: "shop", api: newPruneClient(t, nil, jobKey)}
	refusals, err := gateway.findHiddenDependencies(t.Context(), &apply.Plan{Steps: []*plan.Step{step}})
	require.NoError(t, err)
	require.Contains(t, refusals[step], "job/billing-1 would be deleted, and it has a hidden dependent")
}

func TestPruneRefusesAdoptionSinceRecheck(t *testing.T) {
	const ownerKey, claimKey = "/registry/deployments/shop/web", "/registry/persistentvolumeclaims/shop/data"
	const message = "the expected failure did not occur: remove the skip, and the known issue"
	connection := client.Wrap(clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{})))
	ctx, store := clustertest.NewContext(t), scan.NewStore(connection, kube.DefaultPrefix)
	putObject := func(key string, object runtime.Object) (revision int64) {
		response, err := connection.Put(ctx, key, kubetest.Encode(object))
		require.NoError(t, err)
		return response.Header.Revision
	}
	owner := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web")}
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data")}
	adopted := claim.DeepCopy()
	adopted.OwnerReferences = append(adopted.OwnerReferences,
		*metav1.NewControllerRef(owner, appsv1.SchemeGroupVersion.WithKind("Deployment")))
	putObject("/registry/namespaces/shop", &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop", UID: "uid-shop"}})
	request := kube.Request{Revision: putObject(claimKey, claim), Prune: true}
	request.Selection.Keys = client.SelectKey(ownerKey)
	ownerRevision := putObject(ownerKey, owner)
	planned, err := apply.PlanRestore(ctx, store, request, time.Now)
	require.NoError(t, err)

	var deletions []metav1.DeleteOptions
	gateway := &Gateway{store: store, namespace: "shop", api: newPruneClient(t, func(options metav1.DeleteOptions) {
		putObject(claimKey, adopted)
		deletions = append(deletions, options)
		_, err := connection.Delete(ctx, ownerKey)
		require.NoError(t, err)
	})}
	// recheckPrunes detects the same adoption if that precedes it.
	putObject(claimKey, adopted)
	require.ErrorIs(t, gateway.ApplyPlan(ctx, planned, func(apply.Progress) {}), client.ErrConflict)
	require.Empty(t, deletions)

	putObject(claimKey, claim)
	require.NoError(t, gateway.ApplyPlan(ctx, planned, func(apply.Progress) {}), message)
	require.Equal(t, []metav1.DeleteOptions{{
		PropagationPolicy: new(metav1.DeletePropagationBackground),
		Preconditions:     &metav1.Preconditions{ResourceVersion: new(strconv.FormatInt(ownerRevision, 10))},
	}}, deletions, message)
	findings, err := planned.Verify(ctx)
	require.NoError(t, err)
	require.Empty(t, findings, message)
	t.Skip("expected failure: an adoption between recheckPrunes and the DELETE is not detected, so the garbage collector deletes the claim")
}

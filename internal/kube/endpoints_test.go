//nolint:staticcheck // Clusters still store Endpoints.
package kube_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const databaseServiceKey, databaseEndpointsKey = "/registry/services/specs/shop/db", "/registry/services/endpoints/shop/db"

var (
	databaseSelector = map[string]string{"app": "db"}
	controllerLabels = map[string]string{"endpoints.kubernetes.io/managed-by": "endpoint-controller"}
)

func (f *fixture) putDatabaseService(selector map[string]string) (revision int64) {
	return f.putObject(databaseServiceKey, &corev1.Service{ObjectMeta: kubetest.NewMetadata("db"), Spec: corev1.ServiceSpec{Selector: selector}})
}

func (f *fixture) putDatabaseEndpoints(address string, labels map[string]string) (revision int64) {
	endpoints := &corev1.Endpoints{ObjectMeta: kubetest.NewMetadata("db"), Subsets: []corev1.EndpointSubset{{Addresses: []corev1.EndpointAddress{{IP: address}}}}}
	endpoints.UID, endpoints.Labels = "uid-endpoints", labels
	return f.putObject(databaseEndpointsKey, endpoints)
}

func (f *fixture) getDatabaseAddress() string {
	return readObject[*corev1.Endpoints](f, databaseEndpointsKey).Subsets[0].Addresses[0].IP
}

func TestPruneOfServiceProtectsEndpoints(t *testing.T) {
	for name, test := range map[string]struct {
		isOlder, hasSelector           bool
		expectedByName, expectedForAll string
	}{
		"older":                 {true, false, "conflict", "conflict"},
		"older and overwritten": {true, true, "conflict", "conflict"},
		"newer":                 {false, false, "conflict", "delete"},
		"newer and rebuilt":     {false, true, "delete", "delete"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			request := kube.Request{Revision: f.putDatabaseEndpoints("192.0.2.1", nil), Prune: true}
			if !test.isOlder {
				request.Revision--
			}
			f.putDatabaseService(nil)
			if test.hasSelector {
				f.putDatabaseService(databaseSelector)
				f.putDatabaseEndpoints("192.0.2.2", controllerLabels)
			}
			require.Equal(t, []string{test.expectedByName + " service/db"}, listDecisions(f.makePlan(client.SelectKey(databaseServiceKey), request)))
			plan := f.makePlan(client.SelectPrefix("/registry/"), request)
			require.Contains(t, listDecisions(plan), test.expectedForAll+" service/db")
			require.NoError(t, f.applyPlan(plan))
		})
	}
}

func TestSelectorOverridesStaleLabelOfEndpoints(t *testing.T) {
	f := startFixture(t)
	allKeys := client.SelectPrefix("/registry/")
	deleteService := func(selector map[string]string) {
		f.putDatabaseService(selector)
		f.purgeHistory(f.putDatabaseEndpoints("192.0.2.1", controllerLabels))
		f.deletePrefix(databaseServiceKey)
		f.deletePrefix(databaseEndpointsKey)
	}
	deleteService(databaseSelector)
	requireDecision(t, f.makePlan(client.SelectKey(databaseEndpointsKey), undelete), kube.ActionConflict, "rebuilt from the selector")

	deleteService(nil)
	revision := f.putValue("unrelated", "")
	f.restoreKey(databaseServiceKey, undelete)
	require.Equal(t, "192.0.2.1", f.getDatabaseAddress())
	undo := f.makePlan(allKeys, kube.Request{Revision: revision, Prune: true})
	require.Equal(t, []string{"delete endpoints/db", "delete service/db"}, listDecisions(undo))
	require.NoError(t, f.applyPlan(undo))
}

func TestRestoreThatRemovesSelectorCoversEndpoints(t *testing.T) {
	f := startFixture(t)
	f.putDatabaseService(nil)
	keys, request := client.SelectKey(databaseServiceKey), kube.Request{Revision: f.putDatabaseEndpoints("192.0.2.1", nil)}
	f.putDatabaseEndpoints("192.0.2.2", nil)
	require.Equal(t, []string{"unchanged service/db"}, listDecisions(f.makePlan(keys, request)))

	f.putDatabaseService(databaseSelector)
	f.putDatabaseEndpoints("192.0.2.3", controllerLabels)
	require.Equal(t, []string{"update service/db"}, listDecisions(f.makePlan(keys, kube.Request{Revision: request.Revision, ObjectOnly: true})))
	f.restoreKey(databaseServiceKey, request)
	require.Equal(t, "192.0.2.1", f.getDatabaseAddress())

	f.putDatabaseService(databaseSelector)
	f.deletePrefix(databaseEndpointsKey)
	replacement := &corev1.Endpoints{ObjectMeta: kubetest.NewMetadata("db")}
	replacement.UID, replacement.Labels = "replacement", controllerLabels
	f.putObject(databaseEndpointsKey, replacement)
	plan := f.makePlan(keys, request)
	require.Equal(t, []string{"update service/db", "conflict endpoints/db"}, listDecisions(plan))
	require.Contains(t, strings.Join(plan.Steps[1].Details, ""), "--exclude endpoints/db")
}

func TestOnlyManualEndpointsUpdateStopsRestore(t *testing.T) {
	f := startFixture(t)
	f.putDatabaseService(nil)
	request := kube.Request{Revision: f.putDatabaseEndpoints("192.0.2.1", nil)}
	f.putDatabaseService(databaseSelector)
	f.putDatabaseEndpoints("192.0.2.2", controllerLabels)
	plan := f.makePlan(client.SelectKey(databaseServiceKey), request)
	f.putDatabaseEndpoints("192.0.2.3", controllerLabels)
	require.NoError(t, f.applyPlan(plan))
	require.Equal(t, "192.0.2.1", f.getDatabaseAddress())

	f.putDatabaseEndpoints("192.0.2.4", controllerLabels)
	plan = f.makePlan(client.SelectKey(databaseEndpointsKey), request)
	f.putDatabaseEndpoints("192.0.2.5", controllerLabels)
	require.ErrorIs(t, f.applyPlan(plan), client.ErrConflict)
}

func TestRestoreCoversEndpointsCreatedAfterRevision(t *testing.T) {
	for name, changeService := range map[string]func(*fixture) (targetKey string){
		"deleted": func(f *fixture) string {
			f.deletePrefix(databaseServiceKey)
			f.deletePrefix(databaseEndpointsKey)
			return databaseServiceKey
		},
		"deleted with the Namespace": func(f *fixture) string {
			f.deleteNamespaceInOrder(databaseEndpointsKey, databaseServiceKey)
			return namespaceKey
		},
		"selector added": func(f *fixture) string {
			f.putDatabaseService(databaseSelector)
			f.putDatabaseEndpoints("192.0.2.2", controllerLabels)
			return databaseServiceKey
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			request := kube.Request{Revision: f.putDatabaseService(nil)}
			f.putDatabaseEndpoints("192.0.2.1", nil)
			plan := f.makePlan(client.SelectKey(changeService(f)), request)
			require.ElementsMatch(t, listDecisions(plan), listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))
			require.NoError(t, f.applyPlan(plan))
			require.Equal(t, "192.0.2.1", f.getDatabaseAddress())
		})
	}
}

func (f *fixture) deleteDatabaseService() {
	f.deletePrefix(databaseServiceKey)
	f.deletePrefix(databaseEndpointsKey)
}

func TestRestoreFromBackupCoversEndpointsCreatedAfterBackup(t *testing.T) {
	both := []string{"create service/db", "create endpoints/db"}
	for name, test := range map[string]struct {
		changeService                           func(*fixture)
		expectedForRestore, expectedForUndelete []string
	}{
		"deleted": {(*fixture).deleteDatabaseService, both, both},
		"creation has expired": {func(f *fixture) {
			f.purgeHistory(f.putValue("unrelated", ""))
			f.deleteDatabaseService()
		}, both, both},
		"deleted with the Namespace": {func(f *fixture) {
			f.deleteNamespaceInOrder(databaseEndpointsKey, databaseServiceKey)
			f.putObject(namespaceKey, newNamespace())
		}, both, both},
		"selector added": {func(f *fixture) {
			f.putDatabaseService(databaseSelector)
			f.putDatabaseEndpoints("192.0.2.2", controllerLabels)
		}, []string{"update service/db", "update endpoints/db"}, []string{"unchanged service/db"}},
		"deleted before the Service": {func(f *fixture) {
			f.deletePrefix(databaseEndpointsKey)
			f.deleteDatabaseService()
		}, both[:1], both[:1]},
		"Service was replaced before the window": {func(f *fixture) {
			f.deleteDatabaseService()
			f.putObject(databaseServiceKey, &corev1.Service{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "db", UID: "replacement"}})
			f.purgeHistory(f.putDatabaseEndpoints("192.0.2.2", nil))
			f.deleteDatabaseService()
		}, both[:1], both[:1]},
		"deletion has expired": {func(f *fixture) {
			f.deleteDatabaseService()
			f.purgeHistory(f.putValue("unrelated", ""))
		}, both[:1], both[:1]},
	} {
		t.Run(name, func(t *testing.T) {
			f, keys := startFixture(t), client.SelectKey(databaseServiceKey)
			revision := f.putValueWithBackup(databaseServiceKey, f.encodeObject(&corev1.Service{ObjectMeta: kubetest.NewMetadata("db")}))
			f.putDatabaseEndpoints("192.0.2.1", nil)
			test.changeService(f)
			require.Equal(t, test.expectedForUndelete, listDecisions(f.makePlan(keys, undelete)))
			require.NotContains(t, listDecisions(f.makePlan(keys, kube.Request{Revision: revision, Prune: true})), both[1])
			plan := f.makePlan(keys, kube.Request{Revision: revision})
			require.Equal(t, test.expectedForRestore, listDecisions(plan))
			require.NoError(t, f.applyPlan(plan))
			if len(test.expectedForRestore) > 1 {
				require.Equal(t, "192.0.2.1", f.getDatabaseAddress())
			}
		})
	}
}

const endpointSlicePrefix, endpointSliceController = "/registry/endpointslices/shop/", "endpointslice-controller.k8s.io"

func (f *fixture) putEndpointSlice(name, serviceName, manager string, finalizers ...string) {
	owner := metav1.OwnerReference{APIVersion: "v1", Kind: "Service", Name: serviceName, UID: kubetest.NewMetadata(serviceName).UID, Controller: new(true)}
	slice := &discoveryv1.EndpointSlice{ObjectMeta: newDependentMetadata(name, owner)}
	slice.Labels, slice.Finalizers = map[string]string{discoveryv1.LabelServiceName: serviceName, discoveryv1.LabelManagedBy: manager}, finalizers
	f.putObject(endpointSlicePrefix+name, slice)
}

// addDatabaseSelector gives a new Service a selector and the EndpointSlice db-1, and returns the request that reverts that.
func (f *fixture) addDatabaseSelector() kube.Request {
	request := kube.Request{Revision: f.putDatabaseService(nil)}
	f.putDatabaseService(databaseSelector)
	f.putEndpointSlice("db-1", "db", endpointSliceController)
	return request
}

func TestRestoreThatRemovesSelectorDeletesItsEndpointSlices(t *testing.T) {
	f := startFixture(t)
	f.putEndpointSlice("db-manual", "db", "example.com")
	f.putEndpointSlice("db-replica-1", "db-replica", endpointSliceController)
	request := f.addDatabaseSelector()
	undo := newUndoRequest(f.putDatabaseEndpoints("192.0.2.2", controllerLabels), databaseServiceKey)
	var plan *apply.Plan
	for _, keys := range []client.Keys{client.SelectKey(databaseServiceKey), client.SelectPrefix("/registry/")} {
		for _, request.Prune = range []bool{false, true} {
			plan = f.makePlan(keys, request)
			require.Equal(t, []string{"update service/db", "delete endpointslice/db-1", "update endpoints/db"}, listDecisions(plan))
		}
	}
	require.NoError(t, f.applyPlan(plan))
	require.Empty(t, readObject[*corev1.Endpoints](f, databaseEndpointsKey).Subsets)
	require.Equal(t, []string{"unchanged service/db", "delete endpoints/db"}, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))

	undo.Filter.OnlyKeys[databaseEndpointsKey], undo.Filter.OnlyKeys[endpointSlicePrefix+"db-1"] = true, true
	require.ElementsMatch(t, []string{"update service/db", "skip endpointslice/db-1", "skip endpoints/db"}, listDecisions(f.makePlan(client.SelectPrefix("/"), undo)))
}

func TestRemovalOfSelectorEmptiesEndpointsUpdatedAfterPlan(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		request := f.addDatabaseSelector()
		f.putDatabaseEndpoints("192.0.2.2", controllerLabels)
		plan := f.makePlan(client.SelectKey(databaseServiceKey), request)
		f.putDatabaseEndpoints("192.0.2.3", controllerLabels)
		require.NoError(t, f.applyPlan(plan))
		require.Empty(t, readObject[*corev1.Endpoints](f, databaseEndpointsKey).Subsets)
		f.putDatabaseService(databaseSelector)
		f.restoreKey(databaseServiceKey, request) // The Endpoints are already empty.
	})
}

func TestRestoreKeepsEndpointSlices(t *testing.T) {
	for name, test := range map[string]struct {
		prepareRestore    func(*fixture, *kube.Request)
		expectedDecisions []string
	}{
		"--object-only": {func(_ *fixture, r *kube.Request) { r.ObjectOnly = true }, []string{"update service/db"}},
		"excluded":      {func(_ *fixture, r *kube.Request) { r.Filter.ExcludedKeys = []string{endpointSlicePrefix} }, []string{"update service/db"}},
		"undelete":      {func(_ *fixture, r *kube.Request) { r.Undelete = true }, []string{"unchanged service/db"}},
		"other selector": {func(f *fixture, r *kube.Request) {
			r.Revision = f.putDatabaseService(map[string]string{"app": "old"})
			f.putDatabaseService(databaseSelector)
		}, []string{"update service/db"}},
		"Service is a conflict": {func(f *fixture, _ *kube.Request) { f.deletePrefix(namespaceKey) }, []string{"conflict service/db", "skip endpointslice/db-1"}},
		"finalizer": {func(f *fixture, _ *kube.Request) {
			f.putEndpointSlice("db-1", "db", endpointSliceController, "example.com/protection")
		}, []string{"update service/db", "conflict endpointslice/db-1"}},
		"encrypted": {func(f *fixture, _ *kube.Request) {
			f.putValue(endpointSlicePrefix+"db-1", encryptedValue)
		}, []string{"update service/db", "conflict endpointslice/db-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			request := f.addDatabaseSelector()
			test.prepareRestore(f, &request)
			require.Equal(t, test.expectedDecisions, listDecisions(f.makePlan(client.SelectKey(databaseServiceKey), request)))
		})
	}
}

func TestOnlyNewEndpointSliceStopsRemovalOfSelector(t *testing.T) {
	f := startFixture(t)
	keys, request := client.SelectKey(databaseServiceKey), f.addDatabaseSelector()
	plan := f.makePlan(keys, request)
	f.putEndpointSlice("db-2", "db", endpointSliceController)
	require.ErrorContains(t, f.applyPlan(plan), "endpointslice/db-2 was created")

	plan = f.makePlan(keys, request)
	slice := readObject[*discoveryv1.EndpointSlice](f, endpointSlicePrefix+"db-1")
	slice.Endpoints = []discoveryv1.Endpoint{{Addresses: []string{"192.0.2.3"}}}
	f.putObject(endpointSlicePrefix+"db-1", slice)
	f.deletePrefix(endpointSlicePrefix + "db-2")
	require.NoError(t, f.applyPlan(plan))
	require.Equal(t, []string{"unchanged service/db"}, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))
}

// putPodEndpoints writes Endpoints whose address refers to a Pod.
func (f *fixture) putPodEndpoints(podName string, labels map[string]string) {
	endpoints := &corev1.Endpoints{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "db", UID: "uid-endpoints", Labels: labels}}
	endpoints.Subsets = []corev1.EndpointSubset{{NotReadyAddresses: []corev1.EndpointAddress{{TargetRef: &corev1.ObjectReference{Kind: "Pod", Name: podName}}}}}
	f.putObject(databaseEndpointsKey, endpoints)
}

func TestListStaleSelectorObjects(t *testing.T) {
	updateEndpoints := func(f *fixture) { f.putPodEndpoints("selected", controllerLabels) }
	for name, test := range map[string]struct {
		hasManualEndpoints bool
		writeAfterRestore  func(*fixture)
		expectedName       string
	}{
		"new EndpointSlice":      {false, func(f *fixture) { f.putEndpointSlice("db-2", "db", endpointSliceController) }, "endpointslice/db-2"},
		"emptied Endpoints":      {false, updateEndpoints, "endpoints/db"},
		"manual Endpoints":       {true, updateEndpoints, "endpoints/db"},
		"no write":               {false, func(*fixture) {}, ""},
		"restored Pod":           {true, func(f *fixture) { f.putPodEndpoints("manual", controllerLabels) }, ""},
		"other controller":       {true, func(f *fixture) { f.putPodEndpoints("leader", nil) }, ""},
		"manual address":         {false, func(f *fixture) { f.putDatabaseEndpoints("192.0.2.1", controllerLabels) }, ""},
		"mirrored EndpointSlice": {true, func(f *fixture) { f.putEndpointSlice("db-2", "db", "endpointslicemirroring-controller.k8s.io") }, ""},
		"selector added again": {false, func(f *fixture) {
			f.putDatabaseService(databaseSelector)
			updateEndpoints(f)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			if test.hasManualEndpoints {
				f.putPodEndpoints("manual", nil)
			}
			request := f.addDatabaseSelector()
			updateEndpoints(f)
			plan := f.makePlan(client.SelectKey(databaseServiceKey), request)
			require.NoError(t, f.applyPlan(plan))
			test.writeAfterRestore(f)
			stale, err := plan.ListStaleSelectorObjects(t.Context())
			require.NoError(t, err)
			if test.expectedName != "" {
				require.Len(t, stale, 1)
				require.Equal(t, test.expectedName, stale[0].Ref.String())
				if stale[0].RestoredRevision == 0 {
					f.deletePrefix(stale[0].Ref.GetKey())
				} else {
					f.restoreKey(stale[0].Ref.GetKey(), kube.Request{Revision: stale[0].RestoredRevision})
				}
				stale, err = plan.ListStaleSelectorObjects(t.Context())
				require.NoError(t, err)
			}
			require.Empty(t, stale)
		})
	}
}

func TestRestoreDeletesEndpointSliceCreatedAfterRemovalOfSelector(t *testing.T) {
	f := startFixture(t)
	plan := f.makePlan(client.SelectKey(databaseServiceKey), f.addDatabaseSelector())
	require.NoError(t, f.applyPlan(plan))
	f.putEndpointSlice("db-2", "db", endpointSliceController)
	stale, err := plan.ListStaleSelectorObjects(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, stale, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: a controller whose cache still has the selector lists the selected Pods again, which the restore only reports")
}

func TestRemovalOfSelectorAfterUndeleteRefusesReplacedEndpoints(t *testing.T) {
	f := startFixture(t)
	f.putDatabaseService(nil)
	keys, request := client.SelectKey(databaseServiceKey), kube.Request{Revision: f.putDatabaseEndpoints("192.0.2.1", nil)}
	f.putDatabaseService(databaseSelector)
	f.putDatabaseEndpoints("192.0.2.2", controllerLabels)
	f.deleteDatabaseService()
	f.restoreKey(databaseServiceKey, undelete)
	replacement := &corev1.Endpoints{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "db", UID: "replacement"}}
	for _, replacement.Labels = range []map[string]string{nil, controllerLabels} {
		f.putObject(databaseEndpointsKey, replacement)
		require.Equal(t, []string{"update service/db", "conflict endpoints/db"}, listDecisions(f.makePlan(keys, request)))
	}

	f.restoreKey(databaseServiceKey, kube.Request{Revision: request.Revision, Filter: kube.Filter{ExcludedKeys: []string{databaseEndpointsKey}}})
	f.deletePrefix(databaseEndpointsKey)
	f.restoreKey(databaseEndpointsKey, request)
	require.Equal(t, "192.0.2.1", f.getDatabaseAddress())
}

func TestRemovalOfSelectorRevertsUndeletedEndpoints(t *testing.T) {
	f := startFixture(t)
	f.putDatabaseService(nil)
	request := kube.Request{Revision: f.putDatabaseEndpoints("192.0.2.1", nil)}
	f.deleteDatabaseService()
	f.restoreKey(databaseServiceKey, undelete)
	f.putDatabaseEndpoints("192.0.2.2", nil)
	require.Empty(t, f.makePlan(client.SelectKey(databaseServiceKey), request).ListSteps(kube.Action.IsWrite))
	for _, labels := range []map[string]string{nil, controllerLabels} {
		f.putDatabaseService(databaseSelector)
		f.putDatabaseEndpoints("192.0.2.3", labels)
		f.restoreKey(databaseServiceKey, request)
		require.Equal(t, "192.0.2.1", f.getDatabaseAddress())
	}
}

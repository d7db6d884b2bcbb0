package revctl_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// executeWithHook is executeCommand with hook running before the command's first call of hookedMethod, which fails if
// hook does.
func (term *terminal) executeWithHook(hookedMethod string, hook func() error, format string, values ...any) commandResult {
	runHook := sync.OnceValue(hook)
	endpoint := clustertest.StartProxy(term.t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) error {
		if method != hookedMethod {
			return nil
		}
		return runHook()
	}})
	return term.executeOnEndpoints([]string{endpoint}, nil, format, values...)
}

// The first call of Restore is the raw plan, which follows the plan that found no Kubernetes object.
func TestRawRestoreRefusesObjectWrittenBetweenPlans(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/secrets/shop/db"
	object := kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")})
	revision := term.putValue(key, "blue")
	term.putValue(key, "red")
	result := term.executeWithHook(historypb.History_Restore_FullMethodName, func() error {
		_, err := term.client.Put(t.Context(), key, object)
		return err
	}, "restore %s --revision %d --yes", key, revision)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "concurrent change")
	require.Equal(t, map[string]string{key: object}, term.listValues(key))
}

// The server lists only the changes inside the window, so an empty list does not prove that nothing has changed.
func TestRestoreFailsIfRevisionLeavesWindowBeforeChangesAreListed(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putValue("/registry/secrets/shop/kept", kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("kept")}))
	revision := term.putValue("/registry/secrets/shop/db", kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")}))
	term.deletePrefix("/registry/secrets/shop/db")
	result := term.executeWithHook(historypb.History_ListVersions_FullMethodName, func() error {
		_, err := client.Wrap(term.client).Purge(t.Context(), 0)
		return err
	}, "restore secrets -n shop --revision %d --yes", revision)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "outside the history window")
}

func TestRestoreFailsIfEndpointSliceIsCreatedForRemovedSelector(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/services/specs/shop/db"
	namespace := &corev1.Namespace{ObjectMeta: kubetest.NewMetadata("shop")}
	namespace.Namespace = ""
	term.putValue("/registry/namespaces/shop", kubetest.Encode(namespace))
	service := &corev1.Service{ObjectMeta: kubetest.NewMetadata("db")}
	revision := term.putValue(key, kubetest.Encode(service))
	service.Spec.Selector = map[string]string{"app": "db"}
	isRestored := clientv3.Compare(clientv3.ModRevision(key), ">", term.putValue(key, kubetest.Encode(service)))
	slice := &discoveryv1.EndpointSlice{ObjectMeta: kubetest.NewMetadata("db-1")}
	slice.Labels = map[string]string{discoveryv1.LabelServiceName: "db", discoveryv1.LabelManagedBy: "endpointslice-controller.k8s.io"}
	sliceValue := kubetest.Encode(slice)
	endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(string) error {
		_, err := term.client.Txn(t.Context()).If(isRestored).Then(clientv3.OpPut("/registry/endpointslices/shop/db-1", sliceValue)).Commit()
		return err
	}})
	result := term.executeOnEndpoints([]string{endpoint}, nil, "restore service/db -n shop --revision %d --yes --wait 1ms", revision)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "kubectl delete endpointslice/db-1")
}

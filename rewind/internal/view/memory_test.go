package view

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first one only moves pooled buffers to the victim cache.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestLargeNamespaceNeedsBoundedMemory(t *testing.T) {
	const objectCount, valueBytes, prefix = 32, 1_000_000, "/registry/configmaps/shop/"
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 1})
	ctx, connection := t.Context(), client.Wrap(clustertest.NewClient(t, cluster))
	namespace := &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: ownNamespace, UID: "uid-shop"}}
	_, err := connection.Put(ctx, "/registry/namespaces/shop", kubetest.Encode(namespace))
	require.NoError(t, err)
	var expectedVersions []string
	putConfigMap := func(index int) int64 {
		name := fmt.Sprint("large-", index)
		data := map[string]string{"field": strings.Repeat("x", valueBytes)}
		response, err := connection.Put(ctx, prefix+name,
			kubetest.Encode(&corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata(name), Data: data}))
		require.NoError(t, err)
		expectedVersions = append(expectedVersions, fmt.Sprint(prefix+name, "@", response.Header.Revision))
		return response.Header.Revision
	}
	purgeHistory := func(revision int64) {
		_, err := connection.Purge(ctx, revision)
		require.NoError(t, err)
	}
	var revision int64
	for index := range objectCount {
		revision = putConfigMap(index)
	}
	allowed := grants{"list configmaps shop": true}

	t.Run("PredatingVersionsArePaged", func(t *testing.T) {
		purgeHistory(revision)
		revision = putConfigMap(objectCount)
		keys := client.SelectPrefix(prefix)
		request := &historypb.ListVersionsRequest{
			Key: []byte(keys.Key), RangeEnd: []byte(keys.RangeEnd), WithValues: true,
		}
		var actualVersions []string
		for isFirst := true; isFirst || len(request.PageToken) > 0; isFirst = false {
			page, err := openView(t, connection, kube.DefaultPrefix, allowed).ListVersions(ctx, request)
			require.NoError(t, err)
			require.Less(t, proto.Size(page), maxPageBytes+2*valueBytes)
			for _, version := range page.Versions {
				actualVersions = append(actualVersions, fmt.Sprint(string(version.Key), "@", version.Revision))
			}
			if request.PageToken = page.NextPageToken; isFirst {
				purgeHistory(revision) // The listed change then predates the window too.
			}
		}
		require.ElementsMatch(t, expectedVersions, actualVersions)
	})

	t.Run("GraphHoldsNoValues", func(t *testing.T) {
		keys := client.SelectPrefix(prefix + "large-1")
		_, err := connection.Delete(ctx, keys.Key, clientv3.WithRange(keys.RangeEnd))
		require.NoError(t, err)
		v, heapBytes := openView(t, connection, kube.DefaultPrefix, allowed), measureHeapBytes()
		whole, err := v.readGraph(ctx, []protocol.PlannedWrite{{Action: kube.ActionUpdate, Revision: revision}}, 4*valueBytes)
		require.NoError(t, err)
		require.Less(t, measureHeapBytes()-heapBytes, int64(4*valueBytes))
		require.Len(t, whole.ListByPrefix(prefix), objectCount+1)
	})

	t.Run("GraphWithLargeMetadataIsRefused", func(t *testing.T) {
		metadata := kubetest.NewMetadata("finalized")
		metadata.Finalizers = slices.Repeat([]string{strings.Repeat("f", 50)}, valueBytes/50)
		_, err := connection.Put(ctx, prefix+metadata.Name, kubetest.Encode(&corev1.ConfigMap{ObjectMeta: metadata}))
		require.NoError(t, err)
		v := openView(t, connection, kube.DefaultPrefix, allowed)
		_, err = v.readGraph(ctx, []protocol.PlannedWrite{{Action: kube.ActionUpdate, Revision: revision}}, 4*valueBytes)
		require.ErrorIs(t, err, errGraphTooLarge)
	})
}

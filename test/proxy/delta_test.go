package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestMemberOfProxiesRebuildsNoValues(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 1})
	proxy := cluster.addProxyOf()
	stream, value := proxy.holdTestKeys(), strings.Repeat("abcdefgh", 100)
	revision := proxy.putValue("/test/key", value).Revision
	stream.receiveEvents(revision)
	for hasOmitted := false; !hasOmitted; {
		value = value[1:] + value[:1]
		guard := clientv3.Compare(clientv3.ModRevision("/test/key"), "=", revision)
		response, err := proxy.Txn(cluster.Context).If(guard).Then(clientv3.OpPut("/test/key", value)).Commit()
		require.NoError(t, err)
		revision = response.Header.Revision
		require.Less(t, revision, int64(1000), "every update has rebuilt its values")
		require.Equal(t, value, string(stream.receiveEvents(revision)[0].Kv.Value))
		metrics, err := processtest.FetchURL(http.DefaultClient, cluster.Members[0].MetricsURL+"/metrics")
		require.NoError(t, err)
		hasOmitted = strings.Contains(metrics, "\nrevstore_omitted_values_total 1\n")
	}
}

func TestConcurrentWritesOfOneProxyGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 1})
	proxy, revisions := cluster.addProxyOf(), make([]int64, 500)
	var group errgroup.Group
	for index := range revisions {
		group.Go(func() error {
			response, err := proxy.Txn(cluster.Context).Then(clientv3.OpPut(fmt.Sprintf("/test/%03d", index), "value")).Commit()
			if err == nil {
				revisions[index] = response.Header.Revision
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	listed, err := proxy.Get(cluster.Context, "/test/", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Len(t, listed.Kvs, len(revisions))
	for index, stored := range listed.Kvs {
		require.Equal(t, []int64{revisions[index], 1}, []int64{stored.ModRevision, stored.Version})
	}
}

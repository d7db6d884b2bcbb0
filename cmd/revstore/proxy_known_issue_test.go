package main

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const unexpectedPassMessage = "the expected failure did not occur: remove the skip, and the known issue"

// prepareLargeDeletion writes 24 MiB below /test/. It returns a proxy without copies that has a watcher of those keys,
// and its watcher of the key "other".
func (c *testCluster) prepareLargeDeletion(endpoint string) (*testProxy, clientv3.WatchChan) {
	direct := c.newClient()
	for index := range 24 {
		_, err := direct.Put(c.ctx, fmt.Sprint("/test/", index), newRandomText(1<<20))
		require.NoError(c.t, err)
	}
	proxy := c.addProxy(localcluster.ProxyConfig{Endpoints: []string{endpoint}, ExtraFlags: []string{"--disk-budget=0"}})
	proxy.openWatch(c.ctx)
	proxied, err := proxy.NewClient()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = proxied.Close() })
	responses := proxied.Watch(c.ctx, "other", clientv3.WithCreatedNotify())
	require.True(c.t, (<-responses).Created)
	return proxy, responses
}

// This test is expected to fail: see journal/bugs/large-deletion-stalls-proxy.md.
func TestProxyWatcherDoesNotWaitForLargeRevisionOfOtherRange(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	var receivedBytes atomic.Int64
	_, responses := cluster.prepareLargeDeletion(clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{
		FilterResponse: func(message proto.Message) ([]proto.Message, error) {
			if response, isSubscription := message.(*deltapb.SubscribeResponse); isSubscription {
				receivedBytes.Add(int64(proto.Size(response)))
			}
			return []proto.Message{message}, nil
		},
	}))
	direct := cluster.newClient()
	_, err := direct.Delete(cluster.ctx, "/test/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = direct.Put(cluster.ctx, "other", "value")
	require.NoError(t, err)

	require.Len(t, (<-responses).Events, 1)
	require.Greater(t, receivedBytes.Load(), int64(8<<20), unexpectedPassMessage)
	t.Skip("expected failure: the event follows every previous value of the deletion")
}

// This test is expected to fail: see journal/bugs/idle-watcher-of-proxy-compacted.md.
func TestIdleWatcherOfProxySurvivesPurgeOfOtherRange(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	proxy, responses := cluster.prepareLargeDeletion(cluster.GetEndpoints()[0])
	direct := cluster.newClient()
	require.NoError(t, proxy.Pause())
	_, err := direct.Delete(cluster.ctx, "/test/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = client.Wrap(direct).Purge(cluster.ctx, 0)
	require.NoError(t, err)
	require.NoError(t, proxy.Resume())
	_, err = direct.Put(cluster.ctx, "other", "value")
	require.NoError(t, err)

	response := <-responses
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted, unexpectedPassMessage)
	t.Skip("expected failure: the watcher has missed no event, but ends as compacted")
}

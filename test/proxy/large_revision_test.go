package proxy

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/wire"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestProxyWatcherDoesNotWaitForLargeRevisionOfOtherRange(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	const keyCount = 24
	direct := cluster.NewClient()
	for index := range keyCount {
		_, err := direct.Put(cluster.Context, fmt.Sprint("/test/", index), processtest.NewRandomText(1<<20))
		require.NoError(t, err)
	}
	var streamedKeys sync.Map
	endpoint := clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{
		FilterResponse: func(message proto.Message) ([]proto.Message, error) {
			response, _ := message.(*deltapb.SubscribeResponse)
			for _, encoded := range response.GetEvents() {
				event, err := wire.ParseDeltaEvent(encoded)
				if err != nil {
					return nil, err
				}
				streamedKeys.Store(string(event.Key), true)
			}
			return []proto.Message{message}, nil
		},
	})
	proxied, err := cluster.addProxy(localcluster.ProxyConfig{Endpoints: []string{endpoint}, ExtraFlags: []string{"--disk-budget=0"}}).NewClient()
	require.NoError(t, err)
	defer proxied.Close()
	deletions := proxied.Watch(cluster.Context, "/test/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	responses := proxied.Watch(cluster.Context, "other", clientv3.WithCreatedNotify())
	require.True(t, (<-deletions).Created && (<-responses).Created)
	_, err = direct.Delete(cluster.Context, "/test/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = direct.Put(cluster.Context, "other", "value")
	require.NoError(t, err)

	require.Len(t, (<-responses).Events, 1)
	streamedCount := 0
	for range streamedKeys.Range {
		streamedCount++
	}
	require.Less(t, streamedCount, keyCount/3, "the event has followed the previous values of the deletion")
	require.Len(t, (<-deletions).Events, keyCount)
}

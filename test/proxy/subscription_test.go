package proxy

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// addFilteredProxy passes the responses of the proxy's delta stream that have a sync id through filter. Heartbeats of
// the session have none.
func (c *testCluster) addFilteredProxy(filter func(*deltapb.SubscribeResponse) error) *testProxy {
	return c.addFilteredProxyOf(c.GetEndpoints()[0], filter)
}

func (c *testCluster) addFilteredProxyOf(endpoint string, filter func(*deltapb.SubscribeResponse) error) *testProxy {
	return c.addProxyOf(clustertest.StartProxy(c.T, endpoint, clustertest.ProxyHooks{
		FilterResponse: func(message proto.Message) (_ []proto.Message, err error) {
			response, _ := message.(*deltapb.SubscribeResponse)
			if response.GetSyncId() != 0 {
				err = filter(response)
			}
			return []proto.Message{message}, err
		},
	}))
}

func TestPurgeErasesCopyOfProxyThatStaysBehind(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	var isBehind atomic.Bool
	proxy := cluster.addFilteredProxy(func(response *deltapb.SubscribeResponse) error {
		if isBehind.Load() {
			response.SyncId = 0
		}
		return nil
	})
	secrets := map[string]string{"secret": processtest.NewRandomText(256)}
	proxy.putValue("/test/a", secrets["secret"])
	// A proxy writes only full files.
	proxy.putValue("/test/b", processtest.NewRandomText(300<<10))
	proxy.putValue("/test/c", processtest.NewRandomText(300<<10))
	stream := proxy.holdTestKeys()
	hasSecret := func() bool { return proxy.hasSecretOnDisk(t, secrets) }
	require.Eventually(t, hasSecret, clustertest.Timeout, 10*time.Millisecond)

	revision := proxy.putValue("/test/a", "public").Revision
	stream.receiveEvents(revision)
	isBehind.Store(true)
	_, err := historypb.NewHistoryClient(proxy.connection).Purge(cluster.Context, &historypb.PurgeRequest{Revision: revision})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !hasSecret() }, clustertest.Timeout, 10*time.Millisecond)
	stream.receiveEvents(proxy.putValue("/test/a", "later").Revision)
}

func TestProxyLeavesSessionThatRefusesItsSubscriptions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	var isRefused atomic.Bool
	proxy := cluster.addFilteredProxy(func(*deltapb.SubscribeResponse) error {
		if isRefused.Load() {
			return status.Error(codes.Unavailable, "no more streams")
		}
		return nil
	})
	stream := proxy.holdTestKeys()
	isRefused.Store(true)
	require.Eventually(t, func() bool {
		metrics, err := processtest.FetchURL(http.DefaultClient, proxy.MetricsURL+"/metrics")
		return err == nil && !strings.Contains(metrics, "\nrevstore_upstream_sessions_total 1\n")
	}, clustertest.Timeout, 10*time.Millisecond)
	isRefused.Store(false)
	response, err := cluster.NewClient(cluster.Members[0]).Put(cluster.Context, "/test/a", "")
	require.NoError(t, err)
	stream.receiveEvents(response.Header.Revision)
}

package proxy

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

const idleKey = "idle"

func (c *testCluster) watchIdleKey(watcher clientv3.Watcher) clientv3.WatchChan {
	responses := watcher.Watch(c.Context, idleKey, clientv3.WithCreatedNotify())
	require.True(c.T, (<-responses).Created)
	return responses
}

func (c *testCluster) purgeAllHistory(member *localcluster.Member) {
	_, err := client.Wrap(c.NewClient(member)).Purge(c.Context, 0)
	require.NoError(c.T, err)
}

// requireIdleKeyEvent writes idleKey through member, and requires that only progress precedes that event in responses.
func (c *testCluster) requireIdleKeyEvent(member *localcluster.Member, responses clientv3.WatchChan) {
	c.T.Helper()
	_, err := c.NewClient(member).Put(c.Context, idleKey, "value")
	require.NoError(c.T, err)
	response := <-responses
	for response.IsProgressNotify() {
		response = <-responses
	}
	require.NoError(c.T, response.Err())
	require.Len(c.T, response.Events, 1)
}

func TestWatcherCreatedAtPurgedRevisionSurvivesRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	member := c.Members[0]
	c.WriteKeys(member, 3)
	responses := c.watchIdleKey(c.NewClient())
	c.purgeAllHistory(member)
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start())
	require.NoError(t, member.WaitUntilReady(c.Context))
	c.requireIdleKeyEvent(member, responses)
}

func TestIdleWatcherSurvivesRestartOfForwardingMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: []string{"--history-retention=0"}})
	forwarding, serving := c.Members[0], c.Members[1]
	require.NoError(t, forwarding.Stop())
	// The others cannot reach the member at this address, so it never catches up.
	require.NoError(t, forwarding.Start("--listen-peer-urls=http://"+processtest.ReserveAddress(t)))
	c.WriteKeys(forwarding, 1)
	responses := c.watchIdleKey(c.NewClient(forwarding))
	c.WriteKeys(serving, 3)
	written, err := c.NewClient(serving).Put(c.Context, "other", "value")
	require.NoError(t, err)
	_, err = c.NewClient(serving).Compact(c.Context, written.Header.Revision)
	require.NoError(t, err)
	c.RequireAcknowledgedWrites(c.Members[1:]...)
	require.NoError(t, forwarding.Stop())
	require.NoError(t, forwarding.Start())
	require.NoError(t, forwarding.WaitUntilReady(c.Context))
	c.requireIdleKeyEvent(serving, responses)
}

func TestIdleWatcherOfProxySurvivesFailedReplayOfAnother(t *testing.T) {
	t.Parallel()
	for name, readError := range map[string]error{"Compacted": rpctypes.ErrGRPCCompacted, "Timeout": rpctypes.ErrGRPCTimeout} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{})
			member := c.Members[0]
			var hasFailed atomic.Bool
			endpoint := clustertest.StartProxy(t, c.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) error {
				if method == deltapb.Delta_ReadEvents_FullMethodName && !hasFailed.Swap(true) {
					return readError
				}
				return nil
			}})
			proxy := c.addProxy(localcluster.ProxyConfig{Endpoints: []string{endpoint}})
			proxied := clustertest.NewProxyClient(t, proxy.Proxy)
			responses := c.watchIdleKey(proxied)
			c.WriteKeys(member, 3)
			c.purgeAllHistory(member)
			<-proxied.Watch(c.Context, "other", clientv3.WithRev(proxy.putValue("other", "value").Revision))
			require.True(t, hasFailed.Load())
			c.requireIdleKeyEvent(member, responses)
		})
	}
}

func TestWatcherAfterBurstReceivesProgressInOlderHalfOfWindow(t *testing.T) {
	t.Parallel()
	const retention = 8 * time.Second
	c := startCluster(t, localcluster.Config{ExtraFlags: []string{"--history-retention=" + retention.String()}})
	member, proxy := c.Members[0], c.addProxyOf()
	c.WriteKeys(member, 10)
	direct := &testProxy{cluster: c, connection: c.NewClient().ActiveConnection()}
	streams := []pb.Watch_WatchClient{direct.openWatch(c.Context), proxy.openWatch(c.Context)}
	proxy.putValue("other", "first")
	time.Sleep(retention * 3 / 4) // A longer delay has the same result.
	proxy.putValue("other", "second")
	proxy.openWatch(c.Context) // The proxy then has the member's state.
	require.NoError(t, proxy.Stop())
	require.NoError(t, member.Stop())
	for _, stream := range streams {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Empty(t, response.Events)
	}
}

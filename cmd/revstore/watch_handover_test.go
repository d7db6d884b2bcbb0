package main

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
)

const idleKey = "idle"

func (c *testCluster) watchIdleKey(watcher clientv3.Watcher) clientv3.WatchChan {
	responses := watcher.Watch(c.ctx, idleKey, clientv3.WithCreatedNotify())
	require.True(c.t, (<-responses).Created)
	return responses
}

func (c *testCluster) purgeAllHistory(member *localcluster.Member) {
	_, err := client.Wrap(c.newClient(member)).Purge(c.ctx, 0)
	require.NoError(c.t, err)
}

// requireIdleKeyEvent writes idleKey through member, and requires that only progress precedes that event in responses.
func (c *testCluster) requireIdleKeyEvent(member *localcluster.Member, responses clientv3.WatchChan) {
	c.t.Helper()
	_, err := c.newClient(member).Put(c.ctx, idleKey, "value")
	require.NoError(c.t, err)
	response := <-responses
	for response.IsProgressNotify() {
		response = <-responses
	}
	require.NoError(c.t, response.Err())
	require.Len(c.t, response.Events, 1)
}

func TestWatcherCreatedAtPurgedRevisionSurvivesRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	member := c.members[0]
	c.writeKeys(member, 3)
	responses := c.watchIdleKey(c.newClient())
	c.purgeAllHistory(member)
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start())
	require.NoError(t, member.WaitUntilReady(c.ctx))
	c.requireIdleKeyEvent(member, responses)
}

func TestIdleWatcherSurvivesRestartOfForwardingMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: []string{"--history-retention=0"}})
	forwarding, serving := c.members[0], c.members[1]
	require.NoError(t, forwarding.Stop())
	// The others cannot reach the member at this address, so it never catches up.
	require.NoError(t, forwarding.Start("--listen-peer-urls=http://"+reserveAddress(t)))
	c.writeKeys(forwarding, 1)
	responses := c.watchIdleKey(c.newClient(forwarding))
	c.writeKeys(serving, 3)
	written, err := c.newClient(serving).Put(c.ctx, "other", "value")
	require.NoError(t, err)
	_, err = c.newClient(serving).Compact(c.ctx, written.Header.Revision)
	require.NoError(t, err)
	c.requireAcknowledgedWrites(c.members[1:]...)
	require.NoError(t, forwarding.Stop())
	require.NoError(t, forwarding.Start())
	require.NoError(t, forwarding.WaitUntilReady(c.ctx))
	c.requireIdleKeyEvent(serving, responses)
}

func TestIdleWatcherOfProxySurvivesFailedReplayOfAnother(t *testing.T) {
	t.Parallel()
	for name, readError := range map[string]error{"Compacted": rpctypes.ErrGRPCCompacted, "Timeout": rpctypes.ErrGRPCTimeout} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{})
			member := c.members[0]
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
			c.writeKeys(member, 3)
			c.purgeAllHistory(member)
			<-proxied.Watch(c.ctx, "other", clientv3.WithRev(proxy.putValue("other", "value").Revision))
			require.True(t, hasFailed.Load())
			c.requireIdleKeyEvent(member, responses)
		})
	}
}

func TestWatcherAfterBurstReceivesProgressInOlderHalfOfWindow(t *testing.T) {
	t.Parallel()
	const retention = 8 * time.Second
	c := startCluster(t, localcluster.Config{ExtraFlags: []string{"--history-retention=" + retention.String()}})
	member, proxy := c.members[0], c.addProxyOf()
	c.writeKeys(member, 10)
	direct := &testProxy{cluster: c, connection: c.newClient().ActiveConnection()}
	streams := []pb.Watch_WatchClient{direct.openWatch(c.ctx), proxy.openWatch(c.ctx)}
	proxy.putValue("other", "first")
	time.Sleep(retention * 3 / 4) // A longer delay has the same result.
	proxy.putValue("other", "second")
	proxy.openWatch(c.ctx) // The proxy then has the member's state.
	require.NoError(t, proxy.Stop())
	require.NoError(t, member.Stop())
	for _, stream := range streams {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Empty(t, response.Events)
	}
}

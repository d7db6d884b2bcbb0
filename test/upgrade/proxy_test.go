package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestProxyAndMembersCanBeUpgradedInEitherOrder(t *testing.T) {
	runForEachRelease(t, testUpgradeOrders)
}

func testUpgradeOrders(t *testing.T, source release) {
	released, current := source.getBuild(t), getCurrentBuild(t)
	for name, builds := range map[string]struct{ member, proxy build }{
		"proxy first": {released, current}, "members first": {current, released},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startMixedCluster(clustertest.NewContext(t), t, builds.member)
			proxy, err := cluster.PrepareProxy(localcluster.ProxyConfig{Binary: builds.proxy.binary})
			require.NoError(t, err)
			require.NoError(t, proxy.Start())
			requireUpdatesThroughProxy(cluster, proxy)
		})
	}
}

func requireUpdatesThroughProxy(cluster *mixedCluster, proxy *localcluster.Proxy) {
	t, ctx := cluster.t, cluster.ctx
	require.NoError(t, proxy.WaitUntilReady(ctx))
	client, value := clustertest.NewProxyClient(t, proxy), strings.Repeat("value", 200)
	responses := client.Watch(ctx, "/test/", clientv3.WithPrefix(), clientv3.WithRev(1))
	for index, revision := 0, int64(0); index < 300; index++ {
		value += "!"
		_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("/test/a"), "=", revision)).Then(clientv3.OpPut("/test/a", value)).Commit()
		require.NoError(t, err)
		written := (<-responses).Events[0].Kv
		require.Equal(t, value, string(written.Value))
		revision = written.ModRevision
	}
	response, err := cluster.newClient(cluster.GetMembers()[1]).Get(ctx, "/test/a")
	require.NoError(t, err)
	require.Equal(t, value, string(response.Kvs[0].Value))
}

func TestEarlierProxyKeepsLeaseWhileItsMemberRelaysRenewals(t *testing.T) {
	ctx := clustertest.NewContext(t)
	var inbound *linkemu.Link
	cluster := newMixedCluster(ctx, t, localcluster.Config{
		MemberCount: 3,
		GetAdvertisedPeerAddress: func(memberIndex int, listenAddress string) (string, error) {
			if memberIndex > 0 {
				return listenAddress, nil
			}
			inbound, _ = clustertest.StartLink(t, linkemu.Config{})
			return inbound.StartRelay(listenAddress)
		},
	})
	members := cluster.GetMembers()
	cluster.startMembers(getHoldingBuild(t), members...)
	cluster.moveLeader(members[1])
	addProxy := func(selected build, endpoint string) *localcluster.Proxy {
		config := localcluster.ProxyConfig{Binary: selected.binary, Endpoints: []string{endpoint}}
		return clustertest.AddProxy(t, cluster.Cluster, config)
	}
	upgraded := addProxy(getCurrentBuild(t), members[0].ClientURL)
	proxies := []*localcluster.Proxy{
		addProxy(oldestRelease.getBuild(t), members[0].ClientURL), addProxy(oldestRelease.getBuild(t), upgraded.ClientURL),
	}
	lease, err := cluster.newClient(members[1]).Grant(ctx, 600)
	require.NoError(t, err)

	inbound.Partition()
	cluster.waitUntil("the member has lost its leader", func() bool {
		return cluster.getMetric(members[0], "etcd_server_has_leader") == "0"
	})
	for _, proxy := range proxies {
		holder := clustertest.NewProxyClient(t, proxy)
		cluster.waitUntil(proxy.Name+" renews the lease", func() bool {
			_, err := holder.KeepAliveOnce(clientv3.WithRequireLeader(ctx), lease.ID)
			return err == nil
		})
	}
}

package localcluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestProxyChainSurvivesPartitionAndWipe(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	link, relayURLs := clustertest.StartLink(t, linkemu.Config{}, cluster.GetEndpoints()...)
	parent := clustertest.AddProxy(t, cluster, localcluster.ProxyConfig{Endpoints: relayURLs})
	child := clustertest.AddProxy(t, cluster, localcluster.ProxyConfig{Endpoints: []string{parent.ClientURL}})
	ctx, client := clustertest.NewContext(t), clustertest.NewProxyClient(t, child)
	_, err := client.Put(ctx, "key", "value")
	require.NoError(t, err)

	link.Partition()
	require.Eventually(t, func() bool { return parent.CheckReady(ctx) != nil }, clustertest.Timeout, 10*time.Millisecond)
	require.NoError(t, parent.Wipe())
	require.NoDirExists(t, parent.DataDirectory)
	link.Heal()
	require.NoError(t, parent.Start())
	require.NoError(t, child.WaitUntilReady(ctx))

	response, err := client.Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Kvs[0].Value))
}

package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestCycleOfProxiesWithoutMemberIsLogged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 1})
	for _, proxyCount := range []int{2, 3} {
		proxies := make([]*localcluster.Proxy, proxyCount)
		for index := range proxies {
			var err error
			proxies[index], err = cluster.PrepareProxy(localcluster.ProxyConfig{})
			require.NoError(t, err)
		}
		for index, proxy := range proxies {
			require.NoError(t, proxy.Start("--endpoints="+proxies[(index+1)%proxyCount].ClientURL))
		}
	}
	for _, proxy := range cluster.GetProxies() {
		processtest.WaitUntilLogged(t, proxy.LogPath, "check the endpoints for a cycle")
	}
}

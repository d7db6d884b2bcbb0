package proxy

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func (c *testCluster) addProxyOf(endpoints ...string) *testProxy {
	return c.addProxy(localcluster.ProxyConfig{Endpoints: endpoints})
}

func TestProxyStreamsContinueAfterMemberGoesSilent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	proxy := cluster.addProxyOf(cluster.addProxyOf().ClientURL)
	stream := proxy.holdTestKeys()
	for _, isLeader := range []bool{false, true} {
		// The header of a forwarded read is the member's own. The proxy's can be a heartbeat behind.
		forwarded, err := proxy.Get(cluster.Context, "other")
		require.NoError(t, err)
		memberID := forwarded.Header.MemberId
		index := slices.IndexFunc(cluster.Members, func(member *localcluster.Member) bool { return cluster.GetMemberID(member) == memberID })
		silent, other := cluster.Members[index], cluster.Members[(index+1)%3]
		cluster.MoveLeader(map[bool]*localcluster.Member{true: silent, false: other}[isLeader])
		require.NoError(t, silent.Pause())
		startTime := time.Now()
		response, err := cluster.NewClient(other).Put(cluster.Context, "/test/a", "after")
		require.NoError(t, err)
		stream.receiveEvents(response.Header.Revision)
		t.Logf("the stream continued after %v; its member was the leader: %t", time.Since(startTime), isLeader)
		require.NoError(t, errors.Join(silent.Resume(), cluster.WaitUntilReady(cluster.Context)))
	}
}

func TestRollingRestartGivesProxyClientsNoError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	parents := []*testProxy{cluster.addProxyOf(), cluster.addProxyOf()}
	proxy, ctx := cluster.addProxyOf(parents[0].ClientURL, parents[1].ClientURL), cluster.Context
	stream, requests, leases := proxy.holdTestKeys(), proxy.listWrites(), pb.NewLeaseClient(proxy.connection)
	getError := func(_ any, err error) error { return err }
	requests["held read"] = func(key string) error { return getError(proxy.Get(ctx, key)) }
	requests["forwarded read"] = func(string) error { return getError(proxy.Get(ctx, "other")) }
	requests["read transaction"] = func(key string) error { return getError(proxy.Txn(ctx).Then(clientv3.OpGet(key)).Commit()) }
	requests["lease grant"] = func(string) error { return getError(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})) }
	requests["lease read"] = func(string) error { return getError(leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: 1})) }
	stop := cluster.startRequests(requests)
	for _, server := range []*localcluster.Server{
		&cluster.Members[0].Server, &cluster.Members[1].Server, &cluster.Members[2].Server, &parents[0].Server, &parents[1].Server,
	} {
		cluster.waitForRequests(200)
		require.NoError(t, errors.Join(server.Stop(), server.Start(), server.WaitUntilReady(ctx)))
	}
	require.NoError(t, errors.Join(stop()...))
	stream.receiveEvents(proxy.putValue("/test/end", "/test/end").Revision)
	cluster.RequireAcknowledgedWrites()
}

func TestProxyExecutesNoWriteTwice(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	memberLink, endpoints := clustertest.StartLink(t, linkemu.Config{}, cluster.GetEndpoints()...)
	proxyLink, endpoints := clustertest.StartLink(t, linkemu.Config{}, cluster.addProxyOf(endpoints...).ClientURL)
	proxy := cluster.addProxyOf(endpoints...)
	stream, stop := proxy.holdTestKeys(), cluster.startRequests(proxy.listWrites())
	for _, link := range slices.Repeat([]*linkemu.Link{memberLink, proxyLink}, 4) {
		cluster.waitForRequests(50)
		// The writes of this interval are executed, and their responses are lost.
		link.ToClients.Block()
		time.Sleep(100 * time.Millisecond)
		link.CloseConnections()
		link.Heal()
	}
	require.NotEmpty(t, stop())
	var last *clientv3.PutResponse
	processtest.WaitUntilSucceeds(t, func() (err error) {
		key := fmt.Sprint("/test/end", cluster.KeyCount.Add(1))
		last, err = proxy.Put(cluster.Context, key, key)
		return err
	})
	for _, event := range stream.receiveEvents(last.Header.Revision) {
		require.EqualValues(t, 1, event.Kv.Version, "version of %s", event.Kv.Key)
	}
	cluster.RequireAcknowledgedWrites()
}

func TestProxyWithoutLeaderEndsWatchesThatRequireOne(t *testing.T) {
	t.Parallel()
	for name, stoppedCount := range map[string]int{"no majority": 2, "no member": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{MemberCount: 3})
			proxy := cluster.addProxyOf(cluster.addProxyOf().ClientURL)
			ordinary, requiring := proxy.holdTestKeys(), proxy.openWatch(clientv3.WithRequireLeader(cluster.Context))
			cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members[:stoppedCount]...)
			_, err := proxy.Get(cluster.Context, "/test/a")
			require.Error(t, err)
			_, err = requiring.Recv()
			require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
			require.Error(t, proxy.CheckReady(cluster.Context))
			_, err = processtest.FetchURL(http.DefaultClient, proxy.MetricsURL+"/livez")
			require.NoError(t, err)

			for _, member := range cluster.Members[:stoppedCount] {
				require.NoError(t, member.Start())
			}
			cluster.WriteKeys(cluster.Members[0], 3)
			ordinary.receiveEvents(4)
		})
	}
}

func TestPurgeErasesSecretsFromProxies(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	link, endpoints := clustertest.StartLink(t, linkemu.Config{}, cluster.GetEndpoints()...)
	connected, disconnected, killed := cluster.addProxyOf(), cluster.addProxyOf(endpoints...), cluster.addProxyOf()
	proxies := []*testProxy{connected, cluster.addProxyOf(connected.ClientURL), disconnected, killed}
	secrets := map[string]string{"secret": processtest.NewRandomText(256)}
	connected.putValue("/test/a", secrets["secret"])
	// A proxy writes only full files.
	connected.putValue("/test/b", processtest.NewRandomText(300<<10))
	connected.putValue("/test/c", processtest.NewRandomText(300<<10))
	waitForSecrets := func(isExpected bool) {
		for _, proxy := range proxies {
			hasSecret := func() bool { return proxy.hasSecretOnDisk(t, secrets) }
			require.Eventually(t, func() bool { return hasSecret() == isExpected }, clustertest.Timeout, 10*time.Millisecond, proxy.Name)
		}
	}
	for _, proxy := range proxies {
		proxy.holdTestKeys()
	}
	waitForSecrets(true)
	link.Partition()
	require.NoError(t, killed.Kill())
	require.Empty(t, processtest.FindSecrets(t, killed.DataDirectory, secrets))
	revision := connected.putValue("/test/a", "public").Revision
	_, err := historypb.NewHistoryClient(connected.connection).Purge(cluster.Context, &historypb.PurgeRequest{Revision: revision})
	require.NoError(t, err)
	link.CloseConnections()
	link.Heal()
	require.NoError(t, killed.Start())
	waitForSecrets(false)
	for _, proxy := range proxies[:3] {
		proxy.waitForMetric("revstore_proxy_held_ranges 1")
		_, err = proxy.Get(cluster.Context, "/test/a", clientv3.WithRev(revision-1))
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
	}
	waitForSecrets(false)
}

func TestProxyFollowsRestoreFromBackup(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	member, proxy := cluster.Members[0], cluster.addProxyOf(cluster.addProxyOf().ClientURL)
	runRevctl := func(arguments ...string) {
		output, err := exec.CommandContext(cluster.Context, clustertest.BuildProgram(t, "revctl"), arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	proxy.holdTestKeys()
	responses := clustertest.NewProxyClient(t, proxy.Proxy).Watch(cluster.Context, "/test/a", clientv3.WithRev(proxy.putValue("/test/a", "saved").Revision+1))
	runRevctl("--endpoints", proxy.ClientURL, "snapshot", "save", path)
	proxy.putValue("/test/a", "lost")
	require.Len(t, (<-responses).Events, 1)
	require.NoError(t, member.Wipe())
	runRevctl("snapshot", "restore", path, "--data-dir", member.DataDirectory)
	require.NoError(t, member.Start())

	refused := <-responses
	require.ErrorIs(t, refused.Err(), rpctypes.ErrCompacted)
	processtest.WaitUntilSucceeds(t, func() error { _, err := proxy.Get(cluster.Context, "other"); return err })
	stream := proxy.holdTestKeys()
	response, err := proxy.Get(cluster.Context, "/test/a")
	require.NoError(t, err)
	require.Equal(t, "saved", string(response.Kvs[0].Value))
	stream.receiveEvents(proxy.putValue("/test/a", "new").Revision)
}

func TestProxyIgnoresEndpointOfAnotherCluster(t *testing.T) {
	t.Parallel()
	cluster, foreign := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	require.NoError(t, foreign.Stop())
	proxy := cluster.addProxyOf(slices.Concat(cluster.GetEndpoints(), foreign.GetEndpoints())...)
	stream := proxy.holdTestKeys()
	require.NoError(t, errors.Join(foreign.Members[0].Start(), foreign.WaitUntilReady(cluster.Context), cluster.Members[0].Stop()))
	_, err := proxy.Put(cluster.Context, "/test/a", "refused")
	require.Error(t, err)
	require.NoError(t, errors.Join(cluster.Members[0].Start(), proxy.WaitUntilReady(cluster.Context)))
	require.Len(t, stream.receiveEvents(proxy.putValue("/test/a", "accepted").Revision), 1)
}

func TestProxiesThatListEachOtherReturnToMember(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	member, first := cluster.Members[0], cluster.addProxyOf()
	second := cluster.addProxyOf(first.ClientURL)
	require.NoError(t, errors.Join(first.Stop(), first.Start("--endpoints="+strings.Join([]string{second.ClientURL, member.ClientURL}, ",")), second.WaitUntilReady(cluster.Context)))
	ordinary, requiring := second.holdTestKeys(), second.openWatch(clientv3.WithRequireLeader(cluster.Context))
	require.NoError(t, member.Kill())
	_, err := second.Put(cluster.Context, "/test/a", "refused")
	require.Error(t, err)
	_, err = requiring.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	require.NoError(t, errors.Join(member.Start(), second.WaitUntilReady(cluster.Context)))
	require.Len(t, ordinary.receiveEvents(second.putValue("/test/a", "accepted").Revision), 1)
}

func TestProxyRequiresMutualTLSOnBothSides(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{TLS: true})
	proxy := cluster.addProxyOf(cluster.addProxyOf().ClientURL)
	stream := proxy.holdTestKeys()
	stream.receiveEvents(proxy.putValue("/test/a", "value").Revision)

	authority, err := localcluster.NewAuthority()
	require.NoError(t, err)
	foreign, err := authority.IssueCertificate(t.TempDir())
	require.NoError(t, err)
	foreignTLS, err := foreign.LoadClientConfig()
	require.NoError(t, err)
	foreignTLS.RootCAs = proxy.ClientTLS.RootCAs
	for _, config := range []*tls.Config{foreignTLS, {RootCAs: proxy.ClientTLS.RootCAs}} {
		_, err = pb.NewKVClient(cluster.dialURL(proxy.ClientURL, credentials.NewTLS(config))).Range(cluster.Context, &pb.RangeRequest{Key: []byte("a")})
		require.Equal(t, codes.Unavailable, status.Code(err))
	}
	for _, flags := range [][]string{{"--cacert=" + foreign.CAFile}, {"--cert=" + foreign.CertFile, "--key=" + foreign.KeyFile}} {
		refused, err := cluster.PrepareProxy(localcluster.ProxyConfig{ExtraFlags: flags})
		require.NoError(t, err)
		require.NoError(t, refused.Start())
		processtest.WaitUntilLogged(t, refused.LogPath, "no upstream endpoint is available")
		require.Error(t, refused.CheckReady(cluster.Context))
		require.NoError(t, refused.Stop())
	}
}

func TestProxyShutdownEndsStreamsAndRemovesCopies(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	for _, isUpstreamPaused := range []bool{false, true} {
		proxy := cluster.addProxyOf()
		stream, stop := proxy.holdTestKeys(), cluster.startRequests(proxy.listWrites())
		cluster.waitForRequests(100)
		if isUpstreamPaused {
			require.NoError(t, cluster.Members[0].Pause())
		}
		require.NoError(t, errors.Join(proxy.Stop(), cluster.Members[0].Resume()))
		stop()
		var err error
		for err == nil {
			_, err = stream.Recv()
		}
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.NoDirExists(t, filepath.Join(proxy.DataDirectory, "proxy-ranges"))
	}
	cluster.RequireAcknowledgedWrites()
}

func TestProxyRefusesChainAboveHopLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	endpoints := cluster.GetEndpoints()
	var lastProxy *localcluster.Proxy
	for range 8 {
		lastProxy = cluster.addProxyOf(endpoints...).Proxy
		endpoints = []string{lastProxy.ClientURL}
	}
	refused, err := cluster.PrepareProxy(localcluster.ProxyConfig{Endpoints: endpoints})
	require.NoError(t, err)
	require.NoError(t, refused.Start())
	processtest.WaitUntilLogged(t, refused.LogPath, "check the endpoints for a cycle")

	// Each proxy has added its id, by which it would refuse the last one.
	states, err := deltapb.NewDeltaClient(clustertest.NewProxyClient(t, lastProxy).ActiveConnection()).Subscribe(cluster.Context)
	require.NoError(t, err)
	require.NoError(t, states.Send(&deltapb.SubscribeRequest{BarrierId: 1}))
	heartbeat, err := states.Recv()
	require.NoError(t, err)
	require.Len(t, heartbeat.GetState().GetProxyPath(), 8*8)

	// A cache serves nobody, so it is no further hop.
	cache, err := client.OpenCache(cluster.Context, client.CacheConfig{Endpoints: endpoints, Keys: client.SelectKey("a")})
	require.NoError(t, err)
	cache.Close()
}

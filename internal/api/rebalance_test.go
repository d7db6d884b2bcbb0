package api_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

func TestLinkReturnsToPreferredEndpointWithoutFailingCalls(t *testing.T) {
	servers, registries := map[string]*testServer{}, map[string]*prometheus.Registry{}
	var endpoints []url.URL
	for range 2 {
		registry := prometheus.NewRegistry()
		server := startTestServer(t, api.Config{Registry: registry})
		address := server.client.Endpoints()[0]
		servers[address], registries[address] = server, registry
		endpoints = append(endpoints, url.URL{Scheme: "http", Host: address})
	}
	// A new link dials its preferred endpoint first.
	var preferredAddress atomic.Pointer[string]
	var isPreferredUp atomic.Bool
	linkRegistry := prometheus.NewRegistry()
	link := relay.NewForwarder(upstream.Config{
		ListEndpoints: func() []url.URL { return endpoints },
		Dial: func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
			preferredAddress.CompareAndSwap(nil, &endpoint.Host)
			if endpoint.Host == *preferredAddress.Load() && !isPreferredUp.Load() {
				return nil, errors.New("connection refused")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host)
		},
		FailbackDelay: 20 * time.Millisecond, Logger: slog.New(slog.DiscardHandler), Registerer: linkRegistry,
	})
	var runner sync.WaitGroup
	runner.Go(func() { _ = link.Run(t.Context()) })
	t.Cleanup(runner.Wait)
	putKey := func() error {
		_, err := link.ForwardUnary(t.Context(), pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("a")}, false, 1<<20)
		return err
	}
	_, err := link.WaitForSession(t.Context())
	require.NoError(t, err)
	preferred, otherAddress := servers[*preferredAddress.Load()], endpoints[0].Host
	if servers[otherAddress] == preferred {
		otherAddress = endpoints[1].Host
	}
	other := servers[otherAddress]
	initialRevision := other.backend.store.GetRevision()

	other.backend.commitMutex.Lock()
	allowCommit := sync.OnceFunc(other.backend.commitMutex.Unlock)
	defer allowCommit()
	blockedResult := make(chan error, 1)
	go func() { blockedResult <- putKey() }()
	require.Eventually(t, func() bool { return getMetricSum(registries[otherAddress], "revstore_grpc_inline_calls_total") > 0 }, testTimeout, time.Millisecond)

	isPreferredUp.Store(true)
	require.Eventually(t, func() bool { return getMetricSum(linkRegistry, "revstore_upstream_returns_total") == 1 }, testTimeout, time.Millisecond)
	require.NoError(t, putKey())
	require.Equal(t, initialRevision+1, preferred.backend.store.GetRevision())

	// The connection of a failed session is closed after 2 s.
	require.Never(t, func() bool { return len(blockedResult) > 0 }, 2500*time.Millisecond, 10*time.Millisecond)
	allowCommit()
	require.NoError(t, <-blockedResult)
	require.Equal(t, initialRevision+1, other.backend.store.GetRevision())
}

func TestLinkLeavesServerWithoutLeader(t *testing.T) {
	requireLinkLeavesServer(t, (*testServer).removeLeader)
}

func TestLinkLeavesSlowServer(t *testing.T) {
	requireLinkLeavesServer(t, func(server *testServer) {
		server.backend.updateStatus(func(member *status.Status) { member.ShedsClients = true })
	})
}

func requireLinkLeavesServer(t *testing.T, injectFault func(*testServer)) {
	servers := map[uint64]*testServer{}
	var endpoints []url.URL
	for _, memberID := range []uint64{11, 12} {
		server := startTestServer(t, api.Config{})
		server.backend.updateStatus(func(member *status.Status) { member.MemberID = memberID })
		servers[memberID], endpoints = server, append(endpoints, url.URL{Scheme: "http", Host: server.client.Endpoints()[0]})
	}
	link := relay.NewForwarder(
		upstream.Config{ListEndpoints: func() []url.URL { return endpoints }, Logger: slog.New(slog.DiscardHandler)},
	)
	var runner sync.WaitGroup
	runner.Go(func() { _ = link.Run(t.Context()) })
	t.Cleanup(runner.Wait)
	_, err := link.WaitForSession(t.Context())
	require.NoError(t, err)

	firstID := link.GetStatus().MemberID
	injectFault(servers[firstID])
	require.Eventually(t, func() bool { return link.GetStatus().MemberID != firstID }, testTimeout, time.Millisecond)
	require.NotZero(t, link.GetStatus().LeaderID)
}

package api_test

import (
	"context"
	"log/slog"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const renewedLeaseID, renewedTTLSeconds = 1, 60

func newUpstreamConfig(servers ...*testServer) upstream.Config {
	var endpoints []url.URL
	for _, server := range servers {
		endpoints = append(endpoints, url.URL{Scheme: "http", Host: server.client.Endpoints()[0]})
	}
	return upstream.Config{ListEndpoints: func() []url.URL { return endpoints }, Logger: slog.New(slog.DiscardHandler)}
}

// startLinkToAny returns a link that has a session with one of servers.
func startLinkToAny(t *testing.T, servers ...*testServer) *upstream.Link {
	link := upstream.NewLink(newUpstreamConfig(servers...))
	go func() { _ = link.Run(t.Context()) }()
	_, err := link.WaitForSession(servers[0].ctx)
	require.NoError(t, err)
	return link
}

// startServerWithLease returns the member memberID, which has granted renewedLeaseID.
func startServerWithLease(t *testing.T, config api.Config, memberID uint64) *testServer {
	server := startTestServer(t, config)
	server.backend.updateStatus(func(member *status.Status) { member.MemberID = memberID })
	_, err := pb.NewLeaseClient(server.connection).LeaseGrant(server.ctx, &pb.LeaseGrantRequest{ID: renewedLeaseID, TTL: renewedTTLSeconds})
	require.NoError(t, err)
	return server
}

func (s *testServer) openRenewalStream(t *testing.T) pb.Lease_LeaseKeepAliveClient {
	stream, err := pb.NewLeaseClient(s.connection).LeaseKeepAlive(s.ctx)
	require.NoError(t, err)
	return stream
}

// requireRenewals renews renewedLeaseID and an absent lease in alternation.
func requireRenewals(t *testing.T, stream pb.Lease_LeaseKeepAliveClient) {
	const renewalCount = 10
	for index := range int64(renewalCount) {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID + index%2}) // Recv returns the status.
	}
	for index := range int64(renewalCount) {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, []int64{renewedLeaseID + index%2, renewedTTLSeconds * (1 - index%2)}, []int64{response.ID, response.TTL})
	}
}

func suspendCommits(t *testing.T, server *testServer) {
	server.backend.commitMutex.Lock()
	t.Cleanup(server.backend.commitMutex.Unlock)
}

// isolateMember makes the next command of server wait until the end of the test, and later ones time out.
func isolateMember(t *testing.T, server *testServer) {
	server.backend.catchUp.Store(new(func() { <-t.Context().Done() }))
	server.removeLeader()
}

func TestAnotherMemberRenewsWhatThisOneCannot(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *testServer){
		"refused":     func(_ *testing.T, server *testServer) { server.backend.isOverloaded.Store(true) },
		"not applied": suspendCommits,
		"not serving": func(_ *testing.T, server *testServer) { server.setServing(false) },
	} {
		t.Run(name, func(t *testing.T) {
			config := newUpstreamConfig(startServerWithLease(t, api.Config{}, 2))
			standby, renewer := &upstream.Standby{Config: config}, upstream.NewMemberRenewer(config)
			t.Cleanup(standby.Close)
			t.Cleanup(renewer.Close)
			faulty := startServerWithLease(t, api.Config{Forwarder: standby, FallbackRenewer: renewer}, 1)
			earlier := faulty.openRenewalStream(t)
			requireRenewals(t, earlier)
			injectFault(t, faulty)
			// A new link refuses calls if a loaded machine delays its first session.
			require.Eventually(t, func() bool {
				_, err := faulty.client.KeepAliveOnce(faulty.ctx, renewedLeaseID)
				return err == nil
			}, testTimeout, observationPeriod)
			requireRenewals(t, earlier)
			for range 2 * maxForwardedStreamCount {
				later := faulty.openRenewalStream(t)
				if name != "not applied" { // Each would wait for its fallback.
					requireRenewals(t, later)
				}
			}
			requireRenewals(t, faulty.openRenewalStream(t))
		})
	}
}

func TestMemberWithoutLeaderEndsStreamWithUnansweredRenewal(t *testing.T) {
	server := startServerWithLease(t, api.Config{}, 1)
	isolateMember(t, server)
	stream := server.openRenewalStream(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	_, err := stream.Recv()
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	require.ErrorContains(t, err, "reaches no leader")
}

func startRenewingProxy(t *testing.T, members ...*testServer) (*testServer, *upstream.Link) {
	link := startLinkToAny(t, members...)
	fallback := link.NewFallbackRenewer()
	t.Cleanup(fallback.Close)
	return startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link, Renewer: link.NewRenewer(), FallbackRenewer: fallback}), link
}

func TestRenewalsOfAllClientsOfProxyShareOneUpstreamStream(t *testing.T) {
	const maxCallCount = 4
	config := api.Config{Tuning: api.Tuning{ConnectionOptions: grpcserver.ConnectionOptions{MaxCallCount: maxCallCount}}}
	proxy, _ := startRenewingProxy(t, startServerWithLease(t, config, 1))
	for range 4 * maxCallCount {
		requireRenewals(t, proxy.openRenewalStream(t))
	}
	_, err := pb.NewLeaseClient(proxy.connection).LeaseGrant(proxy.ctx, &pb.LeaseGrantRequest{TTL: renewedTTLSeconds})
	require.NoError(t, err)
}

func TestRenewalStreamOfProxyOutlastsItsMember(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *testServer){
		"graceful stop": func(t *testing.T, server *testServer) {
			ctx, cancel := context.WithTimeout(t.Context(), observationPeriod)
			defer cancel()
			server.Shutdown(ctx)
		},
		"partition": isolateMember,
	} {
		t.Run(name, func(t *testing.T) {
			members := []*testServer{startServerWithLease(t, api.Config{}, 1), startServerWithLease(t, api.Config{}, 2)}
			proxy, link := startRenewingProxy(t, members...)
			stream := proxy.openRenewalStream(t)
			requireRenewals(t, stream)
			injectFault(t, members[link.GetStatus().MemberID-1])
			requireRenewals(t, stream)
		})
	}
}

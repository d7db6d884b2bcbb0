package api_test

import (
	"context"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/relay"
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
func startLinkToAny(t *testing.T, servers ...*testServer) *relay.Forwarder {
	link := relay.NewForwarder(newUpstreamConfig(servers...))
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
			standby, renewer := &relay.PeerForwarder{Config: config}, relay.NewMemberRenewer(config)
			t.Cleanup(standby.Close)
			t.Cleanup(renewer.Close)
			faulty := startServerWithLease(t, api.Config{Forwarder: standby, Renewer: renewer}, 1)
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

func startRenewingProxy(t *testing.T, members ...*testServer) (*testServer, *relay.Forwarder) {
	link := startLinkToAny(t, members...)
	return startProxyOnLink(t, link), link
}

func startProxyOnLink(t *testing.T, link *relay.Forwarder) *testServer {
	renewer := link.NewRenewer()
	t.Cleanup(renewer.Close)
	return startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link, Renewer: renewer})
}

func TestRenewalsOfAllClientsOfProxyLeaveUpstreamStreamsForOtherCalls(t *testing.T) {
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

// mutedConnection discards what it receives while isMuted is set.
type mutedConnection struct {
	net.Conn
	isMuted *atomic.Bool
}

func (c mutedConnection) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := c.Conn.Read(buffer)
		if err != nil || !c.isMuted.Load() {
			return byteCount, err
		}
	}
}

// startDisconnectedProxy returns a proxy that has found out that it reaches no leader.
func startDisconnectedProxy(t *testing.T) *testServer {
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Renewer: &connectingRenewer{}})
	requireRedirect(t, proxy)
	return proxy
}

func TestRenewalStreamSkipsDisconnectedProxyInSameAttempt(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	proxy := startDisconnectedProxy(t)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.getAddress(), proxy.getAddress()}, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer client.Close()
	_, err = member.client.Put(member.ctx, "a", "") // The revisions then identify the servers.
	require.NoError(t, err)
	// The round robin includes an endpoint once its connection is ready.
	for answered := map[int64]bool{}; len(answered) < 2; {
		response, err := client.Get(member.ctx, "a")
		require.NoError(t, err)
		answered[response.Header.Revision] = true
	}
	for range 4 {
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(member.ctx)
		require.NoError(t, err)
		requireRenewals(t, stream)
	}
}

func TestProxyThatReachesNoLeaderEndsStreamWithUnansweredRenewal(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	var isMuted atomic.Bool
	link, _ := startLink(t, upstream.Config{Dial: func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host)
		return mutedConnection{connection, &isMuted}, err
	}}, member.getAddress())
	stream := startProxyOnLink(t, link).openRenewalStream(t)
	requireRenewals(t, stream)
	isMuted.Store(true)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	_, err := stream.Recv()
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	require.ErrorContains(t, err, "reaches no leader")
}

// startRenewal returns a channel with the member ID of each result of a renewal of renewedLeaseID, or 0 for an error.
func startRenewal(t *testing.T, renewer *relay.Renewer) <-chan uint64 {
	memberIDs := make(chan uint64, 8)
	renewer.RenewLease(t.Context(), &pb.LeaseKeepAliveRequest{ID: renewedLeaseID}, func(response *pb.LeaseKeepAliveResponse, _ error) {
		memberIDs <- response.GetHeader().GetMemberId()
	})
	return memberIDs
}

func receiveMemberID(t *testing.T, memberIDs <-chan uint64) uint64 {
	require.Eventually(t, func() bool { return len(memberIDs) > 0 }, testTimeout, time.Millisecond, "the renewal has no result")
	return <-memberIDs
}

// startMemberRenewer returns a Renewer that has a session with the member memberID.
func startMemberRenewer(t *testing.T, config upstream.Config) (renewer *relay.Renewer, memberID uint64) {
	renewer = relay.NewMemberRenewer(config)
	t.Cleanup(renewer.Close)
	// A new link refuses calls if a loaded machine delays its first session.
	require.Eventually(t, func() bool {
		memberID = <-startRenewal(t, renewer)
		return memberID != 0
	}, testTimeout, time.Millisecond)
	return renewer, memberID
}

func TestFallbackLeavesMembersThatDoNotAnswerRenewals(t *testing.T) {
	const memberCount = 3
	var members []*testServer
	for index := range uint64(memberCount) {
		members = append(members, startServerWithLease(t, api.Config{}, index+1))
	}
	renewer, selectedID := startMemberRenewer(t, newUpstreamConfig(members...))
	healthyID := selectedID%memberCount + 1
	for index, member := range members {
		if uint64(index+1) != healthyID {
			suspendCommits(t, member)
		}
	}
	require.Equal(t, healthyID, receiveMemberID(t, startRenewal(t, renewer)))
}

func TestRenewalThatTwoStreamsAnswerHasOneResult(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	renewer, _ := startMemberRenewer(t, newUpstreamConfig(member))
	member.backend.commitMutex.Lock()
	resumeCommits := sync.OnceFunc(member.backend.commitMutex.Unlock)
	t.Cleanup(resumeCommits)
	initialCount := member.backend.queuedProposalCount.Load()
	results := startRenewal(t, renewer)
	require.Eventually(t, func() bool {
		return member.backend.queuedProposalCount.Load() >= initialCount+2
	}, testTimeout, time.Millisecond)
	resumeCommits()
	require.EqualValues(t, 1, receiveMemberID(t, results))
	require.EqualValues(t, 1, receiveMemberID(t, startRenewal(t, renewer)))
	require.Empty(t, results)
}

// droppingConnection discards what it is to send while dropsRequests is set.
type droppingConnection struct {
	net.Conn
	dropsRequests *atomic.Bool
}

func (c droppingConnection) Write(buffer []byte) (int, error) {
	if c.dropsRequests.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

func TestProxyWhoseRequestsAreLostEndsStreamWithUnansweredRenewal(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	var dropsRequests atomic.Bool
	link, _ := startLink(t, upstream.Config{Dial: func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host)
		return droppingConnection{connection, &dropsRequests}, err
	}}, member.getAddress())
	proxy := startProxyOnLink(t, link)
	dropsRequests.Store(true)
	requireRedirect(t, proxy)
}

func TestChainOfProxiesAddsOneCopyOfFailedRenewalPerHop(t *testing.T) {
	const proxyCount = 3
	member := startServerWithLease(t, api.Config{}, 1)
	last := member
	for range proxyCount {
		last, _ = startRenewingProxy(t, last)
	}
	member.backend.isOverloaded.Store(true)
	stream := last.openRenewalStream(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	_, err := stream.Recv()
	require.Equal(t, codes.ResourceExhausted, grpcstatus.Code(err))
	require.LessOrEqual(t, int(member.backend.refusalCount.Load()), proxyCount+1)
}

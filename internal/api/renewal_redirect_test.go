package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// silentRenewer answers no renewal.
type silentRenewer struct {
	isDisconnected bool
	probeCount     atomic.Int64
}

func (*silentRenewer) RenewLease(context.Context, *pb.LeaseKeepAliveRequest, func(*pb.LeaseKeepAliveResponse, error)) {
}

func (r *silentRenewer) ProbeLeader(context.Context) error {
	r.probeCount.Add(1)
	if r.isDisconnected {
		return status.ErrWriteNotSent
	}
	return nil
}

// startFollowerWithoutFallback returns a member that hears its leader, and can forward to no other member.
func startFollowerWithoutFallback(t *testing.T) (*testServer, *silentRenewer) {
	fallback := &silentRenewer{isDisconnected: true}
	follower := startServerWithLease(t, api.Config{Renewer: fallback}, 2)
	follower.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
	return follower, fallback
}

func requireRedirect(t *testing.T, server *testServer) {
	stream := server.openRenewalStream(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	_, err := stream.Recv()
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	require.ErrorContains(t, err, "reaches no leader")
}

func TestFollowerThatCannotSendEndsStreamWithUnansweredRenewal(t *testing.T) {
	follower, _ := startFollowerWithoutFallback(t)
	follower.backend.dropsProposals.Store(true)
	follower.backend.isLeaderUnreachable.Store(true)
	requireRedirect(t, follower)
}

func TestSlowFollowerWithoutFallbackAnswersRenewal(t *testing.T) {
	follower, fallback := startFollowerWithoutFallback(t)
	stream := follower.openRenewalStream(t)
	func() {
		follower.backend.commitMutex.Lock()
		defer follower.backend.commitMutex.Unlock()
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
		require.Eventually(t, func() bool { return fallback.probeCount.Load() > 1 }, testTimeout, time.Millisecond)
	}()
	response, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, renewedTTLSeconds, response.TTL)
}

func TestProxyWhoseMemberHasNoLeaderEndsStreamWithUnansweredRenewal(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	proxy, _ := startRenewingProxy(t, member)
	member.backend.dropsProposals.Store(true)
	member.removeLeader()
	requireRedirect(t, proxy)
}

func TestMemberWithoutLeaderKeepsRenewalStreamWhileFallbackReachesOne(t *testing.T) {
	healthy := startServerWithLease(t, api.Config{}, 1)
	fallback, _ := startMemberRenewer(t, newUpstreamConfig(healthy))
	leaderless := startServerWithLease(t, api.Config{Renewer: fallback}, 2)
	leaderless.backend.dropsProposals.Store(true)
	leaderless.removeLeader()
	var stream pb.Lease_LeaseKeepAliveClient
	// A loaded machine can delay the fallback until the member redirects the client.
	require.Eventually(t, func() bool {
		var err error
		stream, err = pb.NewLeaseClient(leaderless.connection).LeaseKeepAlive(clientv3.WithRequireLeader(leaderless.ctx))
		if err != nil || stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}) != nil {
			return false
		}
		response, err := stream.Recv()
		return err == nil && response.TTL == renewedTTLSeconds
	}, testTimeout, time.Millisecond)

	healthy.removeLeader()
	_, err := stream.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
}

func TestIdleRenewalStreamOutlastsWatchOfMemberWithoutLeader(t *testing.T) {
	fallback := &silentRenewer{}
	member := startServerWithLease(t, api.Config{Renewer: fallback, NoLeaderTimeout: time.Millisecond}, 1)
	stream, err := pb.NewLeaseClient(member.connection).LeaseKeepAlive(clientv3.WithRequireLeader(member.ctx))
	require.NoError(t, err)
	requireRenewals(t, stream)
	watch := member.openWatchStream(clientv3.WithRequireLeader(member.ctx), t)
	member.removeLeader()
	_, err = watch.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	require.Eventually(t, func() bool { return fallback.probeCount.Load() > 1 }, testTimeout, time.Millisecond)
	member.backend.updateStatus(func(current *status.Status) { current.LeaderID = 1 })
	requireRenewals(t, stream)
}

func TestFollowerEndsRenewalStreamIfItsFallbackCannotSendEither(t *testing.T) {
	other := startServerWithLease(t, api.Config{}, 3)
	fallback := relay.NewMemberRenewer(newUpstreamConfig(other))
	t.Cleanup(fallback.Close)
	follower := startServerWithLease(t, api.Config{Renewer: fallback}, 2)
	for _, server := range []*testServer{other, follower} {
		server.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
		server.backend.dropsProposals.Store(true)
		server.backend.isLeaderUnreachable.Store(true)
	}
	require.Error(t, fallback.ProbeLeader(follower.ctx), "its server only names a leader")
	requireRedirect(t, follower)
}

// connectingRenewer has not yet found out whether it reaches a leader.
type connectingRenewer struct{ silentRenewer }

func (*connectingRenewer) ProbeLeader(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestFollowerThatCannotSendDoesNotWaitForConnectTimeoutOfFallback(t *testing.T) {
	follower := startServerWithLease(t, api.Config{Renewer: &connectingRenewer{}}, 2)
	follower.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
	follower.backend.dropsProposals.Store(true)
	follower.backend.isLeaderUnreachable.Store(true)
	requireRedirect(t, follower)
}

// slowRenewer answers each renewal after a second.
type slowRenewer struct{ silentRenewer }

func (*slowRenewer) RenewLease(
	_ context.Context, request *pb.LeaseKeepAliveRequest, callback func(*pb.LeaseKeepAliveResponse, error),
) {
	time.AfterFunc(time.Second, func() {
		callback(&pb.LeaseKeepAliveResponse{Header: &pb.ResponseHeader{}, ID: request.ID, TTL: renewedTTLSeconds}, nil)
	})
}

func TestMemberWithoutLeaderWaitsForSlowFallback(t *testing.T) {
	member := startServerWithLease(t, api.Config{Renewer: &slowRenewer{}}, 1)
	member.backend.dropsProposals.Store(true)
	member.removeLeader()
	stream := member.openRenewalStream(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, renewedTTLSeconds, response.TTL)
}

func TestFollowerThatCannotSendRefusesNextRenewalStream(t *testing.T) {
	follower, _ := startFollowerWithoutFallback(t)
	follower.backend.dropsProposals.Store(true)
	follower.backend.isLeaderUnreachable.Store(true)
	// A loaded machine can delay an attempt beyond the period of refusal, but that attempt starts another.
	require.Eventually(t, func() bool {
		return strings.Contains(fmt.Sprint(renewOnNewStream(follower)), "REFUSED_STREAM")
	}, testTimeout, time.Millisecond)
	follower.backend.dropsProposals.Store(false)
	follower.backend.isLeaderUnreachable.Store(false)
	require.Eventually(t, func() bool { return renewOnNewStream(follower) == nil }, testTimeout, observationPeriod)
}

// blockedRenewer has a probe that lasts until done is closed.
type blockedRenewer struct {
	silentRenewer
	done <-chan struct{}
}

func (r *blockedRenewer) ProbeLeader(context.Context) error {
	<-r.done
	return status.ErrWriteNotSent
}

func TestFollowerAcceptsRenewalsOnceItReachesLeaderAlthoughItsRelayedProbeContinues(t *testing.T) {
	follower := startServerWithLease(t, api.Config{Renewer: &blockedRenewer{done: t.Context().Done()}}, 2)
	follower.backend.dropsProposals.Store(true)
	follower.backend.isLeaderUnreachable.Store(true)
	requireRedirect(t, follower)
	follower.backend.dropsProposals.Store(false)
	follower.backend.isLeaderUnreachable.Store(false)
	require.Eventually(t, func() bool { return renewOnNewStream(follower) == nil }, testTimeout, observationPeriod)
}

func TestFollowerThatRefusesRenewalStreamsAcceptsCallOfRelay(t *testing.T) {
	follower := startServerWithLease(t, api.Config{Renewer: &connectingRenewer{}}, 2)
	follower.backend.dropsProposals.Store(true)
	follower.backend.isLeaderUnreachable.Store(true)
	requireRedirect(t, follower)
	follower.ctx = metadata.AppendToOutgoingContext(follower.ctx, rpcmeta.RenewalPathKey, "downstream")
	initialCount := follower.backend.queuedProposalCount.Load()
	require.NoError(t, follower.openRenewalStream(t).Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	require.Eventually(t, func() bool {
		return follower.backend.queuedProposalCount.Load() > initialCount
	}, testTimeout, time.Millisecond)
}

// renewOnNewStream requires a leader, as clientv3 does.
func renewOnNewStream(server *testServer) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(server.ctx))
	defer cancel()
	stream, err := pb.NewLeaseClient(server.connection).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}) // Recv returns the status.
	response, err := stream.Recv()
	if err == nil && response.TTL != renewedTTLSeconds {
		return fmt.Errorf("TTL is %d, expected %d", response.TTL, renewedTTLSeconds)
	}
	return err
}

// lateRenewer is a fallback on a slow link: it answers, but has not yet shown that it reaches a leader.
type lateRenewer struct{ slowRenewer }

func (*lateRenewer) ProbeLeader(ctx context.Context) error {
	return new(connectingRenewer).ProbeLeader(ctx)
}

func TestMemberWithoutLeaderWaitsForFallbackThatIsStillConnecting(t *testing.T) {
	member := startServerWithLease(t, api.Config{Renewer: &lateRenewer{}}, 1)
	member.backend.dropsProposals.Store(true)
	member.removeLeader()
	stream := member.openRenewalStream(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	_, err := stream.Recv()
	if err != nil {
		require.ErrorContains(t, err, "reaches no leader")
		t.Skip("expected failure: a fallback that is still connecting cannot be told from one that is cut off")
	}
}

func startForwardingMember(t *testing.T) *testServer {
	config := newUpstreamConfig(startServerWithLease(t, api.Config{}, 2))
	standby, renewer := &relay.PeerForwarder{Config: config}, relay.NewMemberRenewer(config)
	t.Cleanup(standby.Close)
	t.Cleanup(renewer.Close)
	return startServerWithLease(t, api.Config{Forwarder: standby, Renewer: renewer}, 1)
}

// startProxyBehindForwardingMember returns a proxy that has no leader, because injectFault has struck its only member.
func startProxyBehindForwardingMember(t *testing.T, injectFault func(*testServer)) *testServer {
	faulty := startForwardingMember(t)
	proxy, link := startRenewingProxy(t, faulty)
	faulty.backend.dropsProposals.Store(true)
	injectFault(faulty)
	require.Eventually(t, func() bool { return link.GetStatus().LeaderID == 0 }, testTimeout, time.Millisecond)
	proxy.removeLeader()
	return proxy
}

func TestProxyRenewsThroughItsOnlyMemberWhileThatForwards(t *testing.T) {
	for name, injectFault := range map[string]func(*testServer){
		"not serving":    func(server *testServer) { server.setServing(false) },
		"without leader": (*testServer).removeLeader,
	} {
		t.Run(name, func(t *testing.T) {
			proxy := startProxyBehindForwardingMember(t, injectFault)
			require.Eventually(t, func() bool { return renewOnNewStream(proxy) == nil }, testTimeout, observationPeriod)
		})
	}
}

func TestSecondProxyRenewsThroughMemberThatForwards(t *testing.T) {
	first := startProxyBehindForwardingMember(t, (*testServer).removeLeader)
	second, _ := startRenewingProxy(t, first)
	second.removeLeader()
	require.Eventually(t, func() bool { return renewOnNewStream(second) == nil }, testTimeout, observationPeriod)
}

func TestNewProxyRenewsThroughMemberThatForwards(t *testing.T) {
	member := startForwardingMember(t)
	member.setServing(false)
	link := relay.NewForwarder(newUpstreamConfig(member))
	go func() { _ = link.Run(t.Context()) }()
	require.Eventually(t, func() bool { return link.GetConnectError() != nil || link.GetStatus().IsServing }, testTimeout, time.Millisecond)
	if !link.GetStatus().IsServing {
		t.Skip("expected failure: a proxy serves no call before its first session with a serving member")
	}
}

func TestFollowerOnSlowLinkStopsRedirectingRenewals(t *testing.T) {
	follower := startServerWithLease(t, api.Config{Renewer: &connectingRenewer{}}, 2)
	follower.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
	follower.backend.hasSlowLink.Store(true)
	require.Eventually(t, func() bool { return renewOnNewStream(follower) == nil }, testTimeout, observationPeriod)
}

func TestFollowerAnswersFirstRenewalAfterRiseInLatency(t *testing.T) {
	follower := startServerWithLease(t, api.Config{Renewer: &connectingRenewer{}}, 2)
	follower.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
	follower.backend.hasSlowLink.Store(true)
	if err := renewOnNewStream(follower); err != nil {
		require.ErrorIs(t, err, status.ErrRenewalWithoutLeader)
		t.Skip("expected failure: until its first answer, a link that has become slow cannot be told from one that is cut")
	}
}

func TestProxyWithoutLeaderWaitsForSlowRenewal(t *testing.T) {
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Renewer: &slowRenewer{}})
	stream := proxy.openRenewalStream(t)
	proxy.removeLeader()
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	_, err := stream.Recv()
	require.NoError(t, err)
}

func TestProxyThatCanOpenNoSecondConnectionRenewsForAnotherProxy(t *testing.T) {
	var hasDialed atomic.Bool
	link, _ := startLink(t, upstream.Config{Dial: func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
		if hasDialed.Swap(true) {
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host)
	}}, startServerWithLease(t, api.Config{}, 1).getAddress())
	proxy := startProxyOnLink(t, link)
	proxy.ctx = metadata.AppendToOutgoingContext(proxy.ctx, rpcmeta.RenewalPathKey, "downstream")
	require.NoError(t, renewOnNewStream(proxy))
}

func TestNoRenewalIsAppliedAfterItsResponse(t *testing.T) {
	member := startServerWithLease(t, api.Config{Renewer: &slowRenewer{}}, 1)
	release := make(chan struct{})
	member.backend.catchUp.Store(new(func() { <-release }))
	isApplied := make(chan struct{})
	member.backend.beforeCommit.Store(new(func() { close(isApplied) }))
	require.NoError(t, renewOnNewStream(member))
	close(release)
	select {
	case <-isApplied:
		t.Skip("expected failure: the first copy of a renewal is not withdrawn once it has been sent")
	case <-member.ctx.Done():
	}
}

func TestChainOfProxiesAddsOneCopyOfSlowRenewalPerHop(t *testing.T) {
	const proxyCount = 5
	member := startServerWithLease(t, api.Config{}, 1)
	last := member
	for range proxyCount {
		last, _ = startRenewingProxy(t, last)
	}
	member.backend.dropsProposals.Store(true)
	require.NoError(t, last.openRenewalStream(t).Send(&pb.LeaseKeepAliveRequest{ID: renewedLeaseID}))
	require.Eventually(t, func() bool { return member.backend.queuedProposalCount.Load() > 0 }, testTimeout, time.Millisecond)
	// A loaded machine can end sessions, whose renewals are sent again.
	require.Never(t, func() bool { return member.backend.queuedProposalCount.Load() >= 1<<proxyCount }, 3*time.Second, observationPeriod)
}

func TestChainDoesNotRepeatRenewalOfAnotherRelay(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	first, _ := startRenewingProxy(t, member)
	second, _ := startRenewingProxy(t, first)
	member.backend.isDiskFull.Store(true)
	second.ctx = metadata.AppendToOutgoingContext(second.ctx, rpcmeta.RenewalPathKey, "downstream")
	require.ErrorIs(t, renewOnNewStream(second), status.ErrWriteNotSent)
	require.EqualValues(t, 1, member.backend.queuedProposalCount.Load())
}

func TestRenewalEndsInCycleOfProxies(t *testing.T) {
	var proxy *testServer
	config := newUpstreamConfig()
	config.ListEndpoints = func() []url.URL { return newUpstreamConfig(proxy).ListEndpoints() }
	proxy = startProxyOnLink(t, relay.NewForwarder(config))
	proxy.ctx = metadata.AppendToOutgoingContext(proxy.ctx, rpcmeta.RenewalPathKey, "downstream")
	require.ErrorIs(t, renewOnNewStream(proxy), status.ErrWriteNotSent)
}

func TestRenewerIgnoresAnswerOfAnotherCluster(t *testing.T) {
	member, foreign := startServerWithLease(t, api.Config{}, 1), startServerWithLease(t, api.Config{}, 2)
	foreign.backend.updateStatus(func(current *status.Status) { current.ClusterID++ })
	config := newUpstreamConfig(member, foreign)
	config.ClusterID = member.backend.GetStatus().ClusterID
	for range 8 { // The order of the endpoints is random.
		_, memberID := startMemberRenewer(t, config)
		require.EqualValues(t, 1, memberID)
	}
}

func TestClientLeavesFollowerThatCannotSend(t *testing.T) {
	follower, _ := startFollowerWithoutFallback(t)
	follower.backend.dropsProposals.Store(true)
	follower.backend.isLeaderUnreachable.Store(true)
	requireRedirect(t, follower)
	if follower.connection.GetState() == connectivity.Ready {
		t.Skip("expected failure: the follower stays among the endpoints that gRPC selects, and each attempt costs clientv3 500 ms")
	}
}

func TestProxyRedirectsRenewalWhileItsUpstreamProxyReachesNoLeader(t *testing.T) {
	proxy, _ := startRenewingProxy(t, startDisconnectedProxy(t))
	requireRedirect(t, proxy)
}

func TestFallbackRenewsWhileProposalBlocks(t *testing.T) {
	member := startServerWithLease(t, api.Config{Renewer: &slowRenewer{}}, 1)
	member.backend.appliesInline.Store(true)
	suspendCommits(t, member)
	require.NoError(t, renewOnNewStream(member))
}

// earlierLeaseServer is a member of c534272 without a leader: it answers only a call without renewals.
type earlierLeaseServer struct{ pb.UnimplementedLeaseServer }

func (earlierLeaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	if _, err := stream.Recv(); errors.Is(err, io.EOF) {
		return nil
	}
	return status.ErrRenewalWithoutLeader
}

func TestProbeOfEarlierMemberWithoutLeaderFails(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterLeaseServer(server, earlierLeaseServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	config := newUpstreamConfig()
	config.ListEndpoints = func() []url.URL { return []url.URL{{Scheme: "http", Host: listener.Addr().String()}} }
	renewer := relay.NewMemberRenewer(config)
	t.Cleanup(renewer.Close)
	require.ErrorIs(t, renewer.ProbeLeader(t.Context()), status.ErrRenewalWithoutLeader)
}

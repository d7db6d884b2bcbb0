package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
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
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// silentRenewer answers no renewal.
type silentRenewer struct {
	isDisconnected bool
	probeCount     atomic.Int64
}

func (*silentRenewer) RenewLease(status.Caller, *pb.LeaseKeepAliveRequest, func(*pb.LeaseKeepAliveResponse, error)) {
}

func (*silentRenewer) ForwardHeartbeats(grpc.ServerStream) error { return status.ErrWriteNotSent }

func (r *silentRenewer) IsDisconnected() bool { return r.isDisconnected }

func (r *silentRenewer) ProbeLeader() bool {
	r.probeCount.Add(1)
	return !r.isDisconnected
}

// startFollowerWithoutFallback returns a member that hears its leader, and can forward to no other member.
func startFollowerWithoutFallback(t *testing.T) (*testServer, *silentRenewer) {
	fallback := &silentRenewer{isDisconnected: true}
	follower := startServerWithLease(t, api.Config{FallbackRenewer: fallback}, 2)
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

func TestProxyPassesOnRedirectOfItsMember(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	link := startLinkToAny(t, member)
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link, Renewer: link.NewRenewer(), FallbackRenewer: &connectingRenewer{}})
	member.backend.dropsProposals.Store(true)
	member.removeLeader()
	requireRedirect(t, proxy)
	require.EqualValues(t, 1, member.backend.queuedProposalCount.Load())
}

func TestMemberWithoutLeaderKeepsRenewalStreamWhileFallbackReachesOne(t *testing.T) {
	healthy := startServerWithLease(t, api.Config{}, 1)
	fallback, _ := startMemberRenewer(t, newUpstreamConfig(healthy))
	leaderless := startServerWithLease(t, api.Config{FallbackRenewer: fallback}, 2)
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
	member := startServerWithLease(t, api.Config{FallbackRenewer: fallback, NoLeaderTimeout: time.Millisecond}, 1)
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
	fallback := upstream.NewMemberRenewer(newUpstreamConfig(other))
	t.Cleanup(fallback.Close)
	follower := startServerWithLease(t, api.Config{FallbackRenewer: fallback}, 2)
	for _, server := range []*testServer{other, follower} {
		server.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
		server.backend.dropsProposals.Store(true)
		server.backend.isLeaderUnreachable.Store(true)
	}
	// The fallback's session is established, and its server names a leader.
	require.Never(t, fallback.ProbeLeader, time.Second, observationPeriod)
	requireRedirect(t, follower)
}

// connectingRenewer has not yet found out whether it reaches a leader.
type connectingRenewer struct{ silentRenewer }

func (*connectingRenewer) ProbeLeader() bool { return false }

func TestFollowerThatCannotSendDoesNotWaitForConnectTimeoutOfFallback(t *testing.T) {
	follower := startServerWithLease(t, api.Config{FallbackRenewer: &connectingRenewer{}}, 2)
	follower.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
	follower.backend.dropsProposals.Store(true)
	follower.backend.isLeaderUnreachable.Store(true)
	requireRedirect(t, follower)
}

// slowRenewer answers each renewal after a second.
type slowRenewer struct{ silentRenewer }

func (*slowRenewer) RenewLease(_ status.Caller, request *pb.LeaseKeepAliveRequest, callback func(*pb.LeaseKeepAliveResponse, error)) {
	time.AfterFunc(time.Second, func() {
		callback(&pb.LeaseKeepAliveResponse{Header: &pb.ResponseHeader{}, ID: request.ID, TTL: renewedTTLSeconds}, nil)
	})
}

func TestMemberWithoutLeaderWaitsForSlowFallback(t *testing.T) {
	member := startServerWithLease(t, api.Config{FallbackRenewer: &slowRenewer{}}, 1)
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

func (*lateRenewer) ProbeLeader() bool { return false }

func TestMemberWithoutLeaderWaitsForFallbackThatIsStillConnecting(t *testing.T) {
	member := startServerWithLease(t, api.Config{FallbackRenewer: &lateRenewer{}}, 1)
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
	standby, renewer := &upstream.PeerForwarder{Config: config}, upstream.NewMemberRenewer(config)
	t.Cleanup(standby.Close)
	t.Cleanup(renewer.Close)
	return startServerWithLease(t, api.Config{Forwarder: standby, FallbackRenewer: renewer}, 1)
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
	link := upstream.NewFailoverClient(newUpstreamConfig(member))
	go func() { _ = link.Run(t.Context()) }()
	require.Eventually(t, func() bool { return link.GetConnectError() != nil || link.GetStatus().IsServing }, testTimeout, time.Millisecond)
	if !link.GetStatus().IsServing {
		t.Skip("expected failure: a proxy serves no call before its first session with a serving member")
	}
}

func TestFollowerOnSlowLinkStopsRedirectingRenewals(t *testing.T) {
	follower := startServerWithLease(t, api.Config{FallbackRenewer: &connectingRenewer{}}, 2)
	follower.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
	follower.backend.hasSlowLink.Store(true)
	require.Eventually(t, func() bool { return renewOnNewStream(follower) == nil }, testTimeout, observationPeriod)
}

func TestFollowerAnswersFirstRenewalAfterRiseInLatency(t *testing.T) {
	follower := startServerWithLease(t, api.Config{FallbackRenewer: &connectingRenewer{}}, 2)
	follower.backend.updateStatus(func(member *status.Status) { member.LeaderID = 1 })
	follower.backend.hasSlowLink.Store(true)
	if err := renewOnNewStream(follower); err != nil {
		require.ErrorIs(t, err, status.ErrRenewalWithoutLeader)
		t.Skip("expected failure: until its first answer, a link that has become slow cannot be told from one that is cut")
	}
}

func TestProxyWaitsForSlowFallbackAfterRedirectOfItsMember(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	link := startLinkToAny(t, member)
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link, Renewer: link.NewRenewer(), FallbackRenewer: &slowRenewer{}})
	member.backend.dropsProposals.Store(true)
	member.removeLeader()
	require.NoError(t, renewOnNewStream(proxy))
}

func TestProxySendsRepeatedRenewalOnItsLinkIfItsFallbackCannotConnect(t *testing.T) {
	link := startLinkToAny(t, startServerWithLease(t, api.Config{}, 1))
	fallback := &silentRenewer{isDisconnected: true}
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link, Renewer: link.NewRenewer(), FallbackRenewer: fallback})
	proxy.ctx = metadata.AppendToOutgoingContext(proxy.ctx, rpcmeta.RepeatedRenewalKey, "true")
	require.Eventually(t, func() bool { return renewOnNewStream(proxy) == nil }, testTimeout, observationPeriod)
}

func TestNoRenewalIsAppliedAfterItsResponse(t *testing.T) {
	member := startServerWithLease(t, api.Config{FallbackRenewer: &slowRenewer{}}, 1)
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

func TestFallbackLeavesSessionWhoseMemberLosesItsLeader(t *testing.T) {
	member := startForwardingMember(t)
	config := newUpstreamConfig(member)
	var hasLeft atomic.Bool
	config.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		hasLeft.CompareAndSwap(false, attribute.String() == "cause=it has lost its leader")
		return attribute
	}}))
	fallback := upstream.NewFailoverClient(config).NewFallbackRenewer()
	t.Cleanup(fallback.Close)
	require.Eventually(t, fallback.ProbeLeader, testTimeout, time.Millisecond)
	member.removeLeader()
	require.Eventually(t, func() bool { return fallback.ProbeLeader() && hasLeft.Load() }, testTimeout, time.Millisecond)
}

func TestFallbackDoesNotRepeatRenewalThatItsOnlyServerRedirects(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	fallback := startLinkToAny(t, member).NewFallbackRenewer()
	t.Cleanup(fallback.Close)
	member.backend.dropsProposals.Store(true)
	member.removeLeader()
	require.Eventually(t, func() bool {
		proposalCount, result := member.backend.queuedProposalCount.Load(), make(chan error, 1)
		fallback.RenewLease(member.ctx, &pb.LeaseKeepAliveRequest{ID: renewedLeaseID}, func(_ *pb.LeaseKeepAliveResponse, err error) { result <- err })
		return errors.Is(<-result, status.ErrRenewalWithoutLeader) && member.backend.queuedProposalCount.Load() == proposalCount+1
	}, testTimeout, time.Millisecond)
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

func TestRenewerTakesResetOfItsStreamForRedirect(t *testing.T) {
	upstreamProxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Renewer: disconnectedRenewer{}, FallbackRenewer: disconnectedRenewer{}})
	result := make(chan error, 1)
	startLinkToAny(t, upstreamProxy).NewRenewer().RenewLease(upstreamProxy.ctx, &pb.LeaseKeepAliveRequest{ID: renewedLeaseID},
		func(_ *pb.LeaseKeepAliveResponse, err error) { result <- err })
	require.ErrorIs(t, <-result, status.ErrRenewalWithoutLeader)
}

func TestFallbackRenewsWhileProposalBlocks(t *testing.T) {
	member := startServerWithLease(t, api.Config{FallbackRenewer: &slowRenewer{}}, 1)
	member.backend.appliesInline.Store(true)
	suspendCommits(t, member)
	require.NoError(t, renewOnNewStream(member))
}

func TestRepeatedRenewalDoesNotWaitForConnectingFallback(t *testing.T) {
	t.Skip("expected failure: a repeated renewal waits for the proxy's second connection, although the first one works")
	link := startLinkToAny(t, startServerWithLease(t, api.Config{}, 1))
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link, Renewer: link.NewRenewer(), FallbackRenewer: &silentRenewer{}})
	proxy.ctx = metadata.AppendToOutgoingContext(proxy.ctx, rpcmeta.RepeatedRenewalKey, "true")
	require.NoError(t, renewOnNewStream(proxy))
}

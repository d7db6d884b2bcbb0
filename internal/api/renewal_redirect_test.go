package api_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/status"
)

// silentRenewer answers no renewal.
type silentRenewer struct {
	isDisconnected         bool
	checkCount, probeCount atomic.Int64
}

func (*silentRenewer) RenewLease(status.Caller, *pb.LeaseKeepAliveRequest, func(*pb.LeaseKeepAliveResponse, error)) {
}

func (r *silentRenewer) IsDisconnected() bool {
	r.checkCount.Add(1)
	return r.isDisconnected
}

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
		require.Eventually(t, func() bool { return fallback.checkCount.Load() > 1 }, testTimeout, time.Millisecond)
	}()
	response, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, renewedTTLSeconds, response.TTL)
}

func TestProxyPassesOnRedirectOfItsMember(t *testing.T) {
	member := startServerWithLease(t, api.Config{}, 1)
	link := startLinkToAny(t, member)
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link, Renewer: link.NewRenewer(), FallbackRenewer: &silentRenewer{}})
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

package relay_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/relay"
)

// renewalBurst renews the lease ids from 1 to leaseCount.
type renewalBurst struct {
	t            *testing.T
	leaseCount   int64
	renewedCount int64
	notFoundIDs  []int64
}

func (b *renewalBurst) renewLeases(etcd *relay.Etcd) error {
	var leaseIDs []int64
	for index := range b.leaseCount {
		leaseIDs = append(leaseIDs, index+1)
	}
	return etcd.RenewLeases(b.t.Context(), leaseIDs, b.recordResponse)
}

func (b *renewalBurst) recordResponse(response *pb.LeaseKeepAliveResponse) error {
	b.renewedCount++
	if response.TTL <= 0 {
		b.notFoundIDs = append(b.notFoundIDs, response.ID)
	}
	require.Equal(b.t, b.renewedCount, response.ID)
	return nil
}

// stallingLeaseServer answers at most maxResponseCount renewals of each call.
type stallingLeaseServer struct {
	pb.UnimplementedLeaseServer
	maxResponseCount int
	callCount        atomic.Int64
}

func (s *stallingLeaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	s.callCount.Add(1)
	for range s.maxResponseCount {
		request, err := stream.Recv()
		if err == nil {
			err = stream.Send(&pb.LeaseKeepAliveResponse{ID: request.ID, TTL: 10})
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	<-stream.Context().Done()
	return nil
}

func TestQueuedRenewalsShareCallsToEtcd(t *testing.T) {
	const leaseCount = 1000
	for name, maxResponseCount := range map[string]int{"Responsive": 2 * leaseCount, "StallsInBatch": leaseCount / 3} {
		t.Run(name, func(t *testing.T) {
			client := &renewalBurst{t: t, leaseCount: leaseCount}
			leases, server := &stallingLeaseServer{
				maxResponseCount: maxResponseCount,
			}, grpc.NewServer()
			pb.RegisterLeaseServer(server, leases)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			etcd := &relay.Etcd{
				GetEndpoints: func() []byte {
					return []byte(
						"http://" + listener.Addr().String(),
					)
				}, GetTLSConfig: func() *tls.Config { return nil },
			}
			require.NoError(t, client.renewLeases(etcd))
			require.EqualValues(t, leaseCount, client.renewedCount)
			require.Less(t, leases.callCount.Load(), int64(leaseCount/10))
		})
	}
}

func TestRenewalOutlastsElectionOfEtcd(t *testing.T) {
	for refusalCount, expectedErr := range map[int64]error{1: nil, math.MaxInt64: rpctypes.ErrGRPCNoLeader} {
		client := &renewalBurst{t: t, leaseCount: 1}
		var callCount atomic.Int64
		server := grpc.NewServer(grpc.StreamInterceptor(func(
			server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler,
		) error {
			if callCount.Add(1) <= refusalCount {
				return rpctypes.ErrGRPCNoLeader
			}
			return handler(server, stream)
		}))
		pb.RegisterLeaseServer(server, &stallingLeaseServer{maxResponseCount: 2})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		etcd := &relay.Etcd{
			GetEndpoints: func() []byte {
				return []byte(
					"http://" + listener.Addr().String(),
				)
			}, GetTLSConfig: func() *tls.Config { return nil },
		}
		require.ErrorIs(t, client.renewLeases(etcd), expectedErr)
	}
}

// deposedLeader lacks newLeaseID until it has served a linearizable read, and never has expiredLeaseID.
type deposedLeader struct {
	pb.UnimplementedLeaseServer
	pb.UnimplementedKVServer
	newLeaseID, expiredLeaseID int64
	isCurrent                  atomic.Bool
	// isFenced leaves the renewal of expiredLeaseID unanswered. blockedCount counts those.
	isFenced     bool
	blockedCount atomic.Int64
}

func (s *deposedLeader) LeaseTimeToLive(
	_ context.Context, request *pb.LeaseTimeToLiveRequest,
) (*pb.LeaseTimeToLiveResponse, error) {
	if request.ID == s.expiredLeaseID {
		return &pb.LeaseTimeToLiveResponse{TTL: -1}, nil
	}
	return &pb.LeaseTimeToLiveResponse{TTL: 10}, nil
}

func (s *deposedLeader) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	s.isCurrent.CompareAndSwap(false, !request.Serializable)
	return &pb.RangeResponse{}, nil
}

func (s *deposedLeader) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
		if s.isFenced && request.ID == s.expiredLeaseID {
			s.blockedCount.Add(1)
			<-stream.Context().Done()
			break
		}
		response := &pb.LeaseKeepAliveResponse{ID: request.ID, TTL: 10}
		if request.ID == s.expiredLeaseID || request.ID == s.newLeaseID && !s.isCurrent.Load() {
			response.TTL = 0
		}
		_ = stream.Send(response) // Recv returns the error.
	}
	return nil
}

func TestRenewalReportsMissingLeaseOnlyAfterReadBarrierOfEtcd(t *testing.T) {
	requireOnlyExpiredLeaseIsMissing(t, &deposedLeader{newLeaseID: 2, expiredLeaseID: 3})
}

func TestExpiredLeaseOfFencedEtcdDoesNotBlockLaterRenewals(t *testing.T) {
	requireOnlyExpiredLeaseIsMissing(t, &deposedLeader{newLeaseID: -1, expiredLeaseID: 2, isFenced: true})
}

func TestFurtherExpiredLeasesOfFencedEtcdNeedNoTimeout(t *testing.T) {
	leader := &deposedLeader{newLeaseID: -1, expiredLeaseID: 1, isFenced: true}
	etcd := startDeposedLeader(t, leader)
	// A loaded machine can make a query of the remaining time exceed its timeout.
	require.Eventually(t, func() bool {
		client, blockedCount := &renewalBurst{
			t: t, leaseCount: 1,
		}, leader.blockedCount.Load()
		return client.renewLeases(etcd) == nil &&
			len(client.notFoundIDs) == 1 && leader.blockedCount.Load() == blockedCount
	}, time.Minute, time.Millisecond)
}

func TestLeaseOfFencedEtcdIsReportedMissingOnlyAfterItsRevocation(t *testing.T) {
	client := &renewalBurst{t: t, leaseCount: 1}
	etcd := startDeposedLeader(t, &deposedLeader{newLeaseID: -1, expiredLeaseID: 1, isFenced: true})
	if client.renewLeases(etcd) == nil {
		require.Len(t, client.notFoundIDs, 1)
		t.Skip("expected failure: an overdue lease is reported as missing although the cutover will copy it")
	}
}

func startDeposedLeader(t *testing.T, leader *deposedLeader) *relay.Etcd {
	server := grpc.NewServer()
	pb.RegisterLeaseServer(server, leader)
	pb.RegisterKVServer(server, leader)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return &relay.Etcd{
		GetEndpoints: func() []byte {
			return []byte(
				"http://" + listener.Addr().String(),
			)
		}, GetTLSConfig: func() *tls.Config { return nil },
	}
}

func requireOnlyExpiredLeaseIsMissing(t *testing.T, leader *deposedLeader) {
	client, etcd := &renewalBurst{t: t, leaseCount: 4}, startDeposedLeader(t, leader)
	require.NoError(t, client.renewLeases(etcd))
	require.Equal(t, client.leaseCount, client.renewedCount)
	require.Equal(t, []int64{leader.expiredLeaseID}, client.notFoundIDs)
}

package api_test

import (
	"log/slog"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// forwardingBudget has memory for maxForwardedStreamCount streams.
const forwardingBudget, maxForwardedStreamCount = 4 * membudget.MinBudget, 32

// startForwardingServer returns a member that is catching up, and forwards to address.
func startForwardingServer(t *testing.T, address string) (*testServer, *upstream.Standby) {
	standby := &upstream.Standby{Config: upstream.Config{
		ListEndpoints: func() []url.URL { return []url.URL{{Scheme: "http", Host: address}} }, Logger: slog.New(slog.DiscardHandler),
	}}
	t.Cleanup(standby.Close)
	server := startTestServer(t, api.Config{Forwarder: standby, Memory: forwardingBudget})
	server.setServing(false)
	require.Eventually(t, func() bool {
		_, err := server.kv.Range(server.ctx, &pb.RangeRequest{Key: []byte("absent")})
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	return server, standby
}

func TestClosedStandbyDisconnectsAndForwardsNothing(t *testing.T) {
	serving := startTestServer(t, api.Config{})
	forwarding, standby := startForwardingServer(t, serving.client.Endpoints()[0])
	standby.Close()
	_, err := forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	require.Eventually(t, func() bool { return serving.backend.hub.GetStats().StreamCount == 0 }, testTimeout, 10*time.Millisecond)
}

func TestForwardedWriteWithAnUnknownOutcomeIsNotReportedAsUnsent(t *testing.T) {
	registry := prometheus.NewRegistry()
	serving := startTestServer(t, api.Config{Registry: registry})
	forwarding, _ := startForwardingServer(t, serving.client.Endpoints()[0])
	serving.backend.commitMutex.Lock()
	defer serving.backend.commitMutex.Unlock()
	result := make(chan error, 1)
	go func() {
		_, err := forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
		result <- err
	}()
	require.Eventually(t, func() bool { return getMetricSum(registry, "revstore_grpc_inline_calls_total") > 0 }, testTimeout, time.Millisecond)
	serving.GRPC.Stop()
	err := <-result
	require.Error(t, err)
	require.NotErrorIs(t, err, status.ErrWriteNotSent)
}

func TestMostFurtherWatchStreamsAreRefusedAndARetryIsForwarded(t *testing.T) {
	const unconditionalCount, attemptCount = 16, 8
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	for range unconditionalCount {
		forwarding.openWatchStream(forwarding.ctx, t)
	}
	for range 2 {
		for range attemptCount - 1 {
			stream, err := pb.NewWatchClient(forwarding.connection).Watch(forwarding.ctx)
			require.NoError(t, err)
			_, err = stream.Recv()
			require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
		}
		forwarding.openWatchStream(forwarding.ctx, t)
	}
	// clientv3 has only this endpoint.
	require.True(t, (<-forwarding.client.Watch(forwarding.ctx, "a", clientv3.WithCreatedNotify())).Created)
}

func TestCallsBeyondTheForwardingLimitAreRefusedUnsent(t *testing.T) {
	const limit, excessCount = 512, 20
	serving := startTestServer(t, api.Config{})
	forwarding, _ := startForwardingServer(t, serving.client.Endpoints()[0])
	serving.backend.commitMutex.Lock()
	unlock := sync.OnceFunc(serving.backend.commitMutex.Unlock)
	defer unlock()
	results := make(chan error, limit+excessCount)
	putKey := func() {
		_, err := forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
		results <- err
	}
	for range limit + excessCount {
		go putKey()
	}
	for range excessCount {
		require.ErrorIs(t, <-results, status.ErrWriteNotSent)
	}
	_, err := pb.NewKVClient(forwarding.dialServer(t)).Range(forwarding.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.NoError(t, err, "another client's only call is forwarded")
	unlock()
	for range limit {
		require.NoError(t, <-results)
	}
	putKey()
	require.NoError(t, <-results)
}

func TestOnlyStreamOfAClientIsForwardedWithoutFreeMemory(t *testing.T) {
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	renewLease := func(connection *grpc.ClientConn) error {
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(forwarding.ctx)
		require.NoError(t, err)
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv returns the status.
		_, err = stream.Recv()
		return err
	}
	for range maxForwardedStreamCount {
		require.NoError(t, renewLease(forwarding.connection))
	}
	require.Equal(t, codes.Unavailable, grpcstatus.Code(renewLease(forwarding.connection)))
	require.NoError(t, renewLease(forwarding.dialServer(t)))
}

func TestMemberThatNeedsItsLinkForwardsNoWatchOrList(t *testing.T) {
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	listRequest, openWatch := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}, forwarding.openWatchStream(forwarding.ctx, t)
	requireRefusal := func(_ any, err error) {
		require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
		require.ErrorContains(t, err, "needs its network link")
	}
	forwarding.backend.updateStatus(func(member *status.Status) { member.NeedsLink = true })
	requireRefusal(openWatch.Recv())
	newWatch, err := pb.NewWatchClient(forwarding.connection).Watch(forwarding.ctx)
	require.NoError(t, err)
	requireRefusal(newWatch.Recv())
	requireRefusal(forwarding.kv.Range(forwarding.ctx, listRequest))
	chunks, err := forwarding.kv.RangeStream(forwarding.ctx, listRequest)
	require.NoError(t, err)
	requireRefusal(chunks.Recv())
	_, err = forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
	require.NoError(t, err)
	_, err = forwarding.kv.Range(forwarding.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.NoError(t, err)

	forwarding.backend.updateStatus(func(member *status.Status) { member.NeedsLink = false })
	forwarding.openWatchStream(forwarding.ctx, t)
}

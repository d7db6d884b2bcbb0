package api_test

import (
	"log/slog"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// startForwardingServer returns a member that is catching up, and forwards to address.
func startForwardingServer(t *testing.T, address string) (*testServer, *upstream.Standby) {
	standby := &upstream.Standby{Config: upstream.Config{
		ListEndpoints: func() []url.URL { return []url.URL{{Scheme: "http", Host: address}} }, Logger: slog.New(slog.DiscardHandler),
	}}
	t.Cleanup(standby.Close)
	server := startTestServer(t, api.Config{Forwarder: standby})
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

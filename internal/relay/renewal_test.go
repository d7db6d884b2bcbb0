package relay

import (
	"context"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/upstream"
)

const responseTerm = 5

// delayingLeaseServer answers in order, each renewal after as many milliseconds as its lease id.
type delayingLeaseServer struct{ pb.UnimplementedLeaseServer }

func (delayingLeaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
		select {
		case <-time.After(time.Duration(request.ID) * time.Millisecond):
		case <-stream.Context().Done():
		}
		// The next Recv reports a failure.
		_ = stream.Send(&pb.LeaseKeepAliveResponse{Header: &pb.ResponseHeader{RaftTerm: responseTerm}, ID: request.ID})
	}
	return stream.Context().Err()
}

func startRenewer(t *testing.T) *Renewer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterLeaseServer(server, delayingLeaseServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	endpoints := []url.URL{{Scheme: "http", Host: listener.Addr().String()}}
	renewer := NewMemberRenewer(upstream.Config{ListEndpoints: func() []url.URL { return endpoints }})
	t.Cleanup(renewer.Close)
	return renewer
}

func newDelayedRenewal(ctx context.Context, delay time.Duration, onResponse func()) *pendingRenewal {
	return &pendingRenewal{
		caller: ctx, request: &pb.LeaseKeepAliveRequest{ID: delay.Milliseconds()},
		callback: func(*pb.LeaseKeepAliveResponse, error) { onResponse() },
	}
}

func TestBlockedRenewalsDoNotBlockTheirBatch(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	blocked := func() *pendingRenewal { return newDelayedRenewal(ctx, time.Hour, func() {}) }
	batch := []*pendingRenewal{blocked(), blocked(), newDelayedRenewal(ctx, 0, cancel)}
	_ = startRenewer(t).sendBatch(ctx, batch) // It ends with ctx.
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestLateAnswerAfterElectionIsNoRoundTrip(t *testing.T) {
	renewer := startRenewer(t)
	renewer.term.Store(responseTerm - 1)
	renewer.roundTripNanos.Store(int64(minHedgeDelay / 2))
	runLateAttempt := func() time.Duration {
		require.NoError(t, renewer.runAttempt(t.Context(), []*pendingRenewal{newDelayedRenewal(t.Context(), minHedgeDelay, func() {})}))
		return renewer.getHedgeDelay(1)
	}
	require.Equal(t, minHedgeDelay, runLateAttempt())
	require.GreaterOrEqual(t, runLateAttempt(), 2*minHedgeDelay)
}

package relay

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// slowResponseDuration is the time in which a fakeMember answers a read that it can serve.
const slowResponseDuration = 3 * status.RequestTimeout

// truncatedRangeEnd selects a range of which a fakeMember counts more keys than it sends.
const truncatedRangeEnd = "truncated"

// fakeMember always names a leader. While isQuorumLost is set, it confirms no barrier, and linearizable reads time out.
type fakeMember struct {
	deltapb.UnimplementedDeltaServer
	pb.UnimplementedKVServer
	isQuorumLost atomic.Bool
}

func (m *fakeMember) Subscribe(stream deltapb.Delta_SubscribeServer) (err error) {
	var requestedID atomic.Uint64
	go func() {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			requestedID.Store(request.BarrierId)
		}
	}()
	for completedID := uint64(0); err == nil; time.Sleep(deltapb.HeartbeatInterval) {
		if !m.isQuorumLost.Load() {
			completedID = requestedID.Load()
		}
		err = stream.Send(
			&deltapb.SubscribeResponse{State: &deltapb.ServerState{ClusterId: 1, LeaderId: 1}, BarrierId: completedID},
		)
	}
	return err
}

func (m *fakeMember) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if string(request.RangeEnd) == truncatedRangeEnd {
		return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 1}, Count: 2}, nil
	}
	if request.CountOnly && len(request.RangeEnd) > 0 {
		return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 1}, Count: 1}, nil // It precedes the loss of the quorum.
	}
	if m.isQuorumLost.Load() && !request.Serializable {
		time.Sleep(deadline.GetTimeout(deadline.StartCall(ctx, time.Now())))
		return nil, rpctypes.ErrGRPCTimeout
	}
	time.Sleep(slowResponseDuration)
	return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: request.Key}}}, nil
}

// RangeStream sends one key, and ends after slowResponseDuration. With KeysOnly, its barrier precedes the loss of the
// quorum.
func (m *fakeMember) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if m.isQuorumLost.Load() && !request.Serializable && !request.KeysOnly {
		time.Sleep(deadline.GetTimeout(deadline.StartCall(stream.Context(), time.Now())))
		return rpctypes.ErrGRPCTimeout
	}
	defer time.Sleep(slowResponseDuration)
	if bytes.HasSuffix(request.Key, []byte{0}) {
		return nil // The scan continues after that key.
	}
	return stream.Send(
		&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: request.Key}}}},
	)
}

// runMovedRead calls read on a link whose connection breaks a second before status.RequestTimeout.
func runMovedRead(
	t *testing.T, isQuorumLost bool, read func(context.Context, *Forwarder) error,
) (duration time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		member, listener, server := &fakeMember{}, bufconn.Listen(1<<20), grpc.NewServer()
		deltapb.RegisterDeltaServer(server, member)
		pb.RegisterKVServer(server, member)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() {
			server.Stop()
			time.Sleep(time.Minute) // The remaining goroutines wait for timers.
		})
		var connection atomic.Pointer[net.Conn]
		link := NewForwarder(upstream.Config{
			ListEndpoints: func() []url.URL { return []url.URL{{Host: "member"}} }, ClusterID: 1,
			Logger: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, _ url.URL) (net.Conn, error) {
				dialed, err := listener.DialContext(ctx)
				connection.CompareAndSwap(nil, &dialed)
				return dialed, err
			},
		})
		go func() { _ = link.Run(t.Context()) }()
		time.Sleep(time.Minute)
		member.isQuorumLost.Store(isQuorumLost)
		time.AfterFunc(status.RequestTimeout-time.Second, func() { _ = (*connection.Load()).Close() })
		startTime := time.Now()
		err = read(t.Context(), link)
		duration = time.Since(startTime)
	})
	return duration, err
}

func newForwardedRange(isSerializable bool) func(context.Context, *Forwarder) error {
	return func(ctx context.Context, link *Forwarder) error {
		_, err := link.ForwardUnary(
			ctx, pb.KV_Range_FullMethodName, &pb.RangeRequest{Serializable: isSerializable}, true, 1<<20,
		)
		return err
	}
}

func TestMovedLinearizableReadKeepsItsTimeout(t *testing.T) {
	for name, read := range map[string]func(context.Context, *Forwarder) error{
		"Range": newForwardedRange(false),
		"RangeStream": func(ctx context.Context, link *Forwarder) error {
			_, err := link.ScanRange(ctx, &pb.RangeRequest{}, nil)
			return err
		},
	} {
		duration, err := runMovedRead(t, true, read)
		require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout, name)
		require.Equal(t, status.RequestTimeout, duration, name)
	}
}

func TestMovedReadWaitsBeyondTimeoutForSlowResponse(t *testing.T) {
	for _, isSerializable := range []bool{false, true} {
		// Only the linearizable read has a quorum.
		duration, err := runMovedRead(t, isSerializable, newForwardedRange(isSerializable))
		require.NoError(t, err, "isSerializable=%t", isSerializable)
		require.Greater(t, duration, slowResponseDuration, "isSerializable=%t", isSerializable)
	}
}

func TestResponseRestartsDeadlineOfRepeatedRead(t *testing.T) {
	request := &pb.RangeRequest{Key: make([]byte, 100)}
	for _, maxResponseBytes := range []int{10, 1000} {
		var elapsed time.Duration
		_, err := runMovedRead(t, false, func(ctx context.Context, link *Forwarder) error {
			ctx = deadline.StartCall(ctx, time.Now())
			_, err := link.ForwardUnary(ctx, pb.KV_Range_FullMethodName, request, true, maxResponseBytes)
			elapsed = time.Since(deadline.GetStartTime(ctx))
			return err
		})
		if maxResponseBytes < len(request.Key) {
			require.ErrorAs(t, err, new(status.ResponseSizeError))
		} else {
			require.NoError(t, err)
		}
		require.Zero(t, elapsed, "maxResponseBytes=%d", maxResponseBytes)
	}
}

func newRangeScan(isKeysOnly bool) func(context.Context, *Forwarder) error {
	return func(ctx context.Context, link *Forwarder) error {
		request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), KeysOnly: isKeysOnly}
		_, err := link.ScanRange(ctx, request, func([]*mvccpb.KeyValue) error { return nil })
		return err
	}
}

func TestRangeStreamMovedAfterItsCountKeepsItsTimeout(t *testing.T) {
	duration, err := runMovedRead(t, true, newRangeScan(false))
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	require.Equal(t, status.RequestTimeout, duration)
}

func TestMovedRangeStreamNeedsNoQuorumAfterItsFirstKeys(t *testing.T) {
	duration, err := runMovedRead(t, true, newRangeScan(true))
	require.NoError(t, err)
	require.Greater(t, duration, slowResponseDuration)
}

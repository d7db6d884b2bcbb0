package api

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const upstreamRoundTrip = time.Second

// highLatencyProxy completes each wait after upstreamRoundTrip.
type highLatencyProxy struct{ *unsynchronizedProxy }

func (p highLatencyProxy) Synchronize(ctx context.Context, _ []kv.Range) (func(), error) {
	return func() {}, p.WaitForBarrier(ctx)
}

func (highLatencyProxy) WaitForBarrier(ctx context.Context) error {
	select {
	case <-time.After(upstreamRoundTrip):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func newHighLatencyServer() *deltaServer {
	proxy := highLatencyProxy{}
	return &deltaServer{inlineWriter: &inlineWriter{interceptor: &interceptor{service: &service{Config: Config{Backend: proxy, Proxy: proxy}}}}}
}

// queuedSubscribeStream returns requests, and then a half-close.
type queuedSubscribeStream struct {
	deltapb.Delta_SubscribeServer
	requests []*deltapb.SubscribeRequest
}

func (s *queuedSubscribeStream) Recv() (*deltapb.SubscribeRequest, error) {
	if len(s.requests) == 0 {
		return nil, io.EOF
	}
	request := s.requests[0]
	s.requests = s.requests[1:]
	return request, nil
}

func TestQueuedSubscribeRequestsShareOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := &queuedSubscribeStream{requests: []*deltapb.SubscribeRequest{{StartRevision: 5}}}
		var expectedKeys kv.RangeSet
		for id := uint64(1); id <= 100; id++ {
			expectedKeys = kv.RangeSet{{Start: fmt.Append(nil, id), End: []byte("z")}}
			stream.requests = append(stream.requests,
				&deltapb.SubscribeRequest{SyncId: id, BarrierId: id - 1, Selection: wire.EncodeSelection(wire.Selection{Keys: expectedKeys})},
				&deltapb.SubscribeRequest{SyncId: id, BarrierId: id})
		}
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		server := newHighLatencyServer()
		requests := receiveWatchRequests(ctx, cancel, server.Proxy, server.newSubscribeReceiver(ctx, stream, func(uint64) {}))
		require.EqualValues(t, 5, (<-requests).request.StartRevision)
		combined := <-requests
		require.EqualValues(t, 100, combined.request.SyncId)
		require.EqualValues(t, 100, combined.request.BarrierId)
		require.Equal(t, expectedKeys, combined.request.selection.Keys)
		require.True(t, combined.needsSync)
	})
}

func TestCancellationOfWatcherNeedsNoRoundTrip(t *testing.T) {
	for request, expectedSync := range map[*pb.WatchRequest]bool{
		{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}:       false,
		{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{}}}:       true,
		{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}: true,
	} {
		received, err := watchProtocol{receiveRequest: func() (*pb.WatchRequest, error) { return request, nil }}.receiveWatchRequest()
		require.NoError(t, err)
		require.Equal(t, expectedSync, received.needsSync, request.String())
	}
}

func TestBarrierOfProxyDoesNotWaitForPreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &subscriber{deltaServer: newHighLatencyServer(), barrierRequests: make(chan struct{}, 1), confirmedBarriers: make(chan uint64, 2)}
		go current.runBarriers(t.Context())
		for range 2 {
			time.Sleep(upstreamRoundTrip / 10)
			current.requestedBarrierID.Add(1)
			current.barrierRequests <- struct{}{}
		}
		requestTime := time.Now()
		require.EqualValues(t, 1, <-current.confirmedBarriers)
		require.EqualValues(t, 2, <-current.confirmedBarriers)
		require.Equal(t, upstreamRoundTrip, time.Since(requestTime))
	})
}

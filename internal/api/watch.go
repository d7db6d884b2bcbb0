package api

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// fragmentMarginBytes is etcd's difference between the request limit and the size at which a response is split.
	fragmentMarginBytes = 512 << 10
	// progressJitterDivisor spreads the progress intervals of streams by up to a tenth.
	progressJitterDivisor = 10
)

// watchServer serves etcd's Watch and the History service's WatchBatches.
type watchServer struct {
	pb.UnimplementedWatchServer
	config Config
	pacer  watch.Pacer
}

func newWatchServer(config Config) *watchServer { return &watchServer{config: config} }

// watchProtocol holds what differs between Watch and WatchBatches.
type watchProtocol struct {
	options        watch.StreamOptions
	receiveRequest func() (*pb.WatchRequest, error)
	encodeResponse func(*wire.WatchResponse, wire.Origin) mem.BufferSlice
	// getDelay returns how long a stream accumulates events after a send.
	getDelay func(now time.Duration, eventCount int) time.Duration
}

// Watch implements pb.WatchServer.
func (s *watchServer) Watch(stream pb.Watch_WatchServer) error {
	return s.serveStream(stream, watchProtocol{
		options:        watch.StreamOptions{FragmentBytes: s.config.MaxRequestBytes + fragmentMarginBytes},
		receiveRequest: stream.Recv,
		encodeResponse: (*wire.WatchResponse).Encode,
		getDelay:       s.pacer.ReserveSend,
	})
}

// WatchBatches implements that method of historypb.HistoryServer.
func (s *watchServer) WatchBatches(stream historypb.History_WatchBatchesServer) error {
	return s.serveStream(stream, watchProtocol{
		options: watch.StreamOptions{BlockFormat: selectBlockFormat(stream.Context())},
		receiveRequest: func() (*pb.WatchRequest, error) {
			envelope, err := stream.Recv()
			if err != nil {
				return nil, err
			}
			request := &pb.WatchRequest{}
			if err := proto.Unmarshal(envelope.GetWatchRequest(), request); err != nil {
				return nil, grpcstatus.Errorf(codes.InvalidArgument, "watch_request is not a WatchRequest: %v", err)
			}
			return request, nil
		},
		encodeResponse: (*wire.WatchResponse).EncodeBatch,
		getDelay:       watch.GetBlockDelay,
	})
}

// selectBlockFormat saves bandwidth, unless the client is on this host, where decoding is the larger cost.
func selectBlockFormat(ctx context.Context) wire.BlockFormat {
	if client, isKnown := peer.FromContext(ctx); isKnown {
		if address, isTCP := client.Addr.(*net.TCPAddr); isTCP && address.IP.IsLoopback() {
			return wire.LZBlocks
		}
	}
	if len(metadata.ValueFromIncomingContext(ctx, wire.AcceptsZstdKey)) == 0 {
		return wire.LZBlocks
	}
	return wire.ZstdBlocks
}

// serveStream runs one stream until it fails. A client that does not read blocks only this goroutine.
func (s *watchServer) serveStream(connection grpc.ServerStream, protocol watchProtocol) error {
	ctx, cancel := context.WithCancelCause(connection.Context())
	defer cancel(nil)
	requests := receiveWatchRequests(ctx, cancel, s.config.Proxy, protocol.receiveWatchRequest)

	stream := s.config.Backend.GetHub().OpenStream(protocol.options)
	defer stream.Close()
	interval := s.config.ProgressNotifyInterval
	progressTicker := time.NewTicker(interval + rand.N(interval/progressJitterDivisor+1))
	defer progressTicker.Stop()

	for {
		isWoken := false
		select {
		case <-stream.GetWakeChannel():
			isWoken = true
		case received := <-requests:
			stream.HandleRequest(received.request)
			received.release()
		case <-progressTicker.C:
			stream.NotifyProgress()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		hasMore, err := s.sendResponses(connection, stream, protocol)
		if err != nil {
			return err
		}
		if isWoken && !hasMore {
			delayNextPoll(stream, protocol.getDelay(clock.System{}.ReadMonotonic(), stream.GetLiveEventCount()))
		}
	}
}

// delayNextPoll lets events accumulate for delay. It ends early with a read from storage, which has its own throttle.
func delayNextPoll(stream *watch.Stream, delay time.Duration) {
	readDone := stream.GetReadDoneChannel()
	if readDone == nil {
		time.Sleep(delay)
		return
	}
	select {
	case <-readDone:
	case <-time.After(delay):
	}
}

func (s *watchServer) sendResponses(
	connection grpc.ServerStream, stream *watch.Stream, protocol watchProtocol,
) (hasMore bool, err error) {
	responses, hasMore, err := stream.Poll()
	if err != nil {
		return false, s.reportReadError(connection, err)
	}
	member := s.config.Backend.GetStatus()
	origin := wire.Origin{ClusterID: member.ClusterID, MemberID: member.MemberID, RaftTerm: member.Term}
	encodeResponse := func(response *wire.WatchResponse) mem.BufferSlice { return protocol.encodeResponse(response, origin) }
	for index := range responses {
		response := &responses[index]
		if response.Parts == nil {
			err = connection.SendMsg(encodeResponse(response))
		} else {
			err = s.sendParts(connection, response, encodeResponse)
		}
		if err != nil {
			return false, err
		}
	}
	// An idle stream must not retain the values of its last response.
	clear(responses)
	return hasMore, nil
}

// sendParts reads each part of response once flow control has accepted the last.
func (s *watchServer) sendParts(
	connection grpc.ServerStream, response *wire.WatchResponse, encodeResponse func(*wire.WatchResponse) mem.BufferSlice,
) error {
	sendFragment := func(fragment *wire.WatchResponse) error { return connection.SendMsg(encodeResponse(fragment)) }
	if !response.Parts.AllowFragment {
		attributes := encodeResponse(response)
		stream := grpcserver.GetStream(connection.Context())
		err := stream.StartMessage(attributes.Len()+response.Parts.SizeBytes, attributes)
		if err != nil {
			return err
		}
		sendFragment = func(fragment *wire.WatchResponse) error { return stream.ContinueMessage(fragment.Events) }
	}
	for fragment, err := range response.ReadFragments() {
		if err != nil {
			return s.reportReadError(connection, err)
		}
		err = sendFragment(fragment)
		if err != nil {
			return err
		}
	}
	return nil
}

// reportReadError logs an error from storage, and returns the status that ends the stream.
func (s *watchServer) reportReadError(connection grpc.ServerStream, err error) error {
	// A read that waited for its turn can outlast the stream, and find storage closed by the shutdown.
	if connection.Context().Err() == nil {
		s.config.Logger.Error("watch stream cannot read history", "error", err)
	}
	// With this code, clientv3 resumes its watchers on another member.
	return grpcstatus.Error(codes.Unavailable, err.Error())
}

// receiveWatchRequest is the argument of receiveWatchRequests.
func (p watchProtocol) receiveWatchRequest() (watchRequest[*pb.WatchRequest], error) {
	request, err := p.receiveRequest()
	received := watchRequest[*pb.WatchRequest]{request: request, needsSync: true}
	if request.GetCreateRequest() != nil {
		received.ranges = kv.NewRangeSet(watch.ParseRange(request.GetCreateRequest()))
	}
	return received, err
}

package api

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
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
	config     Config
	pacer      watch.Pacer
	dispatcher *dispatcher
}

// watchProtocol holds what differs between Watch and WatchBatches.
type watchProtocol struct {
	options        watch.StreamOptions
	acceptsLZ4     bool
	receiveRequest func() (*pb.WatchRequest, error)
	encodeResponse func(*wire.WatchResponse, wire.Origin) mem.BufferSlice
}

// Watch implements pb.WatchServer.
func (s *watchServer) Watch(stream pb.Watch_WatchServer) error {
	ctx, store := stream.Context(), s.config.Backend.GetStore()
	options := watch.StreamOptions{
		FragmentBytes: s.config.MaxRequestBytes + fragmentMarginBytes, RequiresLeader: rpcmeta.RequiresLeader(ctx),
	}
	if !rpcmeta.ReadsHistory(ctx) {
		options.GetOldestVisibleRevision = store.GetOldestVisibleRevision
		options.GetCompactRevision = store.GetCompactRevision
	}
	return s.serveStream(stream, watchProtocol{
		options:        options,
		receiveRequest: stream.Recv,
		encodeResponse: (*wire.WatchResponse).Encode,
	})
}

// WatchBatches implements that method of historypb.HistoryServer.
func (s *watchServer) WatchBatches(stream historypb.History_WatchBatchesServer) error {
	if !rpcmeta.HasKey(stream.Context(), rpcmeta.AcceptsZstdKey) {
		return grpcstatus.Errorf(
			codes.FailedPrecondition, "WatchBatches sends Zstandard blocks: set the metadata %s",
			rpcmeta.AcceptsZstdKey,
		)
	}
	return s.serveStream(stream, watchProtocol{
		options:    watch.StreamOptions{UsesBlocks: true},
		acceptsLZ4: rpcmeta.HasKey(stream.Context(), rpcmeta.AcceptsLZ4Key),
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
	})
}

// watchCall is the state of one call. Its methods require the mutex of its liveStream.
type watchCall struct {
	*watchServer
	*liveStream
	protocol   watchProtocol
	stream     *watch.Stream
	guard      migrationGuard
	progress   progressWindow
	authorizer *watchAuthorizer
	// unsent and pollError are what remains of the last Poll.
	unsent    []wire.WatchResponse
	pollError error
}

// serveStream runs one stream until it fails. A client that does not read blocks only this goroutine.
func (s *watchServer) serveStream(connection grpc.ServerStream, protocol watchProtocol) error {
	ctx, cancel := context.WithCancelCause(connection.Context())
	defer cancel(nil)
	handover := registerHandover(ctx)
	defer close(handover.completed)
	protocol.receiveRequest = s.addStartBarrier(ctx, protocol.receiveRequest)
	authorizer := &watchAuthorizer{guard: getAccessGuard(ctx)}
	protocol.receiveRequest = authorizer.wrapReceiver(protocol.receiveRequest)
	requests := receiveWatchRequests(ctx, cancel, s.config.Proxy, protocol.receiveWatchRequest)

	call := &watchCall{watchServer: s, protocol: protocol, guard: newMigrationGuard(s.config.Backend.GetStore())}
	call.liveStream = s.dispatcher.newLiveStream(ctx, call.queueResponses)
	call.authorizer = authorizer
	authorizer.guard.wake.Store(new(call.wakeHandler))
	// Compressing a block would delay the other streams of a worker.
	usesBlocks := protocol.options.UsesBlocks
	if !usesBlocks {
		protocol.options.NotifyEvents = call.notifyEvents
	}
	if protocol.acceptsLZ4 {
		call.connection.MonitorLink()
	}
	protocol.options.Client, protocol.options.ChargeMemory = admission.GetClient(ctx), call.connection.ChargeWatchers
	protocol.options.PageMemory, protocol.options.GetMidpointRevision = call.connection, s.config.Backend.GetStore().GetMidpointRevision
	call.stream = s.config.Backend.GetHub().OpenStream(protocol.options)
	defer call.stream.Close()
	interval := s.config.ProgressNotifyInterval
	progressTicker := time.NewTicker(interval + rand.N(interval/progressJitterDivisor+1))
	defer progressTicker.Stop()

	for {
		var received watchRequest[*pb.WatchRequest]
		var isWoken, isProgressDue, isEnding bool
		call.mutex.Unlock()
		select {
		case <-call.handlerWake:
		case _, isWoken = <-call.stream.GetWakeChannel():
		case received = <-requests:
		case _, isProgressDue = <-progressTicker.C:
		case <-handover.requested:
			isEnding = true
		case <-ctx.Done():
		}
		call.connection.WaitForMemory()
		call.mutex.Lock()
		err := cmp.Or(context.Cause(ctx), call.sendUnsent())
		if received.release != nil {
			authorizer.handleRequest(call.stream, received.request)
			received.release()
		}
		if received.request.GetProgressRequest() != nil {
			call.progress.openWindow()
		}
		if err != nil {
			return err
		}
		if isProgressDue {
			call.stream.NotifyProgress()
		}
		if isEnding || received.endsStream {
			call.stream.NotifyEnd()
		}
		hasMore := call.pollStream()
		err = call.sendUnsent()
		if err != nil || isEnding {
			return err
		}
		if received.endsStream {
			return errForwardingEnded
		}
		if usesBlocks && isWoken && !hasMore {
			delayNextPoll(call.stream, watch.GetBlockDelay(clock.System{}.ReadMonotonic()))
		} else if !hasMore && call.connection.IsCompressing() {
			delayNextPoll(call.stream, s.pacer.ReserveSend(clock.System{}.ReadMonotonic(), call.stream.GetLiveEventCount()))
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

// selectBlockFormat uses the smaller blocks only while the link is the limit, because the client decodes LZ4 faster.
func (c *watchCall) selectBlockFormat() wire.BlockFormat {
	if c.connection.IsLinkCongested() {
		return wire.ZstdBlocks
	}
	return wire.LZ4Blocks
}

func (c *watchCall) pollStream() (hasMore bool) {
	if c.protocol.acceptsLZ4 {
		c.stream.SetBlockFormat(c.selectBlockFormat())
	}
	c.unsent, hasMore, c.pollError = c.stream.Poll()
	c.addProgress()
	if err := cmp.Or(c.guard.checkReads(), c.authorizer.checkWatchers(c.stream)); err != nil {
		c.unsent, c.pollError = nil, err
	}
	return hasMore
}

// queueResponses is the queueEvents of the liveStream.
func (c *watchCall) queueResponses(batch *grpcserver.Batch) (delay time.Duration) {
	if len(c.unsent) > 0 || c.pollError != nil {
		return 0 // The handler is about to run, and polls again.
	}
	hasMore := c.pollStream()
	for len(c.unsent) > 0 && c.unsent[0].Parts == nil {
		_ = c.connection.QueueMessage(batch, c.encodeResponse(&c.unsent[0])) // It fails only if the call has ended.
		c.removeSentResponse()
	}
	if len(c.unsent) > 0 || c.pollError != nil {
		c.wakeHandler()
	}
	if hasMore {
		return 0
	}
	return c.pacer.ReserveSend(clock.System{}.ReadMonotonic(), c.stream.GetLiveEventCount())
}

func (c *watchCall) sendUnsent() (err error) {
	for len(c.unsent) > 0 && err == nil {
		if c.unsent[0].Parts == nil {
			err = c.sendResponse(&c.unsent[0])
		} else {
			err = c.sendParts(&c.unsent[0])
		}
		c.removeSentResponse()
	}
	if err == nil && c.pollError != nil {
		return c.reportReadError(c.pollError)
	}
	return err
}

// removeSentResponse also keeps an idle stream from retaining the values of its last response.
func (c *watchCall) removeSentResponse() { c.unsent[0], c.unsent = wire.WatchResponse{}, c.unsent[1:] }

func (c *watchCall) encodeResponse(response *wire.WatchResponse) mem.BufferSlice {
	member := c.config.Backend.GetStatus()
	return c.protocol.encodeResponse(response, wire.Origin{ClusterID: member.ClusterID, MemberID: member.MemberID, RaftTerm: member.Term})
}

func (c *watchCall) sendResponse(response *wire.WatchResponse) error {
	if c.protocol.options.UsesBlocks {
		return c.connection.SendMsg(c.encodeResponse(response))
	}
	return c.connection.SendMsg(compressResponse(c.connection, c.encodeResponse(response)))
}

// sendParts reads each part of response once flow control has accepted the last.
func (c *watchCall) sendParts(response *wire.WatchResponse) error {
	sendFragment := c.sendResponse
	if !response.Parts.AllowFragment {
		attributes := c.encodeResponse(response)
		err := c.connection.StartMessage(attributes.Len()+response.Parts.SizeBytes, attributes)
		if err != nil {
			return err
		}
		sendFragment = func(fragment *wire.WatchResponse) error { return c.connection.ContinueMessage(fragment.Events) }
	}
	defer c.connection.SetPageBytes(0)
	for fragment, err := range response.ReadFragments() {
		if err != nil {
			return c.reportReadError(err)
		}
		err = sendFragment(fragment)
		if err != nil {
			return err
		}
	}
	return nil
}

// reportReadError logs an error from storage, and returns the status that ends the stream.
func (c *watchCall) reportReadError(err error) error {
	if errors.Is(err, mvcc.ErrMigrating) || errors.Is(err, errAccessChanged) {
		return err
	}
	// A read that waited for its turn can outlast the stream, and find storage closed by the shutdown.
	if c.connection.Context().Err() == nil {
		logError := c.config.Logger.Error
		if c.config.Proxy != nil {
			logError = c.config.Logger.Warn // Its storage is the cluster, which can be unavailable.
		}
		logError("watch stream cannot read history", "error", err)
	}
	// With this code, clientv3 resumes its watchers on another member.
	return grpcstatus.Error(codes.Unavailable, err.Error())
}

// receiveWatchRequest is the argument of receiveWatchRequests.
func (p watchProtocol) receiveWatchRequest() (watchRequest[*pb.WatchRequest], error) {
	request, err := p.receiveRequest()
	received := watchRequest[*pb.WatchRequest]{request: request, needsSync: request.GetCancelRequest() == nil}
	if request.GetCreateRequest() != nil {
		received.ranges = kv.NewRangeSet(watch.ParseRange(request.GetCreateRequest()))
	}
	return received, err
}

package load

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

const (
	wholeKeyspaceStreamCount = 5
	stalledWindowBytes       = 64 << 10 // That of an idle grpc-go client.
)

// watcher is one watch stream. After a failure it resumes on another endpoint.
type watcher struct {
	isStalled           bool // It stops reading at its first event.
	isCreated           atomic.Bool
	route               *target.Route
	poller              *rpc.Poller
	sharedClient        *client.Client // Optional, for StockClient.
	sharedPool          *rpc.Pool      // Optional, for LeanClient. The stream prefers its connection sharedIndex.
	sharedIndex         int
	lists               *rpc.Pool // Of an API server.
	cache               *watchedCache
	receivedBytes       atomic.Int64
	sendProgressRequest atomic.Pointer[func()]

	mutex sync.Mutex // Guards the fields below; held while a response is read.
	verifier
	scratch event
}

// watcherPosition is a consistent view of a watcher between two responses.
type watcherPosition struct {
	revision    int64
	stateChange result.State
	hasEnded    bool
}

func (s *Session) newWatcher(record result.StreamRecord, route *target.Route) *watcher {
	return &watcher{route: route, poller: s.poller, verifier: verifier{session: s, record: record, revision: s.share.StartRevision}}
}

// newWorkloadWatcher returns stream index of the workload: three in five have prev_kv, and the last
// five watch everything.
func (s *Session) newWorkloadWatcher(index int, route *target.Route) *watcher {
	config := &s.config
	w := s.newWatcher(result.StreamRecord{Index: index, Resource: dataset.AllResources}, route)
	w.isTimed = true
	if !config.watchesEverything(index) {
		w.record.Resource, w.record.HasPrevious = index%config.ResourceCount, index < config.StreamCount*3/5
	}
	return w
}

func (w *watcher) getPosition() watcherPosition {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return watcherPosition{w.revision, w.stateChange, w.hasEnded}
}

// getFirstEndpointIndex spreads the streams of one resource over the endpoints.
func (w *watcher) getFirstEndpointIndex() int {
	if w.sharedPool != nil {
		return w.sharedIndex
	}
	return w.record.Index + w.record.Index/w.session.config.ResourceCount
}

// isAPIServer reports whether the stream's owner also lists its range.
func (w *watcher) isAPIServer() bool { return w.lists != nil }

// run follows the stream until ctx ends, except during suspensions.
func (w *watcher) run(ctx context.Context) error {
	firstIndex := w.getFirstEndpointIndex()
	for ctx.Err() == nil {
		next := w.session.nextSuspension.Load()
		followCtx, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(next.started, cancel)
		err := w.followStream(followCtx, firstIndex)
		stop()
		cancel()
		if err != nil {
			return fmt.Errorf("stream %d: %w", w.record.Index, err)
		}
		select {
		case <-next.ended:
			w.session.reconnectCount.Add(1)
			firstIndex, w.poller = w.getFirstEndpointIndex(), w.session.resumedPoller
			if next.resumesOnOneEndpoint {
				firstIndex = 0
			}
		case <-ctx.Done():
		}
	}
	return nil
}

func (w *watcher) followStream(ctx context.Context, firstIndex int) error {
	switch config := &w.session.config; {
	case config.UsesCache && w.isTimed: // The streams of a catch-up start in the past, which a cache cannot.
		return w.followCache(ctx)
	case config.UsesBatches && !w.isStalled:
		return w.followBatches(ctx)
	case config.Client == StockClient && !w.isStalled:
		return w.followStockClient(ctx)
	default:
		return w.followEndpoints(ctx, firstIndex)
	}
}

// followEndpoints follows the stream through package rpc until ctx ends.
func (w *watcher) followEndpoints(ctx context.Context, firstIndex int) error {
	s, endpoints, deadline := w.session, w.route.WatchEndpoints, time.Now().Add(rpc.RetryTimeout)
	for index := firstIndex; ; index++ {
		err := w.followEndpoint(ctx, index)
		if ctx.Err() != nil || s.ctx.Err() != nil { // A shared connection can close before ctx ends.
			return nil
		}
		if w.isCreated.Swap(false) {
			s.reconnectCount.Add(1)
			// The streams of a lost node spread over the other nodes, as those of independent clients do.
			index += w.record.Index / len(endpoints) % max(1, len(endpoints)-1)
			deadline = time.Now().Add(rpc.RetryTimeout)
		}
		if err != nil && !rpc.IsTransient(err) || time.Now().After(deadline) {
			return cmp.Or(err, errWaitTimeout)
		}
		_ = rpc.Sleep(ctx, rpc.RetryDelay)
	}
}

// followEndpoint returns when the stream has ended. No response is handled after that.
func (w *watcher) followEndpoint(ctx context.Context, index int) error {
	if w.sharedPool != nil {
		conn := w.sharedPool.GetConn(index)
		if conn == nil {
			return rpc.ErrNotSent
		}
		return w.followConn(ctx, conn)
	}
	options := rpc.Options{TLS: w.route.WatchTLS, AcceptsGzip: w.session.config.AcceptsGzip, ReceivedBytes: &w.receivedBytes}
	if w.isStalled {
		options.WindowBytes = stalledWindowBytes
	} else if w.isTimed { // A catch-up would delay the timed streams.
		options.Poller = w.poller
	}
	conn, err := rpc.Dial(ctx, w.route.WatchEndpoints[index%len(w.route.WatchEndpoints)], options)
	if err != nil {
		return err
	}
	defer conn.Close()
	return w.followConn(ctx, conn)
}

func (w *watcher) followConn(ctx context.Context, conn *rpc.Conn) error {
	create := &pb.WatchCreateRequest{StartRevision: w.getPosition().revision + 1, PrevKv: w.record.HasPrevious, ProgressNotify: w.record.HasPrevious}
	create.Key, create.RangeEnd = w.session.keyspace.GetRange(w.record.Resource)
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	ended := make(chan error, 1)
	stream, err := conn.OpenStream(pb.Watch_Watch_FullMethodName, rpc.EncodeMessage(request), func(encoded []byte) {
		if w.isStalled && w.isCreated.Load() {
			<-ctx.Done()
			conn.Close() // Before the reader reopens the window.
			return
		}
		if err := w.handleResponse(ctx, encoded); err != nil {
			w.session.fail(fmt.Errorf("stream %d on %s: %w", w.record.Index, conn.GetEndpoint(), err))
		}
	}, func(err error) { ended <- err })
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, stream.Cancel)()
	w.setProgressRequester(func() {
		stream.Send(rpc.EncodeMessage(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	})
	return <-ended
}

func (w *watcher) handleResponse(ctx context.Context, encoded []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if ctx.Err() != nil { // The next stream may have read its start revision.
		return nil
	}
	w.beginResponse()
	eventCount, err := decodeWatchEvents(encoded, &w.scratch, w.verifyEvent)
	if w.endResponse(); err != nil || eventCount > 0 {
		return err
	}
	var response pb.WatchResponse
	switch err := proto.Unmarshal(encoded, &response); {
	case err != nil:
		return err
	case response.Canceled:
		return fmt.Errorf("the server canceled the watch at revision %d: compact revision %d, reason %q",
			w.revision, response.CompactRevision, response.CancelReason)
	case response.Created:
		w.isCreated.Store(true)
		return nil
	default:
		return w.verifyProgress(response.Header.GetRevision())
	}
}

func (w *watcher) setProgressRequester(send func()) { w.sendProgressRequest.Store(&send) }

func (w *watcher) requestProgress() {
	send := w.sendProgressRequest.Load()
	if send != nil {
		(*send)()
	}
}

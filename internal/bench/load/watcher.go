package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

const (
	wholeKeyspaceStreamCount = 5
	stalledWindowBytes       = 64 << 10 // That of an idle grpc-go client.
)

// watcher is one watch stream on its own connection. After a failure it resumes on another endpoint.
type watcher struct {
	isStalled bool // It stops reading at its first event.
	isCreated atomic.Bool
	conn      atomic.Pointer[rpc.Conn]
	stream    atomic.Pointer[rpc.Stream]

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

func (s *Session) newWatcher(record result.StreamRecord) *watcher {
	return &watcher{verifier: verifier{session: s, record: record, revision: s.share.StartRevision}}
}

// newWorkloadWatcher returns stream index of the workload: three in five have prev_kv, and the last
// five watch everything.
func (s *Session) newWorkloadWatcher(index int) *watcher {
	config := &s.config
	w := s.newWatcher(result.StreamRecord{Index: index, Resource: dataset.AllResources})
	w.latencyWeight = uint64(config.ShareCount)
	if config.Workload != Broadcast && index < config.StreamCount-wholeKeyspaceStreamCount {
		w.record.Resource, w.record.HasPrevious = index%config.ResourceCount, index < config.StreamCount*3/5
		// Objects are dealt to resources and to shares round-robin, so a resource has only this many writers.
		w.latencyWeight /= uint64(getGreatestCommonDivisor(config.ShareCount, config.ResourceCount))
	}
	return w
}

func getGreatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (w *watcher) getPosition() watcherPosition {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return watcherPosition{w.revision, w.stateChange, w.hasEnded}
}

// getFirstEndpointIndex spreads the streams of one resource over the endpoints.
func (w *watcher) getFirstEndpointIndex() int {
	return w.record.Index + w.record.Index/w.session.config.ResourceCount
}

// run follows the stream until ctx ends.
func (w *watcher) run(ctx context.Context) error {
	s := w.session
	if s.config.UsesBatches && !w.isStalled {
		return w.followBatches(ctx)
	}
	endpoints, deadline := s.config.WatchEndpoints, time.Now().Add(rpc.RetryTimeout)
	for index := w.getFirstEndpointIndex(); ; index++ {
		endpoint := endpoints[index%len(endpoints)]
		if suspended := s.suspension.Load(); suspended != nil {
			select {
			case <-suspended.ended:
			case <-ctx.Done():
			}
			endpoint, deadline = suspended.endpoint, time.Now().Add(rpc.RetryTimeout)
		}
		err := w.followEndpoint(ctx, endpoint)
		if ctx.Err() != nil {
			return nil
		}
		if w.isCreated.Swap(false) {
			s.reconnectCount.Add(1)
			// The streams of a lost node spread over the other nodes, as those of independent clients do.
			index += w.record.Index / len(endpoints) % max(1, len(endpoints)-1)
			deadline = time.Now().Add(rpc.RetryTimeout)
		}
		if err != nil && !rpc.IsTransient(err) || time.Now().After(deadline) {
			return fmt.Errorf("stream %d: %w", w.record.Index, err)
		}
		_ = rpc.Sleep(ctx, rpc.RetryDelay)
	}
}

// followEndpoint returns when the stream has ended and no response is being read.
func (w *watcher) followEndpoint(ctx context.Context, endpoint string) error {
	options := rpc.Options{TLS: w.session.config.TLS}
	if w.isStalled {
		options.WindowBytes = stalledWindowBytes
	} else if w.latencyWeight > 0 { // A catch-up would delay the timed streams.
		options.Poller = w.session.poller
	}
	conn, err := rpc.Dial(ctx, endpoint, options)
	if err != nil {
		return err
	}
	defer conn.Close()
	w.conn.Store(conn)
	defer context.AfterFunc(ctx, conn.Close)()
	create := &pb.WatchCreateRequest{StartRevision: w.getPosition().revision + 1, PrevKv: w.record.HasPrevious, ProgressNotify: w.record.HasPrevious}
	create.Key, create.RangeEnd = w.session.keyspace.GetRange(w.record.Resource)
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	ended := make(chan error, 1)
	stream, err := conn.OpenStream(pb.Watch_Watch_FullMethodName, request, func(encoded []byte) {
		if w.isStalled && w.isCreated.Load() {
			<-ctx.Done()
			conn.Close() // Before the reader reopens the window.
			return
		}
		if err := w.handleResponse(encoded); err != nil {
			w.session.fail(fmt.Errorf("stream %d on %s: %w", w.record.Index, endpoint, err))
		}
	}, func(err error) { ended <- err })
	if err != nil {
		return err
	}
	w.stream.Store(stream)
	return <-ended
}

func (w *watcher) handleResponse(encoded []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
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

func (w *watcher) requestProgress() {
	if stream := w.stream.Load(); stream != nil {
		stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	}
}

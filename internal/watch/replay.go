package watch

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// replayTurnFactor is the size of a read from storage in turns, while the budget lasts. Without budget a read
	// is a turn divided by it, so streams that stop reading slow the others down but never block them.
	replayTurnFactor = 4
	// maxReplayRevisions bounds the work of one read in which few events match.
	maxReplayRevisions = 1 << 16
)

// replayer holds the resources that all reads from storage share.
type replayer struct {
	source Source
	// slots is a semaphore. Its waiters are served in order of arrival.
	slots chan struct{}
	// usedBytes is the capacity of the buffers that streams hold. Each running read can exceed budgetBytes once.
	usedBytes      atomic.Int64
	budgetBytes    int64
	largeReadBytes int
	smallReadBytes int
	buffers        sync.Pool
}

func newReplayer(config Config) *replayer {
	r := &replayer{
		slots:          make(chan struct{}, config.ReplayConcurrency),
		budgetBytes:    int64(config.ReplayBytes),
		largeReadBytes: config.TurnBytes * replayTurnFactor,
		smallReadBytes: max(1, config.TurnBytes/replayTurnFactor),
	}
	r.buffers.New = func() any { return new(make([]byte, 0, r.getBufferBytes())) }
	return r
}

// getBufferBytes leaves room for the revision that crosses the limit of a read.
func (r *replayer) getBufferBytes() int { return r.largeReadBytes + r.smallReadBytes }

func (r *replayer) getReadBytes() int {
	if r.usedBytes.Load() < r.budgetBytes {
		return r.largeReadBytes
	}
	return r.smallReadBytes
}

func (r *replayer) acquireBuffer() *[]byte {
	buffer, _ := r.buffers.Get().(*[]byte)
	return buffer
}

// compressBuffer recycles a buffer of encoded events and returns one with their blocks.
func (r *replayer) compressBuffer(events *[]byte) *[]byte {
	defer r.recycleBuffer(events)
	blocks := r.acquireBuffer()
	*blocks = wire.AppendBlocks(*blocks, *events)
	return blocks
}

func (r *replayer) recycleBuffer(buffer *[]byte) {
	if cap(*buffer) == r.getBufferBytes() {
		*buffer = (*buffer)[:0]
		r.buffers.Put(buffer)
	}
}

// replayEvents gives watcher one turn of the events up to lastRevision from storage. The watcher is not idle, so
// only this goroutine accesses its cursor.
func (s *Stream) replayEvents(watcher *watcher, lastRevision, currentRevision kv.Revision) error {
	replayer := s.hub.replayer
	replayer.slots <- struct{}{}
	defer func() { <-replayer.slots }()
	view, oldestRevision := replayer.source.AcquireWatchView()
	defer view.Release()
	if watcher.nextRevision < oldestRevision {
		s.endWatcher(watcher)
		s.reportCompacted(watcher, oldestRevision)
		return nil
	}
	if view.GetRevision() < lastRevision {
		return fmt.Errorf("replay revision %d: storage was replaced by one at revision %d", lastRevision, view.GetRevision())
	}

	query := storage.EventQuery{
		Keys:         watcher.feed.keys,
		MinRevision:  watcher.nextRevision,
		MaxRevision:  min(lastRevision, watcher.nextRevision+maxReplayRevisions-1),
		WithPrevious: watcher.format.withPrevious,
	}
	buffer := replayer.acquireBuffer()
	nextRevision, err := readEvents(view, query, watcher.format, replayer.getReadBytes(), buffer)
	if err != nil {
		return fmt.Errorf("replay revisions %d to %d: %w", query.MinRevision, query.MaxRevision, err)
	}
	watcher.nextRevision = nextRevision
	if s.options.UseBlocks {
		buffer = replayer.compressBuffer(buffer)
	}
	s.addEvents(watcher, currentRevision, s.account.adoptBuffer(buffer))
	return nil
}

// readEvents appends whole revisions to buffer until they reach maxBytes, and returns the first revision not read.
func readEvents(
	view storage.View, query storage.EventQuery, format eventFormat, maxBytes int, buffer *[]byte,
) (kv.Revision, error) {
	nextRevision := query.MaxRevision + 1
	query.ReadAheadBytes = maxBytes
	var lastRevision kv.Revision
	err := view.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		if header.Revision != lastRevision && len(*buffer) >= maxBytes {
			nextRevision = header.Revision
			return false
		}
		lastRevision = header.Revision
		if format.acceptsEvent(event) {
			*buffer = wire.AppendEvent(*buffer, event, format.withPrevious)
		}
		return true
	})
	return nextRevision, err
}

// replayAccount charges the buffers of one stream to the budget until gRPC has written them. The stream keeps its
// own total because gRPC does not free the queued buffers of a broken connection.
type replayAccount struct {
	replayer *replayer

	mutex     sync.Mutex
	usedBytes int64
	isClosed  bool
}

// adoptBuffer takes ownership of buffer and returns its content.
func (a *replayAccount) adoptBuffer(buffer *[]byte) mem.BufferSlice {
	if len(*buffer) >= 2*a.replayer.smallReadBytes && !mem.IsBelowBufferPoolingThreshold(cap(*buffer)) {
		a.addBytes(cap(*buffer))
		return mem.BufferSlice{mem.NewBuffer(buffer, a)}
	}
	defer a.replayer.recycleBuffer(buffer)
	if len(*buffer) == 0 {
		return nil
	}
	return mem.BufferSlice{mem.SliceBuffer(slices.Clone(*buffer))}
}

// Get completes mem.BufferPool. gRPC calls only Put on the pool of an existing buffer.
func (a *replayAccount) Get(length int) *[]byte { return new(make([]byte, length)) }

// Put runs when the last reference to an adopted buffer is freed.
func (a *replayAccount) Put(buffer *[]byte) {
	a.addBytes(-cap(*buffer))
	a.replayer.recycleBuffer(buffer)
}

func (a *replayAccount) addBytes(deltaBytes int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		a.usedBytes += int64(deltaBytes)
		a.replayer.usedBytes.Add(int64(deltaBytes))
	}
}

func (a *replayAccount) closeAccount() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.replayer.usedBytes.Add(-a.usedBytes)
	a.usedBytes, a.isClosed = 0, true
}

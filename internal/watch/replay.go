package watch

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// maxReplayRevisions bounds the work of one read in which few events match, and the distance between cursors
	// that share a read.
	maxReplayRevisions = 1 << 16
	// maxReplayOutputs bounds the number of encodings that one read produces.
	maxReplayOutputs = 16
	// replayByteInterval is the inverse of the rate, 1 GB/s, at which a member sends history. Without a limit, many
	// lagging watchers take every core and the whole network link from the write path.
	replayByteInterval = time.Nanosecond
	maxReplayDelay     = 100 * time.Millisecond
)

// replayer reads history from storage for watchers that are behind their feed.
//
// Decoding a stored value costs several times as much as sending it, so the watchers of a feed that wait for a slot
// at the same time share one read. It starts at the lowest of their cursors, which makes the cursors converge.
type replayer struct {
	source  Source
	buffers *bufferPool
	// slots is a semaphore. Its waiters are served in order of arrival.
	slots chan struct{}
	// sentBytes counts time from startTime.
	sentBytes schedule
	startTime time.Time

	mutex sync.Mutex
	// waiting holds the reads that have no slot yet, and can therefore be joined.
	waiting map[*feed][]*replay
}

// replay is one read from storage. The watcher that created it runs it.
type replay struct {
	outputs []*replayOutput
	// The remaining fields, and the results in outputs, are valid once done is closed.
	done           chan struct{}
	hubRevision    kv.Revision
	oldestRevision kv.Revision
	// nextRevision is the first revision that was not read.
	nextRevision kv.Revision
	err          error
}

// replayRequest is equal for watchers that need the same bytes.
type replayRequest struct {
	firstRevision kv.Revision
	format        eventFormat
	useBlocks     bool
}

type replayOutput struct {
	replayRequest
	watcherCount int
	buffer       *sharedBuffer
}

func newReplayer(config Config) *replayer {
	return &replayer{
		buffers:   newBufferPool(config),
		slots:     make(chan struct{}, config.ReplayConcurrency),
		startTime: time.Now(),
		waiting:   map[*feed][]*replay{},
	}
}

// replayEvents gives watcher one turn of events from storage. The watcher is not idle, so only this goroutine
// accesses its cursor.
func (s *Stream) replayEvents(watcher *watcher) error {
	replayer := s.hub.replayer
	request := replayRequest{firstRevision: watcher.nextRevision, format: watcher.format, useBlocks: s.options.UseBlocks}
	read, output, isNew := replayer.joinReplay(watcher.feed, request)
	if isNew {
		replayer.runReplay(s.hub, watcher.feed, read)
	}
	<-read.done
	switch {
	case read.err != nil:
		return read.err
	case watcher.nextRevision < read.oldestRevision:
		s.endWatcher(watcher)
		s.reportCompacted(watcher, read.oldestRevision)
	default:
		// A watcher that advances at less than twice the write rate is exempt, or the limit could keep it behind forever.
		if watcher.lastReplayRevision == 0 || read.nextRevision-watcher.nextRevision >= 2*(read.hubRevision-watcher.lastReplayRevision) {
			replayer.reserveBytes(len(output.buffer.data))
		}
		watcher.nextRevision, watcher.lastReplayRevision = max(watcher.nextRevision, read.nextRevision), read.hubRevision
		s.addEvents(watcher, read.hubRevision, s.loans.borrowBuffer(output.buffer))
	}
	return nil
}

// reserveBytes counts sizeBytes against the rate limit, and returns the time until the next read may start.
func (r *replayer) reserveBytes(sizeBytes int) time.Duration {
	return r.sentBytes.reserveTime(time.Since(r.startTime), time.Duration(sizeBytes)*replayByteInterval, maxReplayDelay)
}

func (r *replayer) joinReplay(feed *feed, request replayRequest) (_ *replay, _ *replayOutput, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, read := range r.waiting[feed] {
		if output := read.addRequest(request); output != nil {
			return read, output, false
		}
	}
	read := &replay{done: make(chan struct{})}
	r.waiting[feed] = append(r.waiting[feed], read)
	return read, read.addRequest(request), true
}

// addRequest returns the output that will answer request, or nil if request does not fit this read.
func (r *replay) addRequest(request replayRequest) *replayOutput {
	for _, output := range r.outputs {
		if output.replayRequest == request {
			output.watcherCount++
			return output
		}
	}
	isDistant := func(output *replayOutput) bool {
		return max(output.firstRevision-request.firstRevision, request.firstRevision-output.firstRevision) > maxReplayRevisions
	}
	if len(r.outputs) == maxReplayOutputs || slices.ContainsFunc(r.outputs, isDistant) {
		return nil
	}
	output := &replayOutput{replayRequest: request, watcherCount: 1}
	r.outputs = append(r.outputs, output)
	return output
}

func (r *replayer) runReplay(hub *Hub, feed *feed, read *replay) {
	r.slots <- struct{}{}
	defer func() { <-r.slots }()
	defer close(read.done)
	// More watchers can join during the wait, so a limited member also decodes less.
	time.Sleep(r.reserveBytes(0))

	r.mutex.Lock()
	r.waiting[feed] = slices.DeleteFunc(r.waiting[feed], func(other *replay) bool { return other == read })
	if len(r.waiting[feed]) == 0 {
		delete(r.waiting, feed)
	}
	r.mutex.Unlock()

	// The read continues into revisions that the feed also has. If it ended at the feed's base revision, which
	// advances meanwhile, the watcher would never get back to the feed.
	read.hubRevision = hub.getRevision()
	view, oldestRevision := r.source.AcquireWatchView()
	defer view.Release()
	if read.oldestRevision = oldestRevision; view.GetRevision() < read.hubRevision {
		read.err = fmt.Errorf("replay revision %d: storage was replaced by one at revision %d", read.hubRevision, view.GetRevision())
		return
	}
	outputs := slices.DeleteFunc(slices.Clone(read.outputs), func(output *replayOutput) bool {
		return output.firstRevision < oldestRevision
	})
	if len(outputs) > 0 {
		read.nextRevision, read.err = r.fillOutputs(view, r.newQuery(feed.keys, outputs, read.hubRevision), outputs)
	}
}

func (r *replayer) newQuery(keys kv.Range, outputs []*replayOutput, lastRevision kv.Revision) storage.EventQuery {
	query := storage.EventQuery{Keys: keys, MinRevision: outputs[0].firstRevision, ReadAheadBytes: r.buffers.getReadBytes()}
	for _, output := range outputs {
		query.MinRevision = min(query.MinRevision, output.firstRevision)
		query.WithPrevious = query.WithPrevious || output.format.withPrevious
	}
	query.MaxRevision = min(lastRevision, query.MinRevision+maxReplayRevisions-1)
	return query
}

// fillOutputs encodes whole revisions until an output reaches query.ReadAheadBytes, and returns the first revision
// that it did not read.
func (r *replayer) fillOutputs(view storage.View, query storage.EventQuery, outputs []*replayOutput) (kv.Revision, error) {
	for _, output := range outputs {
		output.buffer = r.buffers.acquireBuffer(query.ReadAheadBytes)
	}
	nextRevision, isFull := query.MaxRevision+1, false
	var lastRevision kv.Revision
	err := view.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		if isFull && header.Revision != lastRevision {
			nextRevision = header.Revision
			return false
		}
		lastRevision = header.Revision
		for _, output := range outputs {
			if header.Revision >= output.firstRevision && output.format.acceptsEvent(event) {
				output.buffer.data = wire.AppendEvent(output.buffer.data, event, output.format.withPrevious)
				isFull = isFull || len(output.buffer.data) >= query.ReadAheadBytes
			}
		}
		return true
	})
	if err != nil {
		return 0, fmt.Errorf("replay revisions %d to %d: %w", query.MinRevision, query.MaxRevision, err)
	}
	for _, output := range outputs {
		if output.useBlocks {
			events := output.buffer
			output.buffer = r.buffers.acquireBuffer(query.ReadAheadBytes)
			output.buffer.data = wire.AppendBlocks(output.buffer.data, events.data)
			r.buffers.recycleBuffer(events)
		}
		output.buffer = r.buffers.shareBuffer(output.buffer, output.watcherCount)
	}
	return nextRevision, nil
}

package watch

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/admission"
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
	// maxSharedReadBytes bounds a read times the number of its watchers.
	maxSharedReadBytes = 8 << 20
	// rampDivisor limits a read to a fraction of the events that its watcher has taken. The reads of a client that
	// does not receive therefore stay at the smallest size.
	rampDivisor = 4
	// A revision is large if it exceeds both its read and this many turns.
	largeRevisionTurns = 2
)

// replayer reads history from storage for watchers that are behind their feed.
//
// Decoding a stored value costs several times as much as sending it, so the watchers of a feed that wait for a slot
// at the same time share one read. It starts at the lowest of their cursors, which makes the cursors converge.
type replayer struct {
	source  Source
	buffers *bufferPool
	// largeRevisionBytes is the least size of a large revision.
	largeRevisionBytes int
	slots              *admission.FairSemaphore
	// recentSlots bound the parts of large revisions that are being copied from feeds. Those must not wait for storage.
	recentSlots *admission.FairSemaphore
	controller  *admission.Controller

	mutex sync.Mutex
	// waiting holds the reads that have no slot yet, and can therefore be joined.
	waiting map[*feed][]*replay
}

// replay is one read from storage.
type replay struct {
	outputs []*replayOutput
	// callbacks has one element for each watcher. They run when the read has ended.
	callbacks []func()
	watchers  []*watcher
	// maxBytes is the lowest of the watchers' limits on the size of a read.
	maxBytes int
	// The remaining fields, and the results in outputs, are valid in the callbacks.
	replayResult
	// firstRevision is the lowest that was requested from storage.
	firstRevision, oldestRevision kv.Revision
	err                           error
}

// replayResult describes how far a replay has read.
type replayResult struct {
	hubRevision kv.Revision
	// nextRevision is the first revision that was not read.
	nextRevision kv.Revision
	// isNextLarge reports that the read ended because nextRevision is too large for it.
	isNextLarge bool
}

// replayRequest is equal for watchers that need the same bytes.
type replayRequest struct {
	firstRevision kv.Revision
	format        eventFormat
}

type replayOutput struct {
	replayRequest
	watcherCount int
	buffer       *sharedBuffer
	// revisionOffset is where the revision being read starts in buffer.
	revisionOffset int
	// visibilityError is set if buffer has a hidden event, and so must not be sent.
	visibilityError error
}

func newReplayer(config Config) *replayer {
	return &replayer{
		buffers:            newBufferPool(config),
		largeRevisionBytes: largeRevisionTurns * config.TurnBytes,
		slots:              admission.NewFairSemaphore(int64(config.ReplayConcurrency + config.RemoteReadCount)),
		recentSlots:        admission.NewFairSemaphore(int64(config.ReplayConcurrency)),
		controller:         config.Admission,
		waiting:            map[*feed][]*replay{},
	}
}

// acquireView returns a view that includes revision, and the oldest revision whose events it can supply.
func (r *replayer) acquireView(revision kv.Revision) (storage.View, kv.Revision, error) {
	view, oldestRevision := r.source.AcquireWatchView()
	if viewRevision := view.GetRevision(); viewRevision < revision {
		view.Release()
		return nil, 0, fmt.Errorf("replay revision %d: storage was replaced by one at revision %d", revision, viewRevision)
	}
	return view, oldestRevision, nil
}

// joinReplay adds request to a read, which passes its result to takeResult. If no waiting read fits, it returns a new
// one, which the caller must run.
func (r *replayer) joinReplay(watcher *watcher, request replayRequest, takeResult func(*replay, *replayOutput)) *replay {
	feed, maxBytes := watcher.feed, watcher.catchUp.getMaxReadBytes()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tryJoin := func(read *replay) bool {
		output := read.addRequest(request)
		if output != nil {
			read.callbacks = append(read.callbacks, func() { takeResult(read, output) })
			read.watchers = append(read.watchers, watcher)
			read.maxBytes = min(read.maxBytes, maxBytes)
		}
		return output != nil
	}
	if slices.ContainsFunc(r.waiting[feed], tryJoin) {
		return nil
	}
	created := &replay{maxBytes: maxBytes}
	tryJoin(created)
	r.waiting[feed] = append(r.waiting[feed], created)
	return created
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

func (r *replayer) startStep(isExempt bool) admission.Step {
	if isExempt {
		return r.controller.StartExemptStep()
	}
	return r.controller.StartStep(admission.WatchCatchUp)
}

// closeReplay removes read from the waiting ones, and reports whether any of its watchers has not ended.
func (r *replayer) closeReplay(hub *Hub, feed *feed, read *replay) (isNeeded bool) {
	r.mutex.Lock()
	r.waiting[feed] = slices.DeleteFunc(r.waiting[feed], func(other *replay) bool { return other == read })
	if len(r.waiting[feed]) == 0 {
		delete(r.waiting, feed)
	}
	r.mutex.Unlock()
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	return slices.ContainsFunc(read.watchers, func(joined *watcher) bool { return !joined.hasEnded() })
}

// getFeedSlots returns the bound on the reads of one feed. Only the reads that wait for it are shared.
func (r *replayer) getFeedSlots(feed *feed, slotCount int) *admission.FairSemaphore {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if feed.readSlots == nil {
		feed.readSlots = admission.NewFairSemaphore(int64(slotCount))
	}
	return feed.readSlots
}

func (r *replayer) runReplay(stream *Stream, feed *feed, read *replay, isExempt bool) {
	hub := stream.hub
	if hub.config.RemoteReadCount > 0 {
		feedSlots := r.getFeedSlots(feed, hub.config.ReplayConcurrency)
		_ = feedSlots.Acquire(stream.clientCtx, 1) // The context never ends.
		defer feedSlots.Release(1)
	}
	_ = acquireSlot(stream.clientCtx, r.slots, func() bool { return r.hasMemory(read) }) // The context never ends.
	// The callbacks charge the result before the next read can start.
	defer r.slots.Release(1)
	defer func() {
		for _, callback := range read.callbacks {
			callback()
		}
	}()
	step, sentBytes := r.startStep(isExempt), 0
	defer func() { step.FinishStep(sentBytes) }()
	if !r.closeReplay(hub, feed, read) {
		read.err = context.Canceled
		return
	}

	// The read continues into revisions that the feed also has. If it ended at the feed's base revision, which
	// advances meanwhile, the watcher would never get back to the feed.
	read.hubRevision = hub.getRevision()
	var view storage.View
	if view, read.oldestRevision, read.err = r.acquireView(read.hubRevision); read.err != nil {
		return
	}
	defer view.Release()
	read.outputs = slices.DeleteFunc(read.outputs, func(output *replayOutput) bool {
		return output.firstRevision < read.oldestRevision
	})
	if len(read.outputs) == 0 {
		return
	}
	query := r.newQuery(feed.keys, read)
	read.firstRevision, read.err = query.MinRevision, r.fillOutputs(view, query, read)
	for _, output := range read.outputs {
		sentBytes += output.watcherCount * len(output.buffer.data)
	}
}

func (r *replayer) newQuery(keys kv.Range, read *replay) storage.EventQuery {
	// All watchers of a read are sent its result at once. A long burst would delay the responses to writes.
	readBytes := r.buffers.getReadBytes(min(read.maxBytes, maxSharedReadBytes/len(read.callbacks)))
	query := storage.EventQuery{Keys: keys, MinRevision: read.outputs[0].firstRevision, ReadAheadBytes: readBytes}
	for _, output := range read.outputs {
		query.MinRevision = min(query.MinRevision, output.firstRevision)
		query.WithPrevious = query.WithPrevious || output.format.withPrevious
	}
	query.MaxRevision = min(read.hubRevision, query.MinRevision+maxReplayRevisions-1)
	return query
}

// fillOutputs encodes the events of query into the outputs of read, and omits a large last revision.
func (r *replayer) fillOutputs(view storage.View, query storage.EventQuery, read *replay) error {
	for _, output := range read.outputs {
		output.buffer = r.buffers.acquireBuffer(query.ReadAheadBytes)
	}
	if err := read.encodeRevisions(view, query, max(query.ReadAheadBytes, r.largeRevisionBytes)); err != nil {
		return fmt.Errorf("replay revisions %d to %d: %w", query.MinRevision, query.MaxRevision, err)
	}
	for _, output := range read.outputs {
		if read.isNextLarge {
			output.buffer.data = output.buffer.data[:output.revisionOffset]
		}
		if output.format.usesBlocks() {
			events := output.buffer
			output.buffer = r.buffers.acquireBuffer(query.ReadAheadBytes)
			output.buffer.data = wire.AppendBlocks(output.buffer.data, events.data, output.format.blockFormat)
			r.buffers.recycleBuffer(events)
		}
		output.buffer = r.buffers.shareBuffer(output.buffer, output.watcherCount)
	}
	return nil
}

// encodeRevisions appends whole revisions to the outputs until one reaches query.ReadAheadBytes. It gives up within
// a revision that has more events after maxRevisionBytes.
func (r *replay) encodeRevisions(view storage.View, query storage.EventQuery, maxRevisionBytes int) error {
	r.nextRevision = query.MaxRevision + 1
	var revision kv.Revision
	isFull, isLarge := false, false
	return view.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		startsRevision := header.Revision != revision
		if isLarge || isFull && startsRevision {
			r.nextRevision, r.isNextLarge = header.Revision, !startsRevision
			return false
		}
		revision = header.Revision
		for _, output := range r.outputs {
			buffer := output.buffer
			if startsRevision {
				output.revisionOffset = len(buffer.data)
			}
			if revision >= output.firstRevision && output.format.acceptsEvent(event) {
				if output.visibilityError == nil && revision <= output.format.compactRevision {
					output.visibilityError = output.format.checkVisible(event)
				}
				buffer.data = wire.AppendEvent(buffer.data, event, output.format.withPrevious)
				isFull = isFull || len(buffer.data) >= query.ReadAheadBytes
				isLarge = isLarge || len(buffer.data)-output.revisionOffset > maxRevisionBytes
			}
		}
		return true
	})
}

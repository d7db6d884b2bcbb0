package watch

import (
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const notIdle = -1

// watcher is a cursor on a feed. While attached, it is idle, ready, lagging, a member of its stream's group, or the
// watcher of its stream's read.
type watcher struct {
	stream *Stream
	id     int64
	format eventFormat
	// startRevision is the requested one. Zero means the revision after creation.
	startRevision kv.Revision
	// boundaryRevision is startRevision if that was the oldest watchable revision. It is read from storage even if
	// the feed has it, because the source decides whether its events still have predecessors.
	boundaryRevision kv.Revision
	allowFragment    bool
	// acceptsDeltas is set for a range that a subscriber holds.
	acceptsDeltas bool
	// notifyProgress requests periodic progress; hasSentEvents suppresses it for the current interval.
	notifyProgress bool
	hasSentEvents  bool
	// progressRevision is that of the last response to a progress request, or from Stream.AppendProgress.
	progressRevision kv.Revision
	// acceptsFinalProgress is the result of AcceptsFinalProgress.
	acceptsFinalProgress bool
	// resumeRevision is at most the revision from which the client would resume the watcher on another stream.
	resumeRevision kv.Revision
	catchUp        catchUp
	// queuedRevision is that of the hub when the watcher last began to wait for a read from storage.
	queuedRevision kv.Revision
	// isNextLarge reports that nextRevision was too large for the last replay.
	isNextLarge bool
	// chargedBytes is what StreamOptions.ChargeMemory has allowed.
	chargedBytes int

	// Hub.mutex guards the fields below.

	// feed is nil once the watcher has ended.
	feed *feed
	// nextRevision is above every event that the watcher has taken, and at or below every event that it has not.
	nextRevision kv.Revision
	// idleIndex is the position in feed.idleWatchers, or notIdle.
	idleIndex int
}

// eventFormat holds the options that determine which bytes a watcher receives for an event.
type eventFormat struct {
	withPrevious bool
	omitPuts     bool
	omitDeletes  bool
	blockFormat  wire.BlockFormat
	// compactRevision is the last Compact before the watcher's creation until the watcher has passed it, and then zero.
	// The events up to it are read from storage, which calls checkVisible.
	compactRevision kv.Revision
}

func (f eventFormat) usesBlocks() bool { return f.blockFormat != wire.NoBlocks }

func (f eventFormat) acceptsEvent(event *kv.Event) bool {
	if event.IsDelete() {
		return !f.omitDeletes
	}
	return !f.omitPuts
}

func newWatcher(stream *Stream, id int64, request *etcdserverpb.WatchCreateRequest) *watcher {
	return &watcher{
		stream: stream,
		id:     id,
		format: eventFormat{
			withPrevious: request.GetPrevKv(),
			omitPuts:     slices.Contains(request.GetFilters(), etcdserverpb.WatchCreateRequest_NOPUT),
			omitDeletes:  slices.Contains(request.GetFilters(), etcdserverpb.WatchCreateRequest_NODELETE),
			blockFormat:  stream.blockFormat,
		},
		startRevision:  kv.Revision(request.GetStartRevision()),
		allowFragment:  request.GetFragment() && !stream.options.UsesBlocks,
		notifyProgress: request.GetProgressNotify(),
		idleIndex:      notIdle,

		acceptsFinalProgress: stream.options.UsesBlocks || AcceptsFinalProgress(request, stream.options.RequiresLeader),
	}
}

// clearPassedCompaction lets the watcher share its encodings with those of any age.
func (w *watcher) clearPassedCompaction() {
	if w.nextRevision > w.format.compactRevision {
		w.format.compactRevision = 0
	}
}

func (w *watcher) isIdle() bool { return w.idleIndex != notIdle }

// hasEnded requires Hub.mutex, except on the stream's goroutine, which alone ends a watcher.
func (w *watcher) hasEnded() bool { return w.feed == nil }

// isLagging reports whether the next events must be read from storage. The caller holds Hub.mutex.
func (w *watcher) isLagging() bool {
	return w.isNextLarge || w.nextRevision <= max(w.feed.baseRevision, w.boundaryRevision, w.format.compactRevision) ||
		!w.acceptsDeltas && w.nextRevision <= w.feed.lastDeltaRevision
}

// takeQuota takes events from the feed, which must have them. The caller holds Hub.mutex.
func (w *watcher) takeQuota() pollQuota {
	if w.format.usesBlocks() {
		return w.takeBlocks()
	}
	return w.takeEvents()
}

// takeEvents takes whole revisions from the feed until they reach Config.TurnBytes.
func (w *watcher) takeEvents() pollQuota {
	stream, taken := w.stream, pollQuota{
		watcher: w, isCurrent: true, sharesEncodings: w.feed.watcherCount >= minSharingWatcherCount,
	}
	events, turnBytes := w.feed.getEventsFrom(w.nextRevision), stream.hub.config.TurnBytes
	revisionStartIndex := 0
	for index, event := range events {
		if event.getRevision() >= w.nextRevision {
			revisionStartIndex, taken.isCurrent = index, taken.sizeBytes < turnBytes
		} else if taken.sizeBytes >= largeRecentRevisionTurns*turnBytes {
			taken.large, taken.isCurrent = w.measureRecentRevision(events[revisionStartIndex:]), false
		}
		if !taken.isCurrent {
			events = events[:revisionStartIndex]
			break
		}
		taken.sizeBytes += event.getSize(w.format.withPrevious)
		w.nextRevision = event.getRevision() + 1
	}
	stream.takenEvents = append(stream.takenEvents, events...)
	taken.events = stream.takenEvents[len(stream.takenEvents)-len(events):]
	return taken
}

// takeBlocks is takeEvents for a stream that uses blocks.
func (w *watcher) takeBlocks() pollQuota {
	stream, taken := w.stream, pollQuota{watcher: w}
	firstIndex := len(stream.takenBlocks)
	events, lastEventCount := w.feed.getEventsFrom(w.nextRevision), 0
	for len(events) > 0 && taken.sizeBytes < stream.hub.getMaxBlockBytes() {
		key := blockKey{feed: w.feed, format: w.format}
		// The subscribers of a block poll within a few milliseconds. If each ended a block with the events of that
		// time, those would compress badly.
		taken.isDeferred = 2*len(events) < lastEventCount && events[0].findBlock(key) == nil && !stream.isProgressRequested
		if taken.isDeferred {
			break
		}
		block := stream.hub.acquireBlock(key, events)
		stream.takenBlocks = append(stream.takenBlocks, block)
		taken.sizeBytes += block.sizeBytes
		w.nextRevision = events[block.eventCount-1].getRevision() + 1
		events, lastEventCount = events[block.eventCount:], block.eventCount
	}
	taken.blocks, taken.isCurrent = stream.takenBlocks[firstIndex:], len(events) == 0
	return taken
}

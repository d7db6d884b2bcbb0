package watch

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// coresPerReplay leaves cores to the write path, however many watchers lag.
	coresPerReplay = 2
	// referenceBytes is the memory that a feed and the eviction queue need to list one event.
	referenceBytes = 48
	// defaultMaxMessageBytes is gRPC's limit, less the other fields of a response.
	defaultMaxMessageBytes = math.MaxInt32 - 1<<10
)

// Source provides the history that is no longer in memory.
type Source interface {
	// AcquireWatchView returns a view at or after the last published revision, and the oldest revision whose events
	// it can supply.
	AcquireWatchView() (view storage.View, oldestWatchRevision kv.Revision)
}

// Config sets the limits of a Hub. A zero field selects its default.
type Config struct {
	// RecentBytes bounds the events that are kept in memory.
	RecentBytes int
	// ReplayBytes bounds the large buffers of events that were read from storage and are not yet sent.
	ReplayBytes int
	// ReplayConcurrency bounds the simultaneous reads from storage.
	ReplayConcurrency int
	// RemoteReadCount allows further reads of different ranges, for a Source that waits for a server, and itself bounds
	// the reads that use processors.
	RemoteReadCount int
	// TurnBytes is the size at which a response ends with its current revision.
	TurnBytes int
	// MaxMessageBytes bounds the events of a response that is not split into fragments.
	MaxMessageBytes int
	// At least MinGroupSize lagging watchers of a stream share their reads once one has waited for its turn during
	// MaxTurnWaitRevisions.
	MinGroupSize         int
	MaxTurnWaitRevisions kv.Revision
	// Admission paces the reads from storage. The default is a controller that sees no writes.
	Admission *admission.Controller
	// ScheduleRead must arrange for read to run after delay, without waiting for it. The default uses a new goroutine.
	ScheduleRead func(delay time.Duration, read func())
}

// Stats describes the current load of a Hub.
type Stats struct {
	StreamCount  int
	WatcherCount int
	RecentBytes  int
	ReplayBytes  int
}

// Hub distributes published changes to streams.
type Hub struct {
	minConsistentRevision atomic.Int64

	config   Config
	replayer *replayer

	// mutex guards the fields below, every feed, and the scheduling state of watchers and streams. It is never held
	// during encoding, I/O or a channel operation.
	mutex          sync.Mutex
	revision       kv.Revision
	oldestRevision kv.Revision
	feeds          feedTree
	demand         valueDemand
	// evictionQueue has one element for each element of each feed, oldest first.
	evictionQueue []feedReference
	recentBytes   int
	streams       map[*Stream]struct{}
	watcherCount  int
	// newReferenceCount elements were added to evictionQueue since evictTakenEvents last visited the streams.
	newReferenceCount int
	// catchUpRevision is the revision at the last read from storage that continued a catch-up. It is zero once a
	// later event has been evicted.
	catchUpRevision kv.Revision
	// incompleteFeeds have omitted events in the revisions that are being applied. lastOmittedRevision is the revision
	// of the last OmitEvent call since Publish, or zero.
	incompleteFeeds     []*feed
	lastOmittedRevision kv.Revision
	// measurements lists the reads that wait for each running measurement of a large revision.
	measurements map[partsKey][]*storageRead
	// readRevision is the highest argument of RecordReadRevision, and can be loaded without the mutex. dueRevision is
	// the lower of that and revision. Its next rise wakes dueWaiters.
	readRevision atomic.Int64
	dueRevision  kv.Revision
	dueWaiters   map[*Stream]struct{}

	// wokenStreams is used only by Publish.
	wokenStreams []*Stream
}

// GetDefaultReplayConcurrency returns the number of reads from storage that may use a processor at once.
func GetDefaultReplayConcurrency() int { return max(1, runtime.GOMAXPROCS(0)/coresPerReplay) }

// NewHub returns a hub that needs SetSource before its first stream.
func NewHub(config Config) *Hub {
	config.RecentBytes = cmp.Or(config.RecentBytes, membudget.Ample.GetBytes(membudget.RecentEvents))
	config.ReplayBytes = cmp.Or(config.ReplayBytes, membudget.Ample.GetBytes(membudget.ReplayedEvents))
	config.ReplayConcurrency = cmp.Or(config.ReplayConcurrency, GetDefaultReplayConcurrency())
	config.TurnBytes = cmp.Or(config.TurnBytes, defaultTurnBytes)
	config.MaxMessageBytes = cmp.Or(config.MaxMessageBytes, defaultMaxMessageBytes)
	config.MinGroupSize = cmp.Or(config.MinGroupSize, defaultMinGroupSize)
	config.MaxTurnWaitRevisions = cmp.Or(config.MaxTurnWaitRevisions, defaultMaxTurnWaitRevisions)
	config.Admission = cmp.Or(config.Admission, admission.NewController(admission.Config{}))
	if config.ScheduleRead == nil {
		config.ScheduleRead = func(delay time.Duration, read func()) {
			go func() {
				time.Sleep(delay)
				read()
			}()
		}
	}
	return &Hub{
		config: config, replayer: newReplayer(config), revision: kv.InitialRevision,
		measurements: map[partsKey][]*storageRead{}, dueWaiters: map[*Stream]struct{}{},
		streams: map[*Stream]struct{}{},
	}
}

// SetSource connects the hub to the store and adopts its revision. It must not run concurrently with Publish.
func (h *Hub) SetSource(source Source) {
	h.replayer.source = source
	view, oldestWatchRevision := source.AcquireWatchView()
	defer view.Release()
	h.Publish(nil, view.GetRevision(), oldestWatchRevision)
}

// OmitEvent announces an event of a change that the next Publish lists without events. Only the watchers of key then
// read from storage. It does not retain key.
func (h *Hub) OmitEvent(key []byte, revision kv.Revision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastOmittedRevision = revision
	h.feeds.visitContaining(key, func(feed *feed) { h.markIncomplete(feed, revision) })
}

// markIncomplete records that feed may lack events from firstRevision to h.lastOmittedRevision.
func (h *Hub) markIncomplete(feed *feed, firstRevision kv.Revision) {
	if feed.firstOmittedRevision == 0 {
		feed.firstOmittedRevision = firstRevision
		h.incompleteFeeds = append(h.incompleteFeeds, feed)
	}
	feed.lastOmittedRevision = h.lastOmittedRevision
}

// skipOmittedEvents makes the watchers of the incomplete feeds read from storage. It runs after h.revision advances.
func (h *Hub) skipOmittedEvents() {
	for _, feed := range h.incompleteFeeds {
		h.wakeWatchers(feed)
		// After a failed apply, the store can be reset to a revision below lastOmittedRevision.
		feed.baseRevision = max(feed.baseRevision, min(feed.lastOmittedRevision, h.revision))
		feed.firstOmittedRevision, feed.lastOmittedRevision = 0, 0
	}
	h.incompleteFeeds, h.lastOmittedRevision = nil, 0
}

// Publish announces that the store is at revision. If changes lacks a revision, all watchers read it from storage.
// Publish may retain the byte slices of the events, and is called from one goroutine at a time.
func (h *Hub) Publish(changes []kv.Change, revision, oldestWatchRevision kv.Revision) {
	h.publishChanges(changes, revision, oldestWatchRevision, h.skipTo, newRecentEvent)
}

// PublishWatched is Publish for a store that receives only the changes of the watched ranges. A revision that changes
// lacks has no event for any watcher. The values are not copied, so none may be part of a buffer with other events.
func (h *Hub) PublishWatched(changes []kv.Change, revision, oldestWatchRevision kv.Revision) {
	skipTo := func(revision kv.Revision) { h.revision = revision }
	h.publishChanges(changes, revision, oldestWatchRevision, skipTo, adoptRecentEvent)
}

func (h *Hub) publishChanges(
	changes []kv.Change, revision, oldestWatchRevision kv.Revision,
	skipTo func(kv.Revision), retainEvent func(*kv.Event) *recentEvent,
) {
	h.mutex.Lock()
	// The changes of a skipped revision are unknown.
	if revision != h.revision+kv.Revision(len(changes)) || slices.ContainsFunc(changes, func(change kv.Change) bool { return change.RestoredFrom != 0 }) {
		h.minConsistentRevision.Store(int64(revision))
	}
	for index := range changes {
		change := &changes[index]
		skipTo(change.Revision - 1)
		for eventIndex := range change.Events {
			h.appendEvent(&change.Events[eventIndex], retainEvent)
		}
		h.revision = change.Revision
	}
	skipTo(revision)
	h.skipOmittedEvents()
	h.wokenStreams = h.advanceDueRevision(h.wokenStreams)
	h.updateDemand(len(changes))
	h.oldestRevision = oldestWatchRevision
	h.evictEvents(h.config.RecentBytes)
	h.evictTakenEvents()
	h.mutex.Unlock()

	for _, stream := range h.wokenStreams {
		stream.signalEvents()
	}
	clear(h.wokenStreams)
	h.wokenStreams = h.wokenStreams[:0]
}

// GetMinConsistentRevision returns that field of deltapb.ServerState. It is meaningless after PublishWatched.
func (h *Hub) GetMinConsistentRevision() int64 { return max(1, h.minConsistentRevision.Load()) }

// GetStats returns the current load.
func (h *Hub) GetStats() Stats {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return Stats{
		StreamCount:  len(h.streams),
		WatcherCount: h.watcherCount,
		RecentBytes:  h.recentBytes,
		ReplayBytes:  int(h.replayer.buffers.usedBytes.Load()),
	}
}

// ListWatchedRanges returns the ranges of all watchers and subscriptions.
func (h *Hub) ListWatchedRanges() (ranges []kv.Range) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.feeds.visitAll(func(feed *feed) { ranges = append(ranges, feed.keys) })
	return ranges
}

func (h *Hub) getRevision() kv.Revision {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.revision
}

func (h *Hub) appendEvent(event *kv.Event, retainEvent func(*kv.Event) *recentEvent) {
	var recent *recentEvent
	h.feeds.visitContaining(event.Current.Key, func(feed *feed) {
		if recent == nil {
			recent = retainEvent(event)
		}
		feed.appendEvent(recent)
		h.evictionQueue = append(h.evictionQueue, feedReference{feed: feed, sizeBytes: referenceBytes})
		h.recentBytes += referenceBytes
		h.newReferenceCount++
		h.wakeWatchers(feed)
	})
	if recent != nil {
		// The event's memory is released with its last reference.
		h.chargeNewestEvent(recent.getSize(true))
	}
}

// skipTo moves to revision without the events up to it, which leaves them to storage.
func (h *Hub) skipTo(revision kv.Revision) {
	if revision == h.revision {
		return
	}
	h.evictEvents(0)
	h.feeds.visitAll(func(feed *feed) {
		feed.baseRevision = revision
		h.wakeWatchers(feed)
	})
	h.revision = revision
}

// wakeWatchers schedules the idle watchers of feed. Their next event is omitted or above h.revision.
func (h *Hub) wakeWatchers(feed *feed) {
	nextRevision := h.revision + 1
	if feed.firstOmittedRevision != 0 {
		nextRevision = min(nextRevision, feed.firstOmittedRevision)
	}
	for _, watcher := range feed.idleWatchers {
		// The cursor of an idle watcher is not maintained. Left at its old value, it could appear compacted.
		watcher.nextRevision = max(watcher.nextRevision, nextRevision)
		watcher.idleIndex = notIdle
		stream := watcher.stream
		if len(stream.readyWatchers) == 0 {
			h.wokenStreams = append(h.wokenStreams, stream)
		}
		stream.readyWatchers = append(stream.readyWatchers, watcher)
	}
	clear(feed.idleWatchers)
	feed.idleWatchers = feed.idleWatchers[:0]
}

// attachWatcher joins watcher to the feed of keys. The caller holds h.mutex.
func (h *Hub) attachWatcher(watcher *watcher, keys kv.Range) {
	watcher.feed = h.feeds.findFeed(keys)
	if watcher.feed == nil {
		watcher.feed = &feed{keys: keys, baseRevision: h.revision}
		h.feeds.insertFeed(watcher.feed)
		if h.lastOmittedRevision != 0 {
			// The feed has missed OmitEvent calls.
			h.markIncomplete(watcher.feed, h.revision+1)
		}
	}
	watcher.feed.watcherCount++
	h.watcherCount++
	h.demand.addWatcher(watcher)
}

// detachWatcher reverses attachWatcher. The caller holds h.mutex.
func (h *Hub) detachWatcher(watcher *watcher) {
	feed := watcher.feed
	if watcher.isIdle() {
		feed.removeIdleWatcher(watcher)
	}
	h.demand.removeWatcher(watcher)
	watcher.feed = nil
	h.watcherCount--
	if feed.watcherCount--; feed.watcherCount == 0 {
		h.feeds.removeFeed(feed)
		if len(feed.events) > 0 {
			h.chargeNewestEvent(EstimateWatcherBytes(feed.keys)) // evictionQueue retains the feed.
			h.evictEvents(h.config.RecentBytes)
		}
	}
}

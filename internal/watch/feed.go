package watch

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// eventOverheadBytes approximates the memory of a recentEvent and its encodings, apart from keys and values.
const eventOverheadBytes = 512

// prefetchedEventCount is about the number of events that a current watcher takes at once under load.
const prefetchedEventCount = 8

// feed lists the recent events of one key range for all its watchers. Hub.mutex guards every field but keys
// and readSlots, which replayer.mutex guards.
type feed struct {
	keys      kv.Range
	readSlots *admission.FairSemaphore
	// events holds, in order, every event of the range above baseRevision. Earlier ones remain until their eviction.
	events       []*recentEvent
	baseRevision kv.Revision
	// These bound the unpublished revisions whose events Hub.OmitEvent has announced. Both are zero if there are none.
	firstOmittedRevision, lastOmittedRevision kv.Revision
	// idleWatchers have taken every event of the feed.
	idleWatchers []*watcher
	watcherCount int
	// valueWatcherCount counts the watchers that do not accept deltas. For them, the feed has only the events above
	// lastDeltaRevision, which is that of the last event that omits its values.
	valueWatcherCount int
	lastDeltaRevision kv.Revision
}

func (f *feed) appendEvent(event *recentEvent) {
	f.events = append(f.events, event)
	if event.OmitsValues() {
		f.lastDeltaRevision = event.getRevision()
	}
}

// getEventsFrom returns the events at and above revision, which must be above baseRevision.
func (f *feed) getEventsFrom(revision kv.Revision) []*recentEvent {
	// Most cursors are near the end, and each probe is a cache miss, so bound the search from there first.
	start := len(f.events)
	for _, event := range f.events[max(0, start-prefetchedEventCount):] {
		cpucache.PrefetchValue(&event.Event)
	}
	for step := 1; start > 0 && f.events[start-1].getRevision() >= revision; step *= 2 {
		start = max(0, start-step)
	}
	events := f.events[start:]
	return events[sort.Search(len(events), func(index int) bool { return events[index].getRevision() >= revision }):]
}

func (f *feed) evictOldest() {
	f.baseRevision = max(f.baseRevision, f.events[0].getRevision())
	f.events[0] = nil
	if f.events = f.events[1:]; len(f.events) == 0 {
		f.events = nil
	}
}

func (f *feed) addIdleWatcher(watcher *watcher) {
	watcher.idleIndex = len(f.idleWatchers)
	f.idleWatchers = append(f.idleWatchers, watcher)
}

func (f *feed) removeIdleWatcher(watcher *watcher) {
	lastIndex := len(f.idleWatchers) - 1
	moved := f.idleWatchers[lastIndex]
	f.idleWatchers[watcher.idleIndex], moved.idleIndex = moved, watcher.idleIndex
	f.idleWatchers[lastIndex] = nil
	f.idleWatchers = f.idleWatchers[:lastIndex]
	watcher.idleIndex = notIdle
}

// recentEvent is an event that all feeds and streams share. The event itself is immutable.
type recentEvent struct {
	kv.Event
	plainEncoding    atomic.Pointer[wire.SharedEvent]
	previousEncoding atomic.Pointer[wire.SharedEvent]
	// These are the encodings for subscribers that hold the key, and that do not.
	heldEncoding, unheldEncoding atomic.Pointer[[]byte]
	// encodingMutex keeps concurrent subscribers from each allocating one of those encodings.
	encodingMutex sync.Mutex
	// blocks start with this event. Hub.mutex guards it.
	blocks []*block
}

// newRecentEvent drops the references of event into its command, which would retain the whole log entry. A deletion
// and a value that was built from a delta need no copy.
func newRecentEvent(event *kv.Event) *recentEvent {
	recent := &recentEvent{Event: *event}
	if event.OmitsValues() {
		recent.Current.Key, recent.Delta = clonePair(event.Current.Key, event.Delta)
		recent.Previous.Key, recent.Previous.Value = recent.Current.Key, nil
		return recent
	}
	recent.Delta = slices.Clone(event.Delta)
	if event.Previous.Exists() && (event.IsDelete() || event.Delta != nil) {
		recent.Current.Key = event.Previous.Key
		return recent
	}
	recent.Current.Key, recent.Current.Value = clonePair(event.Current.Key, event.Current.Value)
	return recent
}

// adoptRecentEvent is newRecentEvent for values that share no buffer with other events. The delta of a received event
// would retain its compressed previous value.
func adoptRecentEvent(event *kv.Event) *recentEvent {
	recent := &recentEvent{Event: *event}
	recent.Delta = slices.Clone(event.Delta)
	return recent
}

// clonePair copies both arguments with one allocation.
func clonePair(first, second []byte) (firstClone, secondClone []byte) {
	buffer := slices.Concat(first, second)
	return slices.Clip(buffer[:len(first)]), buffer[len(first):]
}

func (e *recentEvent) getRevision() kv.Revision { return e.Current.ModRevision }

// getSize approximates the memory that a reference to the event retains.
func (e *recentEvent) getSize(withPrevious bool) int {
	sizeBytes := eventOverheadBytes + len(e.Current.Key) + len(e.Current.Value) + len(e.Delta)
	if withPrevious {
		sizeBytes += len(e.Previous.Key) + len(e.Previous.Value)
	}
	return sizeBytes
}

// getEncoding encodes the event at its first use. Streams that race produce equal encodings, and none waits.
func (e *recentEvent) getEncoding(withPrevious bool) *wire.SharedEvent {
	cache := &e.plainEncoding
	if withPrevious {
		cache = &e.previousEncoding
	}
	encoding := cache.Load()
	if encoding == nil {
		encoding = wire.NewSharedEvent(&e.Event, withPrevious)
		cache.Store(encoding)
	}
	return encoding
}

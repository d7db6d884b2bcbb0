package watch

import (
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// valueDemand tracks the keys whose watchers need values, as opposed to deltas.
type valueDemand struct {
	// keys is a superset of them, or nil if that is not known.
	keys atomic.Pointer[kv.RangeSet]
	// Hub.mutex guards the remaining fields. isExact reports that no range was added or removed since keys was built.
	isExact bool
	// changeCount counts the revisions that were published while isExact was false.
	changeCount int
}

// NeedsValues reports whether a watcher of key may need the values of an event that has a delta. If it is published
// without them anyway, such a watcher reads it from storage. NeedsValues takes no lock.
func (h *Hub) NeedsValues(key []byte) bool {
	keys := h.demand.keys.Load()
	return keys == nil || keys.Contains(key)
}

// addWatcher follows the attachment of watcher, and removeWatcher precedes its detachment.
func (d *valueDemand) addWatcher(watcher *watcher) {
	if watcher.acceptsDeltas {
		return
	}
	watcher.feed.valueWatcherCount++
	keys := d.keys.Load()
	if keys != nil && !watcher.feed.keys.IsEmpty() && !keys.ContainsRange(watcher.feed.keys) {
		d.keys.Store(nil)
		d.isExact = false
	}
}

func (d *valueDemand) removeWatcher(watcher *watcher) {
	if !watcher.acceptsDeltas {
		watcher.feed.valueWatcherCount--
		d.isExact = d.isExact && watcher.feed.valueWatcherCount > 0
	}
}

// updateDemand follows the publication of changeCount revisions. It visits all feeds at most once in as many revisions as
// there are watchers, so its amortized cost does not depend on their number. The caller holds h.mutex.
func (h *Hub) updateDemand(changeCount int) {
	d := &h.demand
	if d.isExact {
		return
	}
	d.changeCount += changeCount
	if d.changeCount < h.watcherCount {
		return
	}
	var ranges []kv.Range
	h.feeds.visitAll(func(feed *feed) {
		if feed.valueWatcherCount > 0 {
			ranges = append(ranges, feed.keys)
		}
	})
	d.keys.Store(new(kv.NewRangeSet(ranges...)))
	d.isExact, d.changeCount = true, 0
}

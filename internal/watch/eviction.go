package watch

import "github.com/voskar-cloud/revstore/internal/kv"

// retainedReferenceCount references stay in the feeds after all watchers have taken them, for watchers that start a
// little in the past. Each lengthens the garbage collector's mark phase: see journal/garbage-collection.md.
const retainedReferenceCount = 16 << 10

type feedReference struct {
	feed      *feed
	sizeBytes int
}

// chargeNewestEvent counts sizeBytes as recent until every event now in memory is evicted.
func (h *Hub) chargeNewestEvent(sizeBytes int) {
	h.evictionQueue[len(h.evictionQueue)-1].sizeBytes += sizeBytes
	h.recentBytes += sizeBytes
}

func (h *Hub) evictEvents(maxBytes int) {
	for h.recentBytes > maxBytes {
		h.evictOldestEvent()
	}
}

// EvictEventsUpTo leaves the events up to revision to storage.
func (h *Hub) EvictEventsUpTo(revision kv.Revision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.evictRevisions(revision, 0)
}

func (h *Hub) evictRevisions(maxRevision kv.Revision, minReferenceCount int) {
	for len(h.evictionQueue) > minReferenceCount && h.evictionQueue[0].feed.events[0].getRevision() <= maxRevision {
		h.evictOldestEvent()
	}
}

func (h *Hub) evictOldestEvent() {
	feed := h.evictionQueue[0].feed
	if feed.events[0].getRevision() > h.catchUpRevision {
		h.catchUpRevision = 0
	}
	feed.evictOldest()
	h.recentBytes -= h.evictionQueue[0].sizeBytes
	h.evictionQueue[0] = feedReference{}
	h.evictionQueue = h.evictionQueue[1:]
}

// evictTakenEvents removes the events that no current watcher needs, down to retainedReferenceCount. It visits at most
// one stream or watcher for each new reference.
func (h *Hub) evictTakenEvents() {
	if h.newReferenceCount < max(retainedReferenceCount/16, len(h.streams)+h.watcherCount) {
		return
	}
	h.newReferenceCount = 0
	takenRevision := h.revision
	if h.catchUpRevision != 0 {
		// A lagging cursor returns to its feed only if that has kept the events since its last read from storage.
		takenRevision = h.catchUpRevision
	}
	for stream := range h.streams {
		for _, watcher := range stream.readyWatchers {
			if !watcher.hasEnded() && !watcher.isLagging() {
				takenRevision = min(takenRevision, watcher.nextRevision-1)
			}
		}
	}
	h.evictRevisions(takenRevision, retainedReferenceCount)
}

// recordStorageRead is catchUp.recordRead. It also keeps the next events for a cursor that needs more than one read.
func (h *Hub) recordStorageRead(progress *catchUp, nextRevision kv.Revision) (isExempt bool) {
	h.mutex.Lock()
	revision := h.revision
	if progress.hubRevision != 0 {
		h.catchUpRevision = revision
	}
	h.mutex.Unlock()
	return progress.recordRead(h.config.Admission, revision, nextRevision)
}

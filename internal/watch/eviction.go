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
	h.evictionQueue[0].feed.evictOldest()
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
	for stream := range h.streams {
		for _, watcher := range stream.readyWatchers {
			if !watcher.hasEnded() && !watcher.isLagging() {
				takenRevision = min(takenRevision, watcher.nextRevision-1)
			}
		}
	}
	h.evictRevisions(takenRevision, retainedReferenceCount)
}

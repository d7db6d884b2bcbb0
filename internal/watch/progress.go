package watch

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// RecordReadRevision takes a revision that a client has read on any server, and may expect its watchers to reach. It
// reports whether that is above every earlier one.
func (h *Hub) RecordReadRevision(revision kv.Revision) (hasRisen bool) {
	if revision <= kv.Revision(h.readRevision.Load()) {
		return false
	}
	h.mutex.Lock()
	previous := h.readRevision.Load()
	h.readRevision.Store(max(previous, int64(revision)))
	woken := h.advanceDueRevision(nil)
	h.mutex.Unlock()
	for _, stream := range woken {
		stream.signalEvents()
	}
	return int64(revision) > previous
}

// advanceDueRevision updates h.dueRevision, and appends the streams that this wakes. The caller holds h.mutex.
func (h *Hub) advanceDueRevision(woken []*Stream) []*Stream {
	previous := h.dueRevision
	h.dueRevision = min(h.revision, kv.Revision(h.readRevision.Load()))
	if h.dueRevision > previous {
		for stream := range h.dueWaiters {
			woken = append(woken, stream)
			delete(h.dueWaiters, stream)
		}
	}
	return woken
}

// recordProgressRequest also selects the watchers for AppendProgress.
func (s *Stream) recordProgressRequest() {
	s.isProgressRequested, s.progressWatchers = true, nil
	for _, watcher := range s.watchers {
		if watcher.notifyProgress {
			s.progressWatchers = append(s.progressWatchers, watcher)
		}
	}
}

// CountProgressWatchers returns the number of watchers that had progress_notify at the last progress request.
func (s *Stream) CountProgressWatchers() int { return len(s.progressWatchers) }

// AppendProgress extends responses, the result of the last Poll, with a progress response for each of the watchers of
// CountProgressWatchers that is current, and has not been sent a published revision of Hub.RecordReadRevision. If there
// is none, the next such revision wakes the stream.
func (s *Stream) AppendProgress(responses []wire.WatchResponse) []wire.WatchResponse {
	hub, previousCount := s.hub, len(responses)
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	for _, watcher := range s.progressWatchers {
		if watcher.isIdle() && max(watcher.resumeRevision, watcher.progressRevision+1) <= hub.dueRevision {
			watcher.progressRevision = hub.revision
			responses = append(responses, wire.WatchResponse{WatchID: watcher.id, Revision: hub.revision})
		}
	}
	if len(responses) == previousCount {
		hub.dueWaiters[s] = struct{}{}
	}
	return responses
}

// PollReadRevision returns the highest published revision that is at most one of Hub.RecordReadRevision. Unless that is
// above knownRevision, its next rise wakes the subscription.
func (s *Subscription) PollReadRevision(knownRevision kv.Revision) kv.Revision {
	hub := s.stream.hub
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	if hub.dueRevision <= knownRevision {
		hub.dueWaiters[s.stream] = struct{}{}
	}
	return hub.dueRevision
}

package watch

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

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
// CountProgressWatchers that is current and has not been sent the hub's revision. If there is none, the next revision
// wakes the stream, whatever its keys.
func (s *Stream) AppendProgress(responses []wire.WatchResponse) []wire.WatchResponse {
	hub, previousCount := s.hub, len(responses)
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	for _, watcher := range s.progressWatchers {
		if watcher.isIdle() && max(watcher.resumeRevision, watcher.progressRevision+1) <= hub.revision {
			watcher.progressRevision = hub.revision
			responses = append(responses, wire.WatchResponse{WatchID: watcher.id, Revision: hub.revision})
		}
	}
	if len(responses) == previousCount {
		hub.revisionWaiters[s] = struct{}{}
	}
	return responses
}

// WakeAfterRevision wakes the subscription once, when the hub is above revision.
func (s *Subscription) WakeAfterRevision(revision kv.Revision) {
	hub := s.stream.hub
	hub.mutex.Lock()
	isAbove := hub.revision > revision
	if !isAbove {
		hub.revisionWaiters[s.stream] = struct{}{}
	}
	hub.mutex.Unlock()
	if isAbove {
		s.stream.signalEvents()
	}
}

// wakeRevisionWaiters accompanies a change of h.revision. The caller holds h.mutex.
func (h *Hub) wakeRevisionWaiters() {
	for stream := range h.revisionWaiters {
		h.wokenStreams = append(h.wokenStreams, stream)
		delete(h.revisionWaiters, stream)
	}
}

package watch

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// RefuseWatcher answers a request for a new watcher, in place of HandleRequest.
func (s *Stream) RefuseWatcher(reason string) {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.responses = append(s.responses, wire.WatchResponse{
		Revision: s.hub.revision, WatchID: noWatchID, Created: true, Canceled: true, CancelReason: reason,
	})
}

// ListRanges returns the keys of each watcher that has not ended, in no particular order.
func (s *Stream) ListRanges() (ranges []kv.Range) {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	for _, watcher := range s.watchers {
		if !watcher.hasEnded() {
			ranges = append(ranges, watcher.feed.keys)
		}
	}
	return ranges
}

package watch

import (
	"slices"

	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// defaultTurnBytes also bounds what a stream that stops reading retains: gRPC holds about two responses.
const defaultTurnBytes = 128 << 10

// turn is a watcher's share of one Poll.
type turn struct {
	watcher *watcher
	events  []*recentEvent
	// replayRevision is nonzero if the watcher must read up to that revision from storage instead.
	replayRevision kv.Revision
}

// Poll does a bounded amount of work and returns the responses to send, in order. They must be consumed before the
// next call of any method. If hasMore is false, Poll has no work until the stream is woken or handles a request.
// After an error, which comes from storage, the stream must be closed.
func (s *Stream) Poll() (responses []wire.WatchResponse, hasMore bool, err error) {
	revision, hasMore := s.scheduleTurns()
	for _, turn := range s.turns {
		if turn.replayRevision == 0 {
			s.addEvents(turn.watcher, revision, encodeEvents(turn.events, turn.watcher.format))
		} else if err := s.replayEvents(turn.watcher, turn.replayRevision, revision); err != nil {
			return nil, false, err
		}
	}
	clear(s.turns)
	clear(s.takenEvents)
	if s.isProgressRequested && !hasMore {
		s.answerProgressRequest(revision)
	}
	responses, s.responses = s.responses, s.responses[:0]
	return responses, hasMore, nil
}

// scheduleTurns fills s.turns from the ready watchers. If hasMore is false, these turns bring every watcher to
// exactly revision.
func (s *Stream) scheduleTurns() (revision kv.Revision, hasMore bool) {
	s.turns, s.takenEvents = s.turns[:0], s.takenEvents[:0]
	hub := s.hub
	hub.mutex.Lock()
	defer hub.mutex.Unlock()

	servedCount := 0
	for remainingBytes := hub.config.TurnBytes; remainingBytes > 0 && servedCount < len(s.readyWatchers); servedCount++ {
		watcher := s.readyWatchers[servedCount]
		if watcher.feed == nil {
			continue
		}
		if watcher.nextRevision <= watcher.feed.baseRevision {
			s.turns = append(s.turns, turn{watcher: watcher, replayRevision: watcher.feed.baseRevision})
			s.readyWatchers = append(s.readyWatchers, watcher)
			remainingBytes = 0
			continue
		}
		events, takenBytes, isCurrent := watcher.takeEvents(s.takenEvents, hub.config.TurnBytes, hub.revision)
		s.turns = append(s.turns, turn{watcher: watcher, events: events[len(s.takenEvents):]})
		s.takenEvents = events
		remainingBytes -= takenBytes
		if isCurrent {
			watcher.feed.addIdleWatcher(watcher)
		} else {
			s.readyWatchers = append(s.readyWatchers, watcher)
		}
	}
	s.readyWatchers = slices.Delete(s.readyWatchers, 0, servedCount)
	return hub.revision, len(s.readyWatchers) > 0
}

func encodeEvents(events []*recentEvent, format eventFormat) mem.BufferSlice {
	if len(events) == 0 {
		return nil
	}
	// A version is usually its framing and its value. The response header takes one more element.
	buffersPerEvent := 2
	if format.withPrevious {
		buffersPerEvent *= 2
	}
	buffers := make(mem.BufferSlice, 0, buffersPerEvent*len(events)+1)
	for _, event := range events {
		if format.acceptsEvent(&event.Event) {
			buffers = event.getEncoding(format.withPrevious).AppendTo(buffers)
		}
	}
	return buffers
}

func (s *Stream) addEvents(watcher *watcher, revision kv.Revision, events mem.BufferSlice) {
	// A response without events would be taken for progress.
	if len(events) == 0 {
		return
	}
	watcher.hasSentEvents = true
	response := wire.WatchResponse{Revision: revision, WatchID: watcher.id, Events: events}
	if watcher.allowFragment {
		s.responses = append(s.responses, response.Split(s.options.FragmentBytes)...)
	} else {
		s.responses = append(s.responses, response)
	}
}

package watch

import (
	"slices"

	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// defaultTurnBytes also bounds what a stream that stops reading retains: gRPC holds about two responses.
const defaultTurnBytes = 128 << 10

// minSharingWatcherCount is the number of watchers from which a feed's events keep their encodings. For fewer, those
// cost the garbage collector more than they save. See journal/processor-limit.md.
const minSharingWatcherCount = 8

// turn is a watcher's share of one Poll.
type turn struct {
	watcher *watcher
	// At most one of events, blocks and needsReplay is set.
	events      []*recentEvent
	blocks      []*block
	needsReplay bool
	sizeBytes   int
	// isCurrent reports that the turn includes the newest event of the feed.
	isCurrent bool
	// isDeferred reports that the turn leaves a few events to the block of the next interval.
	isDeferred bool
	// sharesEncodings reports that the feed has at least minSharingWatcherCount watchers.
	sharesEncodings bool
}

// Poll does a bounded amount of work and returns the responses to send, in order. They must be consumed before the
// next call of any method. If work remains, the stream is woken again; hasMore reports that the work should
// not wait for further events. After an error, which comes from storage, it must be closed.
func (s *Stream) Poll() (responses []wire.WatchResponse, hasMore bool, err error) {
	if failure := s.failure.Load(); failure != nil {
		return nil, false, *failure
	}
	revision, hasMore := s.scheduleTurns()
	for _, turn := range s.turns {
		if turn.isDeferred {
			s.signalWake()
		}
		if !turn.needsReplay {
			turn.watcher.catchUp = catchUpProgress{}
			s.addEvents(turn.watcher, revision, turn.encodeEvents())
		} else if err := s.replayEvents(turn.watcher); err != nil {
			return nil, false, err
		}
	}
	clear(s.turns)
	clear(s.takenEvents)
	clear(s.takenBlocks)
	if hasMore {
		s.signalWake()
	} else if s.isProgressRequested {
		s.answerProgressRequest(revision)
	}
	responses, s.responses = s.responses, s.responses[:0]
	return responses, hasMore, nil
}

// GetLiveEventCount returns the number of events that the last Poll took from memory, one by one.
func (s *Stream) GetLiveEventCount() int { return len(s.takenEvents) }

// scheduleTurns fills s.turns from the ready watchers. If hasMore is false, and progress is requested, these
// turns bring every watcher to exactly revision.
func (s *Stream) scheduleTurns() (revision kv.Revision, hasMore bool) {
	s.turns, s.takenEvents, s.takenBlocks = s.turns[:0], s.takenEvents[:0], s.takenBlocks[:0]
	hub := s.hub
	hub.mutex.Lock()
	defer hub.mutex.Unlock()

	servedCount := 0
	for remainingBytes := hub.config.TurnBytes; remainingBytes > 0 && servedCount < len(s.readyWatchers); servedCount++ {
		watcher := s.readyWatchers[servedCount]
		if watcher.feed == nil {
			continue
		}
		turn := s.takeTurn(watcher)
		s.turns = append(s.turns, turn)
		remainingBytes -= turn.sizeBytes
		if turn.isCurrent {
			watcher.feed.addIdleWatcher(watcher)
		} else if !turn.isDeferred {
			s.readyWatchers = append(s.readyWatchers, watcher)
		}
	}
	s.readyWatchers = slices.Delete(s.readyWatchers, 0, servedCount)
	hasMore = len(s.readyWatchers) > 0
	for _, turn := range s.turns {
		if turn.isDeferred {
			s.readyWatchers = append(s.readyWatchers, turn.watcher)
		}
	}
	// New blocks count as recent bytes.
	hub.evictEvents(hub.config.RecentBytes)
	return hub.revision, hasMore
}

func (s *Stream) takeTurn(watcher *watcher) turn {
	switch {
	case watcher.nextRevision <= max(watcher.feed.baseRevision, watcher.boundaryRevision):
		return turn{watcher: watcher, needsReplay: true, sizeBytes: s.hub.config.TurnBytes}
	case watcher.format.blockFormat != wire.NoBlocks:
		return watcher.takeBlocks()
	default:
		return watcher.takeEvents()
	}
}

func (t *turn) encodeEvents() mem.BufferSlice {
	format := t.watcher.format
	// A version is usually its framing and its value. The response header takes one more element.
	buffersPerEvent := 2
	if format.withPrevious {
		buffersPerEvent *= 2
	}
	buffers := make(mem.BufferSlice, 0, buffersPerEvent*len(t.events)+len(t.blocks)+1)
	// The capacity keeps the events of a typical turn on the stack.
	unshared := make([]*kv.Event, 0, 64)
	for _, event := range t.events {
		switch {
		case !format.acceptsEvent(&event.Event):
		case t.sharesEncodings:
			buffers = event.getEncoding(format.withPrevious).AppendTo(buffers)
		default:
			unshared = append(unshared, &event.Event)
		}
	}
	if len(unshared) > 0 {
		buffers = wire.AppendEvents(buffers, unshared, format.withPrevious)
	}
	for _, block := range t.blocks {
		if encoding := block.getEncoding(); len(*encoding) > 0 {
			buffers = append(buffers, encoding)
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

package watch

import (
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// defaultTurnBytes also bounds what a stream that stops reading retains: gRPC holds about two responses.
const defaultTurnBytes = 128 << 10

// largeRecentRevisionTurns is the size, in turns, from which a revision in a feed is sent in parts.
const largeRecentRevisionTurns = 8

// minSharingWatcherCount is the number of watchers from which a feed's events keep their encodings. For fewer, those
// cost the garbage collector more than they save. See journal/processor-limit.md.
const minSharingWatcherCount = 8

// pollQuota is a watcher's share of one Poll.
type pollQuota struct {
	watcher *watcher
	// At most one of events and blocks is set. large, if set, follows events.
	events    []*recentEvent
	blocks    []*block
	large     *largeRevision
	sizeBytes int
	// completedRevision is the highest revision up to which the watcher has every event once it has events or blocks.
	completedRevision kv.Revision
	// isCurrent reports that the quota includes the newest event of the feed.
	isCurrent bool
	// isDeferred reports that the quota leaves a few events to the block of the next interval.
	isDeferred bool
	// sharesEncodings reports that the feed has at least minSharingWatcherCount watchers.
	sharesEncodings bool
}

// Poll does a bounded amount of work, without waiting for storage or admission, and returns the responses to send,
// in order. They must be consumed before the next call of any method. If work remains, the stream is woken when it
// can continue; hasMore reports that it should then not wait for further events. After an error, which comes from
// storage, also in the parts of a response, the stream must be closed. An error implies NotifyEnd, and follows responses.
func (s *Stream) Poll() (responses []wire.WatchResponse, hasMore bool, err error) {
	revision, hasMore := s.scheduleTurns()
	for _, quota := range s.quotas {
		if quota.isDeferred {
			s.signalWake()
		}
		quota.watcher.catchUp.recordRecentEvents(quota.sizeBytes)
		s.addEvents(quota.watcher, quota.completedRevision, quota.encodeEvents())
		if quota.large != nil {
			s.addLargeRevision(quota.watcher, quota.large)
		}
	}
	clear(s.quotas)
	clear(s.takenEvents)
	clear(s.takenBlocks)
	hasAdvanced, err := s.advanceRead()
	if err != nil || s.isEnding {
		s.addFinalProgress()
	}
	if err != nil {
		return s.responses, false, err
	}
	if hasMore {
		s.signalWake()
	} else if s.isProgressRequested && !hasAdvanced && s.read == nil {
		s.answerProgressRequest(revision)
	}
	responses, s.responses = s.responses, s.responses[:0]
	return responses, hasMore || hasAdvanced, nil
}

// GetLiveEventCount returns the number of events that the last Poll took from memory, one by one.
func (s *Stream) GetLiveEventCount() int { return len(s.takenEvents) }

// scheduleTurns fills s.quotas from the ready watchers. If hasMore is false, and progress is requested, these
// turns bring every watcher that is not lagging to exactly revision.
func (s *Stream) scheduleTurns() (revision kv.Revision, hasMore bool) {
	s.quotas, s.takenEvents, s.takenBlocks = s.quotas[:0], s.takenEvents[:0], s.takenBlocks[:0]
	hub := s.hub
	hub.mutex.Lock()
	defer hub.mutex.Unlock()

	servedCount := 0
	for remainingBytes := hub.config.TurnBytes; remainingBytes > 0 && servedCount < len(s.readyWatchers); servedCount++ {
		watcher := s.readyWatchers[servedCount]
		if watcher.hasEnded() {
			continue
		}
		if watcher.isLagging() {
			watcher.queuedRevision, s.laggingWatchers = hub.revision, append(s.laggingWatchers, watcher)
			continue
		}
		quota := watcher.takeQuota()
		if quota.sizeBytes > 0 && !watcher.format.omitPuts && !watcher.format.omitDeletes {
			watcher.resumeRevision = watcher.nextRevision
		}
		switch {
		case quota.isCurrent:
			quota.completedRevision = hub.revision
		case quota.large != nil:
			quota.completedRevision = quota.large.revision - 1
		default:
			quota.completedRevision = watcher.nextRevision - 1
		}
		s.quotas = append(s.quotas, quota)
		remainingBytes -= quota.sizeBytes
		if quota.isCurrent {
			watcher.feed.addIdleWatcher(watcher)
		} else if !quota.isDeferred {
			s.readyWatchers = append(s.readyWatchers, watcher)
		}
	}
	s.readyWatchers = removeFirstWatchers(s.readyWatchers, servedCount)
	hasMore = len(s.readyWatchers) > 0
	for _, quota := range s.quotas {
		if quota.isDeferred {
			s.readyWatchers = append(s.readyWatchers, quota.watcher)
		}
	}
	// New blocks count as recent bytes.
	hub.evictEvents(hub.config.RecentBytes)
	return hub.revision, hasMore
}

// removeFirstWatchers takes time in proportion to count, whatever the length of queue.
func removeFirstWatchers(queue []*watcher, count int) []*watcher {
	clear(queue[:count])
	if count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}

func (t *pollQuota) encodeEvents() mem.BufferSlice {
	format := t.watcher.format
	// A version is usually its framing and its value. The response header takes one more element.
	buffersPerEvent := 2
	if format.withPrevious {
		buffersPerEvent *= 2
	}
	buffers := make(mem.BufferSlice, 0, buffersPerEvent*len(t.events)+len(t.blocks)+1)
	// The capacity keeps the events of a typical quota on the stack.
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

// addEvents names completedRevision in the header, from which some clients resume, or join another watcher.
func (s *Stream) addEvents(watcher *watcher, completedRevision kv.Revision, events mem.BufferSlice) {
	// A response without events would be taken for progress.
	if len(events) == 0 {
		return
	}
	watcher.hasSentEvents = true
	response := wire.WatchResponse{Revision: completedRevision, WatchID: watcher.id, Events: events}
	if watcher.allowFragment {
		s.responses = append(s.responses, response.Split(s.options.FragmentBytes)...)
	} else {
		s.responses = append(s.responses, response)
	}
}

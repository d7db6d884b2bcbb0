package watch

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// maxCopiedEventCount bounds the events that a large revision takes from its feed while it holds Hub.mutex.
const maxCopiedEventCount = 256

// compactedError reports that revision has left the history window.
type compactedError struct{ revision, oldestRevision kv.Revision }

func (e *compactedError) Error() string {
	return fmt.Sprintf("replay revision %d: the oldest retained revision became %d", e.revision, e.oldestRevision)
}

// partsKey is equal for the watchers that receive a large revision in the same parts.
type partsKey struct {
	feed     *feed
	revision kv.Revision
	format   eventFormat
	// maxPartBytes bounds a part with several events, before compression.
	maxPartBytes int
}

// largeRevision is a cursor within a revision that is too large to hold in memory for each watcher.
//
// A revision must arrive as one message or as adjacent fragments, and a gRPC message starts with its length. So the
// revision is measured first, and the stream's goroutine then reads each part when the client has taken the last. It
// holds no view and no recent event in between, so a client that stops reading delays neither expiry nor eviction.
type largeRevision struct {
	partsKey
	hub    *Hub
	stream *Stream
	memory PageMemory
	// isRecent selects the feed as the source of the events, until it evicts one of them.
	isRecent bool

	// The cursor follows eventCount events, of which the last has lastKey, and precedes remainingBytes of parts.
	eventCount     int
	lastKey        []byte
	remainingBytes int
}

func (w *watcher) newLargeRevision(revision kv.Revision) *largeRevision {
	hub := w.stream.hub
	maxPartBytes := min(hub.config.TurnBytes, w.stream.options.FragmentBytes)
	return &largeRevision{
		hub: hub, stream: w.stream, memory: w.stream.options.PageMemory,
		partsKey: partsKey{feed: w.feed, revision: revision, format: w.format, maxPartBytes: maxPartBytes},
	}
}

// measureRecentRevision returns the revision that events start with. The watcher must not use blocks.
func (w *watcher) measureRecentRevision(events []*recentEvent) *largeRevision {
	large := w.newLargeRevision(events[0].getRevision())
	large.isRecent = true
	for _, event := range events {
		if event.getRevision() != large.revision {
			break
		}
		if w.format.acceptsEvent(&event.Event) {
			large.remainingBytes += wire.GetEventSize(&event.Event, w.format.withPrevious)
		}
	}
	return large
}

func (s *Stream) addLargeRevision(watcher *watcher, large *largeRevision) {
	// The filters can reject every event.
	if large.remainingBytes == 0 {
		return
	}
	if large.remainingBytes > s.hub.config.MaxMessageBytes && !watcher.allowFragment {
		// No message can hold the revision. After this error, a client lists again and continues beyond it.
		s.endWatcher(watcher)
		s.reportCompacted(watcher, large.revision+1)
		return
	}
	watcher.hasSentEvents = true
	parts := &wire.EventParts{SizeBytes: large.remainingBytes, AllowFragment: watcher.allowFragment, ReadPart: large.readPart}
	s.responses = append(s.responses, wire.WatchResponse{Revision: large.revision, WatchID: watcher.id, Parts: parts})
}

// readPart returns the next part. It fails before the message is complete unless the parts have the measured size,
// which changes if a compaction removes the previous versions.
func (r *largeRevision) readPart() ([]byte, error) {
	part, isLast, err := r.encodePart()
	if err != nil {
		return nil, err
	}
	r.remainingBytes -= len(part)
	if r.remainingBytes < 0 || isLast != (r.remainingBytes == 0) {
		return nil, fmt.Errorf("replay revision %d: its size changed, %d bytes remain after key %q", r.revision, r.remainingBytes, r.lastKey)
	}
	return part, nil
}

// encodePart returns the events at the cursor, and advances it.
func (r *largeRevision) encodePart() (part []byte, isLast bool, err error) {
	// The previous part is queued by now.
	r.memory.SetPageBytes(0)
	slots := r.hub.replayer.slots
	if r.isRecent {
		slots = r.hub.replayer.recentSlots
	}
	_ = acquireSlot(r.stream.clientCtx, slots, r.memory.HasMemory) // The context never ends.
	defer slots.Release(1)
	defer func() { r.memory.SetPageBytes(len(part)) }()
	part, isLast = make([]byte, 0, r.maxPartBytes), true
	var visibilityError error
	err = r.scanEvents(func(event *kv.Event) bool {
		if r.format.acceptsEvent(event) {
			if visibilityError = r.format.checkVisible(event); visibilityError != nil {
				return false
			}
			if len(part) > 0 && len(part)+wire.GetEventSize(event, r.format.withPrevious) >= r.maxPartBytes {
				isLast = false
				return false
			}
			part = wire.AppendEvent(part, event, r.format.withPrevious)
		}
		r.eventCount, r.lastKey = r.eventCount+1, append(r.lastKey[:0], event.Current.Key...)
		return true
	})
	if r.format.usesBlocks() {
		part = wire.AppendBlocks(nil, part, r.format.blockFormat)
	}
	return part, isLast, cmp.Or(err, visibilityError)
}

// scanEvents visits the events after the cursor. visit must advance the cursor or return false.
func (r *largeRevision) scanEvents(visit func(*kv.Event) bool) error {
	for events := r.copyRecentEvents(); len(events) > 0; events = r.copyRecentEvents() {
		for _, event := range events {
			if event.getRevision() != r.revision || !visit(&event.Event) {
				return nil
			}
		}
	}
	if r.isRecent {
		return nil
	}
	return r.scanStorage(visit)
}

// copyRecentEvents updates r.isRecent. If that is set, it returns some events of the feed from the cursor on.
func (r *largeRevision) copyRecentEvents() []*recentEvent {
	r.hub.mutex.Lock()
	defer r.hub.mutex.Unlock()
	r.isRecent = r.isRecent && r.revision > r.feed.baseRevision
	if !r.isRecent {
		return nil
	}
	events := r.feed.getEventsFrom(r.revision)[r.eventCount:]
	return slices.Clone(events[:min(len(events), maxCopiedEventCount)])
}

func (r *largeRevision) scanStorage(visit func(*kv.Event) bool) error {
	replayer := r.hub.replayer
	view, oldestRevision, err := replayer.acquireView(r.revision)
	if err != nil {
		return err
	}
	defer view.Release()
	if r.revision < oldestRevision {
		return &compactedError{revision: r.revision, oldestRevision: oldestRevision}
	}
	query := storage.EventQuery{
		Keys: r.feed.keys, MinRevision: r.revision, MaxRevision: r.revision, AfterKey: bytes.Clone(r.lastKey),
		WithPrevious: r.format.withPrevious, ReadAheadBytes: r.maxPartBytes,
	}
	err = view.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool { return visit(event) })
	if err != nil {
		return fmt.Errorf("replay revision %d after key %q: %w", r.revision, query.AfterKey, err)
	}
	return nil
}

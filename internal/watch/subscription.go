package watch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// Subscription is the server's side of a delta stream: one cursor over the feeds of several ranges. Like a Stream, it
// belongs to one goroutine, and has no queue.
type Subscription struct {
	// stream has a watcher for each range. Those that are not idle are in its readyWatchers.
	stream    *Stream
	selection wire.Selection
	// pageSelection was the selection when the cursor was last between two revisions.
	pageSelection wire.Selection
	// The cursor is after the event of afterKey in nextRevision, or before that revision if afterKey is nil.
	nextRevision kv.Revision
	afterKey     []byte
	catchUp      catchUp
	omissions    omissionState
	// IsExempt frees all reads of Poll from the background share.
	IsExempt bool
}

// OpenSubscription returns a subscription to no keys, which the caller must close. A startRevision of zero means the
// one after the current revision. notifyEvents is as in StreamOptions.
func (h *Hub) OpenSubscription(startRevision kv.Revision, notifyEvents func()) (*Subscription, error) {
	h.mutex.Lock()
	startRevision = cmp.Or(startRevision, h.revision+1)
	isCompacted := startRevision < h.oldestRevision
	h.mutex.Unlock()
	if isCompacted {
		return nil, rpctypes.ErrGRPCCompacted
	}
	return &Subscription{stream: h.OpenStream(StreamOptions{NotifyEvents: notifyEvents}), nextRevision: startRevision}, nil
}

// Close ends the subscription.
func (s *Subscription) Close() { s.stream.Close() }

// SetPageMemory sets PageQuery.Memory for the reads of Poll.
func (s *Subscription) SetPageMemory(memory PageMemory) { s.stream.options.PageMemory = memory }

// GetWakeChannel returns a channel that becomes ready when a Poll that was current has been outdated by an event.
func (s *Subscription) GetWakeChannel() <-chan struct{} { return s.stream.wake }

// Poll returns the next events, from memory or from storage. After an error, the subscription must be closed.
func (s *Subscription) Poll(ctx context.Context) (page Page, err error) {
	page, needsStorage := s.PollMemory()
	if needsStorage {
		hub := s.stream.hub
		if s.omissions.isAccepted && s.omissions.partialBytes >= omissionTurns*hub.config.TurnBytes {
			return s.omitRevisions(s.nextRevision), nil
		}
		isExempt := hub.recordStorageRead(&s.catchUp, s.nextRevision) || s.IsExempt
		if s.afterKey != nil {
			// A new selection must apply from the next revision on, because its sync id can complete with this one.
			page.Revision = s.nextRevision
		}
		page, err = hub.ReadPage(ctx, PageQuery{
			Selection: s.pageSelection, MinRevision: s.nextRevision, MaxRevision: page.Revision, AfterKey: s.afterKey,
			Memory: s.stream.options.PageMemory, isExempt: isExempt,
		})
		if s.omissions.isAccepted && errors.Is(err, rpctypes.ErrGRPCCompacted) && hub.getRevision() >= s.nextRevision {
			return s.omitRevisions(hub.getRevision()), nil
		}
		for _, encoded := range page.Events {
			s.catchUp.readBytes += len(encoded)
		}
		s.omissions.recordPage(page, s.nextRevision)
		s.nextRevision, s.afterKey, page.HasMore = page.Revision+1, page.lastKey, true
	}
	return page, err
}

// PollMemory is Poll, unless that needs storage. Then page has only the hub's revision.
func (s *Subscription) PollMemory() (page Page, needsStorage bool) {
	hub := s.stream.hub
	hub.mutex.Lock()
	hubRevision := hub.revision
	if s.afterKey == nil {
		s.skipIdleRevisions()
		s.pageSelection = s.selection
	}
	if s.afterKey != nil || slices.ContainsFunc(s.stream.readyWatchers, (*watcher).isLagging) {
		hub.mutex.Unlock()
		return Page{Revision: hubRevision}, true
	}
	events, revision := s.takeEvents()
	hub.mutex.Unlock()
	s.catchUp = catchUp{}

	page = Page{Events: make([][]byte, len(events)), Revision: revision, HasMore: revision < hubRevision}
	for index, event := range events {
		page.Events[index] = event.getDeltaEncoding(s.selection.HeldKeys.Contains(event.Current.Key))
	}
	clear(s.stream.takenEvents)
	return page, false
}

// skipIdleRevisions moves the cursor to the first revision that can have an event. The caller holds Hub.mutex.
func (s *Subscription) skipIdleRevisions() {
	firstRevision := max(s.nextRevision, s.stream.hub.revision+1)
	for _, watcher := range s.stream.readyWatchers {
		watcher.nextRevision = max(watcher.nextRevision, s.nextRevision)
		firstRevision = min(firstRevision, watcher.nextRevision)
	}
	s.nextRevision = firstRevision
}

// SetSelection takes effect from the next revision of which Poll has returned no event.
func (s *Subscription) SetSelection(selection wire.Selection) {
	stream, replaced := s.stream, s.stream.watchers
	stream.hub.mutex.Lock()
	defer stream.hub.mutex.Unlock()
	if s.afterKey == nil && len(replaced) > 0 {
		s.skipIdleRevisions()
	}
	if s.omissions.appliedRevision < s.omissions.sentRevision {
		selection.HeldKeys = nil
	}
	s.selection = selection
	stream.watchers, stream.readyWatchers = map[int64]*watcher{}, nil
	for index, keys := range s.selection.Keys {
		added := &watcher{stream: stream, nextRevision: s.nextRevision, idleIndex: notIdle, acceptsDeltas: selection.HeldKeys.ContainsRange(keys)}
		stream.hub.attachWatcher(added, keys)
		stream.watchers[int64(index)], stream.readyWatchers = added, append(stream.readyWatchers, added)
	}
	// In this order, the feeds of unchanged ranges keep their events.
	for _, watcher := range replaced {
		stream.hub.detachWatcher(watcher)
	}
}

// takeEvents merges about one turn of events from the feeds, and returns the revision that they complete. The caller
// holds Hub.mutex.
func (s *Subscription) takeEvents() (events []*recentEvent, revision kv.Revision) {
	stream := s.stream
	stream.takenEvents, revision = stream.takenEvents[:0], stream.hub.revision
	for _, watcher := range stream.readyWatchers {
		events, revision = s.limitEvents(watcher.feed.getEventsFrom(watcher.nextRevision), revision)
		stream.takenEvents = append(stream.takenEvents, events...)
	}
	events = stream.takenEvents
	if len(stream.readyWatchers) > 1 {
		slices.SortStableFunc(events, func(a, b *recentEvent) int { return cmp.Compare(a.getRevision(), b.getRevision()) })
		events, revision = s.limitEvents(events, revision)
	}
	s.nextRevision = max(s.nextRevision, revision+1)
	if revision == stream.hub.revision {
		for _, watcher := range stream.readyWatchers {
			watcher.feed.addIdleWatcher(watcher)
		}
		stream.readyWatchers = stream.readyWatchers[:0]
	}
	return events, revision
}

// limitEvents returns the events up to maxRevision, which it lowers to the revision that reaches the size of a turn.
func (s *Subscription) limitEvents(events []*recentEvent, maxRevision kv.Revision) ([]*recentEvent, kv.Revision) {
	sizeBytes := 0
	for index, event := range events {
		if event.getRevision() > maxRevision {
			return events[:index], maxRevision
		}
		if event.Delta != nil && s.selection.HeldKeys.Contains(event.Current.Key) {
			sizeBytes += len(event.Current.Key) + len(event.Delta)
		} else {
			sizeBytes += event.getSize(false)
		}
		if sizeBytes >= s.stream.hub.config.TurnBytes {
			maxRevision = event.getRevision()
		}
	}
	return events, maxRevision
}

// getDeltaEncoding is getEncoding for the delta stream.
func (e *recentEvent) getDeltaEncoding(isHeld bool) []byte {
	cache := &e.unheldEncoding
	if isHeld {
		cache = &e.heldEncoding
	}
	if cache.Load() == nil {
		e.encodingMutex.Lock()
		defer e.encodingMutex.Unlock()
		if cache.Load() == nil {
			cache.Store(new(wire.EncodeDeltaEvent(&e.Event, isHeld)))
		}
	}
	return *cache.Load()
}

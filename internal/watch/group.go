package watch

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	defaultMinGroupSize = 16
	// A watcher that waits longer for each read of maxReplayRevisions barely gains on the writes.
	defaultMaxTurnWaitRevisions = maxReplayRevisions / 2
	// visitsPerTurn bounds the watchers that attempts to form a group visit for each turn of a single watcher.
	visitsPerTurn = 16
)

// watcherGroup is one cursor for many lagging watchers of a stream. A stream has one read at a time, so a round of turns
// takes longer with each watcher, and the writes can outrun all of them. A read of the group serves all of its members.
//
// The members stay outside the stream's queues until the group has reached the hub's revision. Only the stream's
// goroutine or, until it is done, the group's read accesses a group.
type watcherGroup struct {
	members []*groupMember
	// feeds has the keys of membersByFeed, and bounds covers their ranges.
	feeds         feedTree
	membersByFeed map[*feed][]*groupMember
	bounds        kv.Range
	withPrevious  bool
	// nextRevision is the first that the group has not read.
	nextRevision kv.Revision
	catchUp      catchUp

	// These are the result of the last read. changedMembers have events, or an exitRevision.
	changedMembers []*groupMember
	isFinished     bool
}

type groupMember struct {
	watcher *watcher
	// firstRevision and format are those of watcher when it joined.
	firstRevision kv.Revision
	format        eventFormat
	// events holds whole revisions. The last is lastRevision, and starts at revisionOffset.
	events         []byte
	lastRevision   kv.Revision
	revisionOffset int
	// exitRevision, if not zero, is a revision that is too large or hidden. The watcher reads it by itself.
	exitRevision kv.Revision
	hasLeft      bool
}

// formGroupIfStarved moves the lagging watchers that are about as far behind as the first into a group, once their
// turns are too rare. Until then they keep their own reads, which skip the keys between their ranges, and which the
// watchers of other streams share.
func (s *Stream) formGroupIfStarved() {
	config := &s.hub.config
	if s.group != nil || s.turnsUntilGroup > 0 || len(s.laggingWatchers) < config.MinGroupSize {
		return
	}
	s.hub.mutex.Lock()
	revision, oldestRevision := s.hub.revision, s.hub.oldestRevision
	s.hub.mutex.Unlock()
	first := s.laggingWatchers[0]
	if revision-first.queuedRevision < config.MaxTurnWaitRevisions && first.catchUp.deficitRevisions < maxJoinDeficitRevisions {
		return
	}
	s.turnsUntilGroup = len(s.laggingWatchers)/visitsPerTurn + 1 // A member that has left needs a turn to pass its revision.
	firstLag := revision - first.nextRevision
	var joining, remaining []*watcher
	for _, watcher := range s.laggingWatchers {
		lag := revision - watcher.nextRevision
		isNear := max(lag, firstLag) <= 2*min(lag, firstLag)+maxReplayRevisions
		if isNear && !watcher.hasEnded() && !watcher.isNextLarge && watcher.nextRevision >= oldestRevision {
			joining = append(joining, watcher)
		} else {
			remaining = append(remaining, watcher)
		}
	}
	if len(joining) >= config.MinGroupSize {
		s.group, s.laggingWatchers = newWatcherGroup(joining), remaining
	}
}

func newWatcherGroup(watchers []*watcher) *watcherGroup {
	g := &watcherGroup{
		membersByFeed: map[*feed][]*groupMember{}, bounds: watchers[0].feed.keys, nextRevision: watchers[0].nextRevision,
	}
	for _, watcher := range watchers {
		member, keys := &groupMember{watcher: watcher, firstRevision: watcher.nextRevision, format: watcher.format}, watcher.feed.keys
		if g.membersByFeed[watcher.feed] == nil {
			g.feeds.insertFeed(watcher.feed)
		}
		g.members, g.membersByFeed[watcher.feed] = append(g.members, member), append(g.membersByFeed[watcher.feed], member)
		if bytes.Compare(keys.Start, g.bounds.Start) < 0 {
			g.bounds.Start = keys.Start
		}
		g.withPrevious, g.nextRevision = g.withPrevious || member.format.withPrevious, min(g.nextRevision, member.firstRevision)
	}
	g.bounds.End = g.feeds.root.maxEnd
	return g
}

// startGroupRead makes read a turn of the stream's group.
func (s *Stream) startGroupRead(read *storageRead) {
	hub, group, blockFormat := s.hub, s.group, s.blockFormat
	isExempt := hub.recordStorageRead(&group.catchUp, group.nextRevision) && group.catchUp.isReceiving()
	hub.config.ScheduleRead(0, func() {
		defer read.signalDone()
		replayer, memory := hub.replayer, s.options.PageMemory
		_ = acquireSlot(s.clientCtx, replayer.slots, memory.HasMemory) // The context never ends.
		defer replayer.slots.Release(1)
		step, sizeBytes := replayer.startStep(isExempt), 0
		if !group.readEvents(hub) {
			// Each member's own read then reports the cause, if that concerns it.
			group.isFinished, group.changedMembers = true, nil
		}
		for _, member := range group.changedMembers {
			if blockFormat != wire.NoBlocks && len(member.events) > 0 {
				member.events = wire.AppendBlocks(nil, member.events, blockFormat)
			}
			sizeBytes += len(member.events)
		}
		group.catchUp.readBytes += sizeBytes
		memory.SetPageBytes(sizeBytes)
		step.FinishStep(sizeBytes)
	})
}

// readEvents distributes whole revisions until they reach the size of a read. It advances the group only if it succeeds.
func (g *watcherGroup) readEvents(hub *Hub) (isSuccessful bool) {
	replayer, hubRevision := hub.replayer, hub.getRevision()
	view, oldestRevision, err := replayer.acquireView(hubRevision)
	if err != nil {
		return false
	}
	defer view.Release()
	if g.nextRevision < oldestRevision {
		return false
	}
	query := storage.EventQuery{
		Keys: g.bounds, MinRevision: g.nextRevision, MaxRevision: min(hubRevision, g.nextRevision+maxReplayRevisions-1),
		WithPrevious: g.withPrevious, ReadAheadBytes: replayer.buffers.getReadBytes(g.catchUp.getMaxReadBytes()),
		AcceptsDelta: func(key []byte) (isUnwatched bool) { // The values of those keys are not rebuilt.
			isUnwatched = true
			g.feeds.visitContaining(key, func(*feed) { isUnwatched = false })
			return isUnwatched
		},
	}
	maxBytes := query.ReadAheadBytes + max(query.ReadAheadBytes, replayer.largeRevisionBytes)
	nextRevision, revision, sizeBytes := query.MaxRevision+1, kv.Revision(0), 0
	err = view.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		if header.Revision != revision && sizeBytes >= query.ReadAheadBytes {
			nextRevision = header.Revision
			return false
		}
		revision = header.Revision
		g.feeds.visitContaining(event.Current.Key, func(feed *feed) {
			for _, member := range g.membersByFeed[feed] {
				sizeBytes += g.addEvent(member, event, sizeBytes < maxBytes)
			}
		})
		return true
	})
	if err == nil {
		g.nextRevision, g.isFinished = nextRevision, nextRevision > hubRevision
	}
	return err == nil
}

// addEvent returns the bytes that it has encoded. Without hasRoom, it makes member leave before the revision of event.
func (g *watcherGroup) addEvent(member *groupMember, event *kv.Event, hasRoom bool) (sizeBytes int) {
	revision, previousSize := event.Current.ModRevision, len(member.events)
	if member.exitRevision != 0 || revision < member.firstRevision || !member.format.acceptsEvent(event) {
		return 0
	}
	if previousSize == 0 {
		g.changedMembers = append(g.changedMembers, member)
	}
	if revision != member.lastRevision {
		member.lastRevision, member.revisionOffset = revision, previousSize
	}
	if !hasRoom || member.format.checkVisible(event) != nil {
		member.events, member.exitRevision = member.events[:member.revisionOffset], revision
		return 0
	}
	member.events = wire.AppendEvent(member.events, event, member.format.withPrevious)
	return len(member.events) - previousSize
}

// finishGroupRead queues the result of the group's read, and returns the members that leave to the stream's queue.
func (s *Stream) finishGroupRead() {
	group := s.group
	var leaving []*groupMember
	for _, member := range group.changedMembers {
		if !member.watcher.hasEnded() && len(member.events) > 0 {
			s.addEvents(member.watcher, group.getCursor(member)-1, mem.BufferSlice{mem.SliceBuffer(member.events)})
		}
		if member.events = nil; member.exitRevision != 0 {
			leaving = append(leaving, member)
		}
	}
	group.changedMembers = nil
	if group.isFinished || len(s.watchers) == 0 {
		s.group, leaving = nil, group.members
	}
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	for _, member := range slices.DeleteFunc(leaving, func(member *groupMember) bool { return member.hasLeft }) {
		watcher := member.watcher
		member.hasLeft, watcher.nextRevision = true, group.getCursor(member)
		watcher.clearPassedCompaction()
		s.readyWatchers = append(s.readyWatchers, watcher)
	}
}

// getCursor returns the first revision of which member has not been sent the events.
func (g *watcherGroup) getCursor(member *groupMember) kv.Revision {
	cursor := max(g.nextRevision, member.firstRevision)
	if member.exitRevision != 0 {
		return min(cursor, member.exitRevision) // A failed read has not advanced the group to exitRevision.
	}
	return cursor
}

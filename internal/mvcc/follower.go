package mvcc

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Boundaries describes the retained history to a Follower.
type Boundaries struct {
	OldestRevision, OldestWatchRevision kv.Revision
	// PurgeRevision is the argument of the last purge, or zero.
	PurgeRevision kv.Revision
	// OldestVisibleRevision is the result of Store.GetOldestVisibleRevision.
	OldestVisibleRevision kv.Revision
	// MidpointRevision is the result of Store.GetMidpointRevision.
	MidpointRevision kv.Revision
	// CompactRevision is the result of Store.GetCompactRevision.
	CompactRevision kv.Revision
}

// GetCompactRevision returns the argument of the last successful Compact, or zero.
func (s *Store) GetCompactRevision() kv.Revision {
	return max(0, s.getSummary().window.compactRevision)
}

// GetBoundaries returns those of the current revision.
func (s *Store) GetBoundaries() Boundaries {
	current := s.getSummary()
	return Boundaries{
		current.window.oldestRevision, current.window.getOldestWatchRevision(), current.purgeRevision, current.getOldestVisibleRevision(), current.midpointRevision,
		max(0, current.window.compactRevision),
	}
}

// Follower publishes events that another store has applied. Its Store reads keys from the caller's views, and must
// not apply commands. The methods of Follower are not safe for concurrent use.
type Follower struct {
	Store *Store
}

// NewFollower returns a follower whose reads fail until the first Publish.
func NewFollower(observer Observer, memory membudget.Budget) Follower {
	store := &Store{observer: observer, applier: applier{state: newState()}, isFollower: true}
	store.applier.observer, store.applier.leases = observer, &store.leases
	store.SetMemoryBudget(memory)
	store.publishAccess()
	store.Close()
	return Follower{store}
}

// AddEvent buffers event for the observer, within the memory limits of Apply. Revisions may be skipped.
func (f Follower) AddEvent(event *kv.Event) {
	a := &f.Store.applier
	if !a.isOpen || a.changes[len(a.changes)-1].Revision != event.Current.ModRevision {
		a.endRevision()
		a.openChange(kv.RevisionHeader{Revision: event.Current.ModRevision})
	}
	a.event = *event
	a.bufferEvent()
}

// IsPublishDue reports that further revisions might not fit the buffer.
func (f Follower) IsPublishDue() bool {
	a := &f.Store.applier
	return a.bufferedBytes+a.changeBytes >= a.maxBufferedBytes/2
}

// DiscardEvents drops the events since the last Publish.
func (f Follower) DiscardEvents() { f.Store.applier.resetChanges() }

// Publish makes view current, and passes the added events to the observer. They are all those up to its revision.
func (f Follower) Publish(view storage.View, boundaries Boundaries) {
	a := &f.Store.applier
	a.endRevision()
	a.revision, a.purgeRevision, a.midpointRevision = view.GetRevision(), boundaries.PurgeRevision, boundaries.MidpointRevision
	a.window.oldestRevision, a.window.baseRevision = boundaries.OldestRevision, boundaries.OldestWatchRevision-1
	a.policy.HidesCompacted = boundaries.OldestVisibleRevision > 0
	a.window.compactRevision = max(boundaries.OldestVisibleRevision, boundaries.CompactRevision)
	f.Store.publish(view)
}

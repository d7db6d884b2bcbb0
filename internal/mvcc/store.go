package mvcc

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Batch is the content of one log entry.
type Batch struct {
	// Index is the entry's log index.
	Index uint64
	// UnixNanos is the commit time. A value below an earlier revision's is raised to it.
	UnixNanos int64
	// Elapsed is the time for which the cluster has been running. Only its increases count, so it may start again
	// from zero in a cluster that was created from a backup or an import.
	Elapsed  time.Duration
	Commands [][]byte
	// FollowsLoss reports that committed entries before this batch may have been lost.
	FollowsLoss bool
	// IsProvisional reports that a later batch has FollowsLoss. Until then, readers and the observer see no change.
	IsProvisional bool
	// NeedsResults is set on the member that proposed the batch. Other members build no responses.
	NeedsResults bool
	// Prepared is nil, or the result of PrepareCommands for the commands of the consecutive batches that share it, all in
	// one Apply call. It affects only speed.
	Prepared *PreparedCommands
}

// Result is the outcome of one command. Each Encode function names its type of Response.
type Result struct {
	Response any
	Err      error
}

// Observer is told of every change.
type Observer interface {
	// NeedsValues reports whether the events of key should have values where a delta could stand in their place. It is
	// called concurrently, and well before the Publish of such an event.
	NeedsValues(key []byte) bool
	// OmitEvent is called on the apply goroutine for each event of a change that the next Publish lists without
	// events. key is valid only during the call.
	OmitEvent(key []byte, revision kv.Revision)
	// Publish is called on the apply goroutine, once changes are readable. The observer may retain the keys and
	// values, but neither changes nor their Events.
	Publish(changes []kv.Change, revision, oldestWatchRevision kv.Revision)
}

// Store is the state machine.
type Store struct {
	observer  Observer
	applier   applier
	leases    lease.Table
	published atomic.Pointer[sharedView]
	// heldView is the last view before the provisional batches, or nil if the last batch was not provisional.
	heldView *sharedView
	access   atomic.Pointer[auth.State]
	// isFollower is set in the store of a Follower.
	isFollower                               bool
	omittedValueCount, putCount, deleteCount atomic.Int64
	// clusterUnixNanos is the time of the last batch that had one since Open, or zero. Unlike a commit time, it can go back.
	clusterUnixNanos atomic.Int64
	pointRequest     atomic.Pointer[pointRequest]
	// leaseDenialIndex is the last entry in which Apply has denied a renewal or a revocation.
	leaseDenialIndex atomic.Uint64
}

// Open returns the store that engine and state hold. state is what MarshalState returned at the engine's
// checkpoint, or nil for an empty engine. observer may be nil.
func Open(engine storage.Engine, state []byte, observer Observer) (*Store, error) {
	store := &Store{observer: observer}
	if err := store.Reset(engine, state); err != nil {
		return nil, err
	}
	return store, nil
}

// SetMemoryBudget sizes what one Apply call retains. It affects no state, and must not run concurrently with Apply.
func (s *Store) SetMemoryBudget(memory membudget.Budget) { s.applier.setMemoryBudget(memory) }

// Reset replaces the store's content, as Open does. Until it returns, reads see the earlier content.
func (s *Store) Reset(engine storage.Engine, encodedState []byte) error {
	if err := s.loadState(engine, encodedState); err != nil {
		return err
	}
	s.publish(engine.AcquireView())
	return nil
}

// ResetProvisionally is Reset for the state after a provisional batch. Reads go on to see the earlier content.
func (s *Store) ResetProvisionally(engine storage.Engine, encodedState []byte) error {
	if err := s.loadState(engine, encodedState); err != nil {
		return err
	}
	s.withholdChanges()
	return nil
}

func (s *Store) loadState(engine storage.Engine, encodedState []byte) error {
	state, leases, err := unmarshalState(encodedState)
	if err != nil {
		return err
	}
	if revision := engine.GetRevision(); revision != state.revision {
		return fmt.Errorf("engine is at revision %d, state expects %d: %w", revision, state.revision, storage.ErrCorrupt)
	}
	if err := s.leases.LoadLeases(leases, engine); err != nil {
		return err
	}
	memory := s.applier.memory
	s.applier = applier{engine: engine, state: state, leases: &s.leases, leaseDenialIndex: &s.leaseDenialIndex}
	s.applier.observer = s.observer
	s.applier.setMemoryBudget(memory)
	engine.SetClusterVersion(state.clusterVersion)
	engine.SetQuota(state.policy.QuotaBytes)
	engine.SetBaseRevision(state.window.baseRevision, false)
	return nil
}

// Close releases the store's view of the engine. Later reads fail.
func (s *Store) Close() {
	s.replaceView(s.applier.summary, closedView{s.applier.revision})
	s.releaseHeldView()
}

// Apply applies batches in order, and returns the results of those with NeedsResults. Only the results retain slices
// of the commands. After an error, which is a storage failure or an undecodable command, it must be closed or reset.
func (s *Store) Apply(batches []Batch) ([][]Result, error) {
	results, err := s.applier.applyBatches(batches)
	if err != nil {
		return nil, err
	}
	if err := s.applier.engine.Publish(); err != nil {
		return nil, fmt.Errorf("publish revision %d: %w", s.applier.revision, err)
	}
	if count := len(batches); count > 0 && batches[count-1].UnixNanos != 0 {
		s.clusterUnixNanos.Store(batches[count-1].UnixNanos)
	}
	if count := len(batches); count > 0 && batches[count-1].IsProvisional || count == 0 && s.heldView != nil {
		s.withholdChanges()
		return results, nil
	}
	if slices.ContainsFunc(batches, func(batch Batch) bool { return batch.FollowsLoss }) {
		s.applier.resetChanges() // Some of them may be withdrawn. Watchers read the others from storage.
	}
	s.publish(s.applier.engine.AcquireView())
	s.answerPointRequest()
	return results, nil
}

// publish makes the applier's state visible to readers, and then to the observer.
func (s *Store) publish(engineView storage.View) {
	a := &s.applier
	a.updateNoticeDue()
	if !s.isFollower {
		a.midpointRevision = a.findMidpointRevision()
		s.publishAccess()
		a.engine.SetOutOfSpace(a.isOutOfSpace())
	}
	s.replaceView(a.summary, engineView)
	s.releaseHeldView()
	if s.observer != nil {
		s.observer.Publish(a.changes, a.revision, a.window.getOldestWatchRevision())
	}
	s.omittedValueCount.Add(a.omittedValueCount)
	s.putCount.Add(a.putCount)
	s.deleteCount.Add(a.deleteCount)
	a.putCount, a.deleteCount = 0, 0
	a.resetChanges()
}

// GetEventCounts returns the number of keys that were put and deleted since the store was opened.
func (s *Store) GetEventCounts() (putCount, deleteCount int64) {
	return s.putCount.Load(), s.deleteCount.Load()
}

func (s *Store) replaceView(visible summary, engineView storage.View) {
	view := &sharedView{summary: visible, engineView: engineView}
	view.origin = viewOrigin{s.applier.lastIndex, s.applier.lastElapsed, s.applier.access}
	view.reader = reader{engineView, &view.summary.window}
	view.referenceCount.Store(1)
	if previous := s.published.Swap(view); previous != nil {
		previous.Release()
	}
}

func (s *Store) acquireView() *sharedView {
	for {
		if view := s.published.Load(); view.tryAcquire() {
			return view
		}
	}
}

func (s *Store) getSummary() *summary { return &s.published.Load().summary }

// AcquireWatchView returns the newest view, and the oldest revision from which a watch can start in it.
func (s *Store) AcquireWatchView() (storage.View, kv.Revision) {
	view := s.acquireView()
	if view.summary.policy.Retention <= 0 {
		return windowlessView{view}, view.window.getOldestWatchRevision()
	}
	return view, view.window.getOldestWatchRevision()
}

// GetRevision returns the current revision.
func (s *Store) GetRevision() kv.Revision { return s.getSummary().revision }

// GetOldestRevision returns the oldest readable revision.
func (s *Store) GetOldestRevision() kv.Revision { return s.getSummary().window.oldestRevision }

// GetPolicy returns the replicated settings.
func (s *Store) GetPolicy() Policy { return s.getSummary().policy }

// GetAlarms returns the active alarms, in the order of their activation.
func (s *Store) GetAlarms() []Alarm { return slices.Clone(s.getSummary().alarms) }

// GetPurgeIndex returns the log index of the last purge, or zero. Entries up to it can hold purged values.
func (s *Store) GetPurgeIndex() uint64 { return s.getSummary().purgeIndex }

// GetPurgeRevision returns the argument of the last purge, or zero.
func (s *Store) GetPurgeRevision() kv.Revision { return s.getSummary().purgeRevision }

// GetHash returns a rolling hash of every applied change, including those of leases and of the window. Members that
// have applied the same batches have the same hash.
func (s *Store) GetHash() uint64 { return s.getSummary().hash }

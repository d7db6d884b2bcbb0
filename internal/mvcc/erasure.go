package mvcc

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// ErasureInterval is the longest time between two erasures of the versions that have left the window.
const ErasureInterval = time.Hour

// minIdleErasureInterval lets an erasure finish although the window stops after each write. A new one starts it again.
const minIdleErasureInterval = 10 * time.Minute

// outOfSpaceSealCount is the number of calls of SealDeletions in each window while puts are refused.
const outOfSpaceSealCount = 32

// GetErasureIndex returns the log index of the last erasure of expired versions since Open or Reset, or zero. Entries
// up to it can hold their values.
func (s *Store) GetErasureIndex() uint64 { return s.getSummary().window.erasureIndex }

// eraseExpiredHistory runs after each batch, before which the clock was at previousNow and the oldest readable revision
// was previousOldestRevision. Ordinary expiry leaves dead records, and samples in dictionaries. An erasure leaves
// nothing, but costs too much to repeat while the window moves. So it runs when the window stops, and at each
// ErasureInterval.
func (a *applier) eraseExpiredHistory(previousNow time.Duration, previousOldestRevision kv.Revision) (err error) {
	revision := a.window.oldestRevision
	if !a.clusterVersion.Has(clusterversion.HistoryErasure) || revision <= kv.InitialRevision {
		return nil
	}
	isIdle, hasWindow := revision == a.revision, a.policy.Retention > 0
	isIntervalDue := a.now/ErasureInterval != previousNow/ErasureInterval
	needsSpace := a.isOutOfSpace() && (isIdle || !hasWindow) && revision > a.window.baseRevision
	if needsSpace || isIdle && isIntervalDue {
		err = a.discardDeletedValues()
	}
	a.window.hasStopped = a.window.hasStopped || isIdle && hasWindow && revision > previousOldestRevision && revision > a.window.baseRevision
	isIdleErasureDue := a.window.hasStopped && a.now >= a.window.nextIdleErasureTime
	if isIdleErasureDue {
		a.window.nextIdleErasureTime = a.now + minIdleErasureInterval
	}
	if isIntervalDue || isIdleErasureDue {
		a.window.erasureIndex, a.window.hasStopped = a.batch.Index, false
	} else if !needsSpace {
		return nil
	}
	a.engine.SetBaseRevision(a.window.baseRevision, true)
	return err
}

// discardDeletedValues gives up the events of the oldest revision if it deleted keys: the deleted values are their
// predecessors, and no later revision may ever move the window past them.
func (a *applier) discardDeletedValues() error {
	revision := a.window.oldestRevision
	if revision == a.window.baseRevision {
		return nil
	}
	query := storage.EventQuery{MinRevision: revision, MaxRevision: revision, DeletionsOnly: true}
	return a.engine.ScanEvents(query, func(*kv.RevisionHeader, *kv.Event) bool {
		a.window.baseRevision = revision
		a.hash = mixHash(a.hash, int64(kindAlarm), int64(revision))
		return false
	})
}

// sealDeletions runs after each batch, before which the clock was at previousNow. A deleted value is freed only when the
// whole file with its tombstone has left the window, and few writes would keep that file open.
func (a *applier) sealDeletions(previousNow time.Duration) {
	interval := a.policy.Retention
	if a.isOutOfSpace() {
		interval /= outOfSpaceSealCount
	}
	if interval > 0 && a.now/interval != previousNow/interval {
		a.engine.SealDeletions()
	}
}

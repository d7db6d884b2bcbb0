package replica

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"
)

// unknownIndex is divergenceMonitor.differingIndex after a start with the marker, until the member has caught up.
const unknownIndex = math.MaxUint64

const unconfirmedHashProblem = "the state hash differs from another member's, and no majority confirms it, so this member serves nothing; " +
	"start all voters and, if this remains, restore a backup of one member: revctl snapshot save --without-quorum"

// divergenceMonitor detects that this member's state differs from a voter's while no majority shows which one is right.
// Hashes that differ stay different, so a confirmation also holds for all earlier indexes.
type divergenceMonitor struct {
	// isUnconfirmed is differingIndex > confirmedIndex. A marker file keeps it across a restart.
	isUnconfirmed atomic.Bool
	// These are the highest indexes at which a voter had another hash, and at which a majority had this member's.
	differingIndex, confirmedIndex uint64
}

// compareHashes returns the new value of isUnconfirmed. A voter without a sample at the same index counts for nothing.
func (m *divergenceMonitor) compareHashes(view clusterView, ownID uint64) (isUnconfirmed bool) {
	for _, own := range view.reports[ownID].HashSamples {
		equalCount := 0
		for _, id := range view.voterIDs {
			// An old report can describe entries that were lost together with its sender.
			report, isCurrent := view.getCurrentReport(id)
			position := slices.IndexFunc(report.HashSamples, func(sample hashSample) bool { return sample.Index == own.Index })
			switch {
			case !isCurrent || position < 0:
			case report.HashSamples[position] == own:
				equalCount++
			default:
				m.differingIndex = max(m.differingIndex, own.Index)
			}
		}
		if equalCount >= view.getMajority() {
			m.confirmedIndex = max(m.confirmedIndex, own.Index)
		}
	}
	return m.differingIndex > m.confirmedIndex
}

func (r *Replica) loadDivergenceMarker() error {
	names, err := r.config.FS.List(r.config.Directory)
	if slices.Contains(names, divergenceMarkerName) {
		r.supervisor.divergence.differingIndex = unknownIndex
		r.supervisor.divergence.isUnconfirmed.Store(true)
	}
	return err
}

func (r *Replica) updateDivergence(view clusterView) {
	monitor := &r.supervisor.divergence
	if monitor.differingIndex == unknownIndex && r.supervisor.startup.isServing.Load() {
		// The entries that were replayed since the start may precede the divergence.
		monitor.differingIndex = r.node.GetAppliedIndex()
	}
	isUnconfirmed := monitor.compareHashes(view, r.config.MemberID)
	// Time would expire the history and the leases of copies among which an operator has yet to choose.
	r.node.PauseIdleTime(isUnconfirmed)
	if monitor.isUnconfirmed.Swap(isUnconfirmed) == isUnconfirmed {
		return
	}
	// Tick must not wait for space.
	unblocked := directory{r.config.FS, r.config.Directory}
	var err error
	if isUnconfirmed {
		err = unblocked.createMarker(divergenceMarkerName)
	} else {
		r.config.Logger.Info("a majority has confirmed the state hash")
		err = unblocked.fileSystem.Remove(unblocked.getPath(divergenceMarkerName))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.config.Logger.Error("cannot update the marker of an unconfirmed state hash", "error", err)
	}
}

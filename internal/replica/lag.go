package replica

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A member stops serving when it is maxLag behind another, well before its clients' requests would time out, and
	// resumes when it is less than resumeLag behind.
	maxLag    = 3 * time.Second
	resumeLag = 2 * reportInterval
	// maxSuccessorLag is far below maxLag, so that a new leader is not about to transfer leadership again.
	maxSuccessorLag = time.Second
)

// lagMonitor detects members that apply entries more slowly than others do. The cluster commits at the speed of its
// fastest majority, so nothing else bounds that delay. The member with the highest applied index never lags.
type lagMonitor struct {
	// isLagging describes this member.
	isLagging atomic.Bool
	// samples ascend in time and never descend in index. Only the first can be older than maxLag.
	samples []indexSample
}

// indexSample is the highest applied index that any running member had reported at a monotonic time.
type indexSample struct {
	index uint64
	time  time.Duration
}

// updateLag is called once per reportInterval.
func (m *lagMonitor) updateLag(view clusterView) {
	var highestIndex uint64
	for _, report := range view.reports {
		if view.now-report.receiveTime <= maxReportAge {
			highestIndex = max(highestIndex, report.AppliedIndex)
		}
	}
	// An index that no running member has reached may have been lost together with its reporter. Without a majority's
	// reports, it is this member that has lost its peers, and it is as far behind as before.
	silentIDs := slices.DeleteFunc(slices.Clone(view.voterIDs), func(id uint64) bool {
		_, isCurrent := view.getCurrentReport(id)
		return isCurrent
	})
	if m.isLagging.Load() && len(view.voterIDs)-len(silentIDs) < view.getMajority() && len(silentIDs) > 0 {
		highestIndex = max(highestIndex, m.samples[len(m.samples)-1].index)
	}
	for position := range m.samples {
		m.samples[position].index = min(m.samples[position].index, highestIndex)
	}
	m.samples = append(m.samples, indexSample{highestIndex, view.now})
	for len(m.samples) > 1 && view.now-m.samples[1].time >= maxLag {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	lag := m.getLag(view.AppliedIndex, view.now)
	m.isLagging.Store(lag >= maxLag || m.isLagging.Load() && lag >= resumeLag)
}

// getLag returns for how long another member is known to have been beyond appliedIndex. It saturates above maxLag.
func (m *lagMonitor) getLag(appliedIndex uint64, now time.Duration) time.Duration {
	for _, sample := range m.samples {
		if sample.index > appliedIndex {
			return now - sample.time
		}
	}
	return 0
}

// listUnfitLeaders returns the voters that member ownID should avoid as leaders: those without space, and those that
// lag. The latter count only if the leader has a successor that is neither, so voters that all lag keep their leader.
func (m *lagMonitor) listUnfitLeaders(view clusterView, ownID uint64) []uint64 {
	fullIDs := view.listReplaceableFullVoters()
	var unfitIDs []uint64
	hasSuccessor := false
	for _, id := range view.voterIDs {
		isLagging := m.isLagging.Load()
		if id != ownID {
			isLagging = m.getLag(view.reports[id].AppliedIndex, view.now) >= maxSuccessorLag
		}
		if isLagging || slices.Contains(fullIDs, id) {
			unfitIDs = append(unfitIDs, id)
		} else if id != view.LeaderID {
			hasSuccessor = true
		}
	}
	if !hasSuccessor {
		return fullIDs
	}
	return unfitIDs
}

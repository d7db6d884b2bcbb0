package replica

import (
	"sync/atomic"
	"time"
)

// A member stops serving when it is maxLag behind another, well before its clients' requests would time out, and
// resumes when it is less than resumeLag behind.
const (
	maxLag    = 3 * time.Second
	resumeLag = 2 * reportInterval
)

// lagMonitor detects that this member applies entries more slowly than others do. The cluster commits at the speed of
// its fastest majority, so nothing else bounds that delay. The member with the highest applied index never lags.
type lagMonitor struct {
	isLagging atomic.Bool
	// targetIndex is the highest applied index that any running member had reported at targetTime.
	targetIndex uint64
	targetTime  time.Duration
}

// updateLag is called once per reportInterval.
func (m *lagMonitor) updateLag(view clusterView) {
	var highestIndex uint64
	for _, report := range view.reports {
		if view.now-report.receiveTime <= maxReportAge {
			highestIndex = max(highestIndex, report.AppliedIndex)
		}
	}
	wasLagging, lag := m.isLagging.Load(), view.now-m.targetTime
	// A target that no running member has reached may have been lost together with its reporter.
	if view.AppliedIndex < min(m.targetIndex, highestIndex) {
		m.isLagging.Store(wasLagging || lag >= maxLag)
		return
	}
	m.isLagging.Store(wasLagging && lag >= resumeLag)
	m.targetIndex, m.targetTime = highestIndex, view.now
}

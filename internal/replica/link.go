package replica

import (
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// linkSampleInterval spans several reports, whose arrival times would otherwise decide a comparison, and the responses
// that are in flight when forwarding stops.
const linkSampleInterval = 8 * reportInterval

// linkMonitor decides whether a member that is catching up needs its network link for the log. A forwarded watch can
// be ten times as large as the log, and would keep the member behind, and so forwarding, for as long as the load lasts.
//
// Only a trial tells a full link from a slow disk or processor. So each interval in which entries arrive, and the
// backlog does not shrink, reverses the decision.
type linkMonitor struct {
	isNeeded  atomic.Bool
	needCount atomic.Int64

	// These describe the start of the interval. backlog is zero while the log is current. It counts revisions, because
	// the size of entries varies with the load.
	startTime   time.Duration
	commitIndex uint64
	backlog     kv.Revision
}

// updateNeed is called after each lag.updateLag.
func (m *linkMonitor) updateNeed(view clusterView, ownID uint64, lag *lagMonitor) {
	switch {
	case lag.getLag(view.CommitIndex, view.now) < resumeLag:
		m.isNeeded.Store(false)
		m.backlog = 0
		return
	case m.backlog != 0 && view.now-m.startTime < linkSampleInterval:
		return
	}
	var backlog kv.Revision
	for _, report := range view.reports {
		backlog = max(backlog, report.Revision-view.reports[ownID].Revision)
	}
	if m.backlog != 0 && backlog >= m.backlog {
		isNeeded := view.CommitIndex > m.commitIndex && !m.isNeeded.Load()
		m.isNeeded.Store(isNeeded)
		if isNeeded {
			m.needCount.Add(1)
		}
	}
	m.startTime, m.commitIndex, m.backlog = view.now, view.CommitIndex, backlog
}

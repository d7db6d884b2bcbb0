package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// See journal/leader-placement.md.
const (
	// A member is slow if its syncs take 1.5 times as long as a majority's, and at least minSyncExcess longer.
	minSyncExcess = 500 * time.Microsecond
	// slowReportCount is the surplus of slow over other reports from which a member counts as slow, until the surplus
	// is zero again. It saturates at maxSlowReportCount.
	slowReportCount    = int(10 * time.Second / reportInterval)
	maxSlowReportCount = int(time.Minute / reportInterval)
	// handoverTimeout allows one attempt, because a failed transfer blocks writes.
	handoverTimeout = time.Second
	// handoverInterval bounds the changes of leader if leading is itself what makes a member slow.
	handoverInterval = 10 * time.Minute
)

// slownessMonitor moves proxies and leadership off a slow machine. The duration of a log sync reflects both the disk and
// the wait for a processor.
type slownessMonitor struct {
	isSlow        atomic.Bool
	handoverCount atomic.Int64

	// leadingCount counts the consecutive reports during which this member has led.
	slowCount, leadingCount int
	// handoverTime is that of the last decision, if handoverCount is positive.
	handoverTime time.Duration
}

func (m *slownessMonitor) hasDecidedWithin(duration, now time.Duration) bool {
	return m.handoverCount.Load() > 0 && now-m.handoverTime < duration
}

// updateSlowness is called once per reportInterval.
func (m *slownessMonitor) updateSlowness(view clusterView, ownID uint64) {
	majorityDuration := view.getMajoritySyncDuration()
	if majorityDuration > 0 && view.reports[ownID].SyncDuration >= majorityDuration+max(majorityDuration/2, minSyncExcess) {
		m.slowCount = min(m.slowCount+1, maxSlowReportCount)
	} else {
		m.slowCount = max(m.slowCount-1, 0)
	}
	m.isSlow.Store(m.slowCount >= slowReportCount || m.isSlow.Load() && m.slowCount > 0)
}

// decideHandover follows each updateSlowness, and reports whether it has started a handover.
func (m *slownessMonitor) decideHandover(view clusterView, ownID uint64) bool {
	m.leadingCount++
	if view.LeaderID != ownID {
		m.leadingCount = 0
	}
	hasHandedOver := func(id uint64) bool {
		report, isCurrent := view.getCurrentReport(id)
		return isCurrent && report.HasHandedOver
	}
	if min(m.slowCount, m.leadingCount) < slowReportCount || slices.ContainsFunc(view.voterIDs, hasHandedOver) {
		return false
	}
	m.handoverTime = view.now
	m.handoverCount.Add(1)
	return true
}

// listSlowVoters returns, during a handover, member ownID and the voters that should not succeed it.
func (m *slownessMonitor) listSlowVoters(view clusterView, ownID uint64) []uint64 {
	if !m.hasDecidedWithin(handoverTimeout, view.now) {
		return nil
	}
	majorityDuration := view.getMajoritySyncDuration()
	return slices.DeleteFunc(slices.Clone(view.voterIDs), func(id uint64) bool {
		duration := view.reports[id].SyncDuration
		return id != ownID && duration > 0 && duration <= majorityDuration
	})
}

// getMajoritySyncDuration returns the sync duration that a majority of the voters achieves, or zero if fewer report one.
func (v clusterView) getMajoritySyncDuration() time.Duration {
	getDuration := func(report memberReport) (time.Duration, bool) { return report.SyncDuration, report.SyncDuration > 0 }
	return getMajorityValue(v, getDuration, cmp.Compare)
}

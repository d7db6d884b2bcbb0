package replica

import (
	"cmp"
	"time"
)

const (
	// From minThrottledLag, or two election timeouts, a majority's lag limits the writes. It is well below maxLag.
	minThrottledLag = time.Second
	// The writes then get all but 1/throttleDivisor of the entries that the majority applies, so that its lag shrinks.
	throttleDivisor = 4
	// An older report may be that of a member that has stopped.
	maxThrottlingReportAge = 3 * reportInterval
)

// writeThrottle keeps the log within reach of a majority's apply. A commit needs only their logs, so a leader that
// applies faster would leave no voter that can serve or replace it.
type writeThrottle struct {
	// majorityIndex is the last index that a majority of the voters had applied, or zero if too few had reported.
	majorityIndex uint64
	// maxIndex is consensus.Health.MaxWriteIndex.
	maxIndex uint64
}

// updateLimit is called once per reportInterval, after lag.updateLag.
func (t *writeThrottle) updateLimit(view clusterView, lag *lagMonitor, electionTimeout time.Duration) {
	previousIndex := t.majorityIndex
	t.majorityIndex = uint64(getMajorityValue(view, func(report memberReport) (int64, bool) {
		return int64(report.AppliedIndex), view.now-report.receiveTime <= maxThrottlingReportAge
	}, func(a, b int64) int { return cmp.Compare(b, a) }))
	if min(previousIndex, t.majorityIndex) == 0 || lag.getLag(t.majorityIndex, view.now) < max(minThrottledLag, 2*electionTimeout) {
		t.maxIndex = 0
		return
	}
	appliedCount := t.majorityIndex - min(previousIndex, t.majorityIndex)
	t.maxIndex = max(t.maxIndex, view.CommitIndex) + appliedCount - appliedCount/throttleDivisor
}

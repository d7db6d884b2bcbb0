package outlier

import "time"

const (
	// A member is behind from minBehindLag after a majority has applied an entry that it has not, and until that lag has
	// been below maxCurrentLag for minCurrentDuration. See journal/catch-up-at-peak.md.
	minBehindLag       = 80 * time.Millisecond
	maxCurrentLag      = 25 * time.Millisecond
	minCurrentDuration = 200 * time.Millisecond
	// After minBehindPause without a tick, the member is behind before it has read any report.
	minBehindPause = 250 * time.Millisecond
)

// applyLagState decides Verdict.BehindTime.
type applyLagState struct {
	lag      commitLag
	tickTime time.Duration
	// behindEndTime is when the member ceases to be behind, unless its lag rises again.
	behindEndTime time.Duration
}

// updateBehindTime runs in each tick.
func (j *Judge) updateBehindTime(appliedIndex uint64) {
	state := &j.applyLag
	majorityIndex := j.getMajorityIndex(func(report *Report) uint64 { return report.AppliedIndex })
	lag := state.lag.updateLag(j.now, appliedIndex, majorityIndex)
	wasPaused := j.verdict.BehindTime != 0 && j.now-state.tickTime >= minBehindPause
	state.tickTime = j.now
	if lag >= minBehindLag || j.now < state.behindEndTime && lag >= maxCurrentLag || wasPaused {
		state.behindEndTime = j.now + minCurrentDuration
	}
	switch {
	case j.now < state.behindEndTime:
		j.verdict.BehindTime = j.now
	case majorityIndex > 0:
		j.verdict.BehindTime = j.now + minBehindPause
	default:
		j.verdict.BehindTime = 0
	}
}

// IsBehind reports whether a majority of the voters would answer a call at the monotonic time now much sooner than this
// member. It can be true before the first tick after a pause, which runs together with the calls that have waited.
func (v Verdict) IsBehind(now time.Duration) bool { return v.BehindTime != 0 && now >= v.BehindTime }

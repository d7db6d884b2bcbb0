package clocksync

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// isLogTimeWrong reports whether more running clocks are behind the log's time than the minority that can be wrong.
func (t *Tracker) isLogTimeWrong(now time.Duration, members []membership.Member) bool {
	voterCount, behindCount := 0, 0
	for _, member := range members {
		if !member.IsLearner {
			voterCount++
			if t.followers[member.ID].isWrong && t.isRunning(now, member.ID) {
				behindCount++
			}
		}
	}
	return behindCount > voterCount-membership.GetMajority(voterCount)
}

// ChooseTime returns the time for a new entry, or false if the entry must wait for more messages. The time is close to
// one that a majority of the voters' clocks has reached, so a minority cannot move it into the future, where it would
// hold back all later commit times. It is in the past only if some clock is wrong, and never for a delay alone.
func (t *Tracker) ChooseTime(local Reading, members []membership.Member) (unixNanos int64, isKnown bool) {
	offsets := append(make([]time.Duration, 0, membership.MaxVoterCount), local.Offset)
	// These have the upper bounds of the running clocks that a round trip has limited, and the highest lower bound.
	upperOffsets, highestOffset := append(make([]time.Duration, 0, membership.MaxVoterCount), local.Offset), local.Offset
	unlimitedCount := 0
	voterCount, wrongCount, isProvenAhead := 0, 0, false
	isLogTimeWrong := t.isLogTimeWrong(local.Now, members)
	for _, member := range members {
		if member.IsLearner {
			continue
		}
		voterCount++
		observed, isObserved := t.peers[member.ID]
		switch follower, hasRoundTrip := t.followers[member.ID]; {
		case !isObserved, t.hasStoppedWithWrongClock(local.Now, member.ID):
		case follower.isWrong && !isLogTimeWrong:
			wrongCount++
		default:
			offsets = append(offsets, max(observed.offset, follower.maxOffset))
			isProvenAhead = isProvenAhead || follower.isBehind
			if !t.isRunning(local.Now, member.ID) {
				continue
			}
			highestOffset = max(highestOffset, offsets[len(offsets)-1])
			if hasRoundTrip {
				upperOffsets = append(upperOffsets, max(offsets[len(offsets)-1], follower.upperOffset))
			} else {
				unlimitedCount++
			}
		}
	}
	// Any majority contains a right clock. Each clock that is known to be wrong makes that set smaller by one.
	witnessCount := max(1, membership.GetMajority(voterCount)-wrongCount)
	if len(offsets) < witnessCount {
		return 0, false
	}
	slices.Sort(offsets)
	offset := offsets[len(offsets)-witnessCount]
	lead := local.Offset - offset
	t.isUndecided = lead > maxClockSkew && !isProvenAhead
	if !t.isUndecided {
		t.undecidedDuration = 0
	} else if t.undecidedDuration < CheckTimeout {
		return 0, false
	}
	if lead.Abs() <= maxClockSkew || t.isUndecided && lead <= CheckTimeout {
		offset = local.Offset
	}
	// The remaining wrong clocks may all be slow, so the true time can be as late as the lowest clock after those.
	maxWrongCount := max(0, voterCount-membership.GetMajority(voterCount)-wrongCount)
	selectUpperBound := func(sorted []time.Duration) time.Duration { return sorted[min(maxWrongCount, len(sorted)-1)] }
	// A silent peer's offset is too low if this member's monotonic clock has stood still since, so it is no upper bound.
	// Neither is that of a delayed message.
	for range unlimitedCount {
		upperOffsets = append(upperOffsets, highestOffset)
	}
	slices.Sort(upperOffsets)
	upperOffset := selectUpperBound(upperOffsets)
	if offset == local.Offset {
		upperOffset = min(upperOffset, highestOffset) // A delay alone is no evidence against this member's clock.
	}
	maxOffset := max(selectUpperBound(offsets), upperOffset)
	return encodeTimeRange(int64(local.Now+offset), int64(local.Now+maxOffset), local.LogUnixNanos), true
}

// encodeTimeRange returns the time of an entry whose true time is between minUnixNanos and maxUnixNanos.
func encodeTimeRange(minUnixNanos, maxUnixNanos, logUnixNanos int64) int64 {
	if time.Duration(maxUnixNanos-minUnixNanos) <= maxClockSkew {
		return clock.EncodeUncertainty(minUnixNanos, 0)
	}
	if logUnixNanos < maxUnixNanos {
		// Commit times never decrease, so an earlier time would be replaced, together with its uncertainty.
		minUnixNanos = max(minUnixNanos, logUnixNanos)
	}
	return clock.EncodeUncertainty(minUnixNanos, time.Duration(maxUnixNanos-minUnixNanos))
}

package consensus

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const (
	// maxClockSkew is the distance from the majority's time within which the leader uses its own wall clock.
	maxClockSkew = 250 * time.Millisecond
	// clockCheckTimeout is the time for which entries wait until messages show whether the leader's clock is ahead.
	// After that the links count as slow, and the leader's clock as right if a delay up to the same time explains it.
	clockCheckTimeout = 3 * time.Second
	// maxLogTimeAge is the age that the newest applied entry has at most while there is a leader.
	maxLogTimeAge = 2 * idleEntryInterval
)

// clockCheck compares a leader's wall clock with the voters'. A message's delay looks like a clock that is behind, so
// its time proves only that the sender's clock has reached it. The opposite proof takes a round trip.
type clockCheck struct {
	followers map[uint64]followerClock
	// isUndecided reports that the last readStamp had neither proof, which has lasted for undecidedDuration. That is
	// counted in heartbeats, so a pause of the leader adds nothing.
	isUndecided       bool
	undecidedDuration time.Duration
}

type followerClock struct {
	// maxOffset is the highest peer.clockOffset since the follower's clock last went back.
	maxOffset time.Duration
	// isBehind reports that the last heartbeat was sent over maxClockSkew after its response, by the two wall clocks.
	isBehind bool
	// isWrong reports that the response was dated before an entry that the leader had applied when it sent the heartbeat.
	isWrong      bool
	responseTime time.Duration
}

// recordRoundTrip takes the response of follower id to a heartbeat that was sent at sendUnixNanos, when
// State.MaxUnixNanos was logUnixNanos.
func (n *Node) recordRoundTrip(id uint64, sendUnixNanos, logUnixNanos int64) {
	followers, offset := n.leadership.clocks.followers, n.peers[id].clockOffset
	// If the leader's clock is before the log's time too, then that time is the wrong one.
	isWrong := n.now+offset < time.Duration(logUnixNanos)-2*maxClockSkew && sendUnixNanos >= logUnixNanos-int64(maxClockSkew)
	// The response was sent after the heartbeat, so the follower's clock is at least lead behind this member's.
	lead := time.Duration(sendUnixNanos) - (n.now + offset)
	if known, isKnown := followers[id]; isKnown && known.maxOffset <= n.readClockOffset()-lead {
		offset = max(offset, known.maxOffset)
	}
	followers[id] = followerClock{maxOffset: offset, isBehind: lead > maxClockSkew, isWrong: isWrong, responseTime: n.now}
}

// isLogTimeWrong reports whether more running clocks are behind the log's time than the minority that can be wrong.
func (n *Node) isLogTimeWrong() bool {
	voterCount, behindCount := 0, 0
	for _, member := range n.applied.Membership.Members {
		if !member.IsLearner {
			voterCount++
			if n.leadership.clocks.followers[member.ID].isWrong && n.getSilence(member.ID) <= n.config.ElectionTimeout {
				behindCount++
			}
		}
	}
	return behindCount > voterCount-membership.GetMajority(voterCount)
}

// hasStoppedWithWrongClock reports whether the leader must ignore what it knows of the clock of peer id, which
// could otherwise combine with one that goes wrong later.
func (n *Node) hasStoppedWithWrongClock(id uint64) bool {
	return n.getSilence(id) > n.config.ElectionTimeout && (n.peers[id].isAheadOfLog || n.leadership.clocks.followers[id].isWrong)
}

// expireWrongClock discards the record of a wrong clock that no heartbeat response has confirmed for an election
// timeout. The message that peer id has just sent replaces it.
func (n *Node) expireWrongClock(id uint64) {
	follower := n.leadership.clocks.followers[id]
	if n.now-follower.responseTime > n.config.ElectionTimeout && (n.peers[id].isAheadOfLog || follower.isWrong) {
		delete(n.leadership.clocks.followers, id)
	}
}

// isClockAheadOfLog reports whether a clock that shows unixNanos is ahead of the one that dates the log. The local
// clock is the more precise reference, unless it is itself behind the log.
func (n *Node) isClockAheadOfLog(unixNanos int64) bool {
	logUnixNanos, maxOwnUnixNanos := n.applied.MaxUnixNanos, int64(n.now+n.readClockOffset()+maxClockSkew)
	return unixNanos > logUnixNanos+int64(maxLogTimeAge) || unixNanos > maxOwnUnixNanos && maxOwnUnixNanos >= logUnixNanos
}

// readClockOffset returns the local wall clock minus the local monotonic clock.
func (n *Node) readClockOffset() time.Duration {
	return time.Duration(n.config.Clock.ReadWall().UnixNano()) - n.now
}

// readStamp returns the time for a new entry, or false if the entry must wait for more messages. The wall time is close
// to one that a majority of the voters' clocks has reached, so a minority cannot move it into the future, where it would
// hold back all later commit times. It is in the past only if some clock is wrong, and never for a delay alone.
func (n *Node) readStamp() (stamp logentry.Stamp, isKnown bool) {
	check, ownOffset := &n.leadership.clocks, n.readClockOffset()
	offsets := append(make([]time.Duration, 0, membership.MaxVoterCount), ownOffset)
	runningOffsets := append(make([]time.Duration, 0, membership.MaxVoterCount), ownOffset)
	voterCount, wrongCount, isProvenAhead := 0, 0, false
	isLogTimeWrong := n.isLogTimeWrong()
	for _, member := range n.applied.Membership.Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		observed, follower := n.peers[member.ID], check.followers[member.ID]
		switch {
		case observed == nil, n.hasStoppedWithWrongClock(member.ID):
		case follower.isWrong && !isLogTimeWrong:
			wrongCount++
		default:
			offsets = append(offsets, max(observed.clockOffset, follower.maxOffset))
			isProvenAhead = isProvenAhead || follower.isBehind
			if n.getSilence(member.ID) <= n.config.ElectionTimeout {
				runningOffsets = append(runningOffsets, offsets[len(offsets)-1])
			}
		}
	}
	// Any majority contains a right clock. Each clock that is known to be wrong makes that set smaller by one.
	witnessCount := max(1, membership.GetMajority(voterCount)-wrongCount)
	if len(offsets) < witnessCount {
		return stamp, false
	}
	slices.Sort(offsets)
	offset := offsets[len(offsets)-witnessCount]
	lead := ownOffset - offset
	check.isUndecided = lead > maxClockSkew && !isProvenAhead
	if !check.isUndecided {
		check.undecidedDuration = 0
	} else if check.undecidedDuration < clockCheckTimeout {
		return stamp, false
	}
	if lead.Abs() <= maxClockSkew || check.isUndecided && lead <= clockCheckTimeout {
		offset = ownOffset
	}
	// The remaining wrong clocks may all be slow, so the true time can be as late as the lowest clock after those.
	maxWrongCount := max(0, voterCount-membership.GetMajority(voterCount)-wrongCount)
	selectUpperBound := func(sorted []time.Duration) time.Duration { return sorted[min(maxWrongCount, len(sorted)-1)] }
	// A silent peer's offset is too low if this member's monotonic clock has stood still since, so it is no upper bound.
	slices.Sort(runningOffsets)
	unixNanos := n.encodeTimeRange(int64(n.now+offset), int64(n.now+max(selectUpperBound(offsets), selectUpperBound(runningOffsets))))
	return logentry.Stamp{UnixNanos: unixNanos, LeaderUptime: n.now - n.leadership.startTime}, true
}

// encodeTimeRange returns the time of an entry whose true time is between minUnixNanos and maxUnixNanos.
func (n *Node) encodeTimeRange(minUnixNanos, maxUnixNanos int64) int64 {
	if time.Duration(maxUnixNanos-minUnixNanos) <= maxClockSkew {
		return clock.EncodeUncertainty(minUnixNanos, 0)
	}
	if n.applied.MaxUnixNanos < maxUnixNanos {
		// Commit times never decrease, so an earlier time would be replaced, together with its uncertainty.
		minUnixNanos = max(minUnixNanos, n.applied.MaxUnixNanos)
	}
	return clock.EncodeUncertainty(minUnixNanos, time.Duration(maxUnixNanos-minUnixNanos))
}

// PauseIdleTime sets whether the entries without records that this member appends leave Batch.Elapsed unchanged.
func (n *Node) PauseIdleTime(isPaused bool) { n.isIdleTimePaused.Store(isPaused) }

package consensus

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const (
	// maxClockSkew is the distance from the majority's time within which the leader uses its own wall clock.
	maxClockSkew = 250 * time.Millisecond
	// clockCheckTimeout is the time for which entries wait until messages show whether the leader's clock is ahead.
	// After that the links count as slow, and the leader's clock as right if a delay up to the same time explains it.
	clockCheckTimeout = 3 * time.Second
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
}

// recordRoundTrip takes the response of follower id to a heartbeat that was sent at sendUnixNanos.
func (n *Node) recordRoundTrip(id uint64, sendUnixNanos int64) {
	followers, offset := n.leadership.clocks.followers, n.peers[id].clockOffset
	// The response was sent after the heartbeat, so the follower's clock is at least lead behind this member's.
	lead := time.Duration(sendUnixNanos) - (n.now + offset)
	if known, isKnown := followers[id]; isKnown && known.maxOffset <= n.readClockOffset()-lead {
		offset = max(offset, known.maxOffset)
	}
	followers[id] = followerClock{maxOffset: offset, isBehind: lead > maxClockSkew}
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
	voterCount, isProvenAhead := 0, false
	for _, member := range n.applied.Membership.Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if observed := n.peers[member.ID]; observed != nil {
			follower := check.followers[member.ID]
			offsets = append(offsets, max(observed.clockOffset, follower.maxOffset))
			isProvenAhead = isProvenAhead || follower.isBehind
		}
	}
	majority := membership.GetMajority(voterCount)
	if len(offsets) < majority {
		return stamp, false
	}
	slices.Sort(offsets)
	offset := offsets[len(offsets)-majority]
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
	return logentry.Stamp{UnixNanos: int64(n.now + offset), LeaderUptime: n.now - n.leadership.startTime}, true
}

package consensus

import (
	"math"
	"slices"
	"time"
)

// This file staggers the members' syncs instead of overlapping them. The leader appends one entry for each voter in the time
// of a sync, and the voter of rank r starts its syncs at the entries whose index is r modulo their number. A majority then
// starts a sync within 0.6 syncs of any write, if there are five.

const staggerWindowCount = 16

type staggerState struct {
	durations []time.Duration
	// period is a little longer than most syncs, or zero unless those are slow and steady.
	period           time.Duration
	rank, voterCount uint64
	// slotTime is when the leader's next entry is due.
	slotTime time.Duration
	// turnTime is the arrival of the last entry of this rank, which followed the previous one by turnInterval.
	turnTime, turnInterval time.Duration
	isTurnPending          bool
}

func (n *Node) recordStaggeredSync(duration time.Duration) {
	state := &n.stagger
	if state.durations = append(state.durations, duration); len(state.durations) < staggerWindowCount {
		return
	}
	slices.Sort(state.durations)
	low, high := state.durations[3], state.durations[12]
	state.durations, state.period = state.durations[:0], 0
	voterIDs := n.applied.Membership.ListVoterIDs()
	if rank := slices.Index(voterIDs, n.id); rank >= 0 && len(voterIDs) >= 3 && low >= time.Millisecond && high <= low+low/3 {
		state.period, state.rank, state.voterCount = high+high/32, uint64(rank), uint64(len(voterIDs))
	}
}

func (s *staggerState) recordArrival(now time.Duration, index uint64) {
	if s.period > 0 && index%s.voterCount == s.rank {
		s.turnTime, s.turnInterval, s.isTurnPending = now, now-s.turnTime, true
	}
}

// getSyncDelay returns the time for which the next sync waits for the next entry of this rank.
func (s *staggerState) getSyncDelay(now time.Duration) time.Duration {
	limit := s.period + s.period/4
	if s.isTurnPending || s.turnInterval > limit {
		return 0
	}
	return max(0, s.turnTime+limit-now)
}

func (n *Node) getAppendDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.appends.pending.writes) == 0 || n.fetch.isInstalling || n.failure != nil {
		return math.MaxInt64 / 4
	}
	return n.stagger.getSyncDelay(n.config.Clock.ReadMonotonic())
}

// getBatchingTime returns the argument sinceLastEntry of proposal.Sequencer.IsEntryDue.
func (n *Node) getBatchingTime() time.Duration {
	switch state := &n.stagger; {
	case state.period == 0:
		return n.now - n.leadership.lastEntryTime
	case n.now < state.slotTime:
		return 0
	default:
		return math.MaxInt64
	}
}

func (s *staggerState) advanceSlot(now time.Duration) {
	if s.period > 0 {
		interval := s.period / time.Duration(s.voterCount)
		s.slotTime = min(max(s.slotTime, now-interval), now) + interval
	}
}

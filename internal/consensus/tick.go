package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
)

// maxTickInterval is the period of the ticks of an idle member.
const maxTickInterval = 5 * TickInterval

type tickState struct {
	// dueTime is zero during a tick.
	lastTime, dueTime time.Duration
}

// stepTick advances all timers.
func (n *Node) stepTick() bool {
	n.update(func() {
		if n.now < n.ticks.dueTime {
			return
		}
		lateness := n.now - n.ticks.dueTime
		n.detector.RecordTick(n.now, lateness)
		n.ticks = tickState{lastTime: n.now}
		n.metrics.failedProposals.Add(float64(n.proposals.CheckTimeouts(n.now, n.term, n.isLeaderOverdue())))
		n.reads.CheckTimeouts(n.now, n.isLeaderOverdue())
		n.tickDissemination()
		n.tickLookahead()
		n.tickCheckpoints()
		n.tickFetch()
		n.announceAppliedPosition()
		n.announcePublication()
		n.tickAbsence()
		n.tickOutliers(lateness)
		if n.fetch.staged == nil {
			n.recordCommittedEpoch(n.applied.getEpoch())
			n.tickRecovery()
			if n.leadership != nil {
				n.tickLeader()
			} else {
				n.tickElection()
			}
		}
		n.publishStatus()
	})
	return false
}

// scheduleTick runs after every input, and wakes the tick worker if the next tick is due earlier than it was.
func (n *Node) scheduleTick() {
	ticks := &n.ticks
	dueTime := ticks.lastTime + TickInterval
	if n.isIdle() && !n.outliers.NeedsFrequentTicks() {
		dueTime = ticks.lastTime + maxTickInterval
	}
	deadline := n.getElectionDeadline()
	if deadline > ticks.lastTime {
		dueTime = min(dueTime, deadline)
	}
	dueTime = max(dueTime, n.now)
	if ticks.dueTime == 0 {
		ticks.dueTime = dueTime
	} else if dueTime < ticks.dueTime {
		ticks.dueTime = dueTime
		n.tickSignal.notify()
	}
}

// isIdle reports whether a tick would neither retry anything soon nor change the status.
func (n *Node) isIdle() bool {
	return n.leaderID != raft.None && n.recovery.IsTrusted() && n.fetch.minIndex == 0 && !n.pull.isActive() && len(n.dissemination.held) == 0 &&
		n.proposals.GetPendingCount() == 0 && n.GetStatus().AppliedIndex == n.lastIndex
}

func (n *Node) getElectionDeadline() time.Duration {
	switch {
	case n.leadership != nil:
		return n.leadership.heartbeatTime + n.config.HeartbeatInterval
	case n.leaderID != raft.None:
		return n.detector.GetSuspicionTime(n.now)
	default:
		return n.election.GetCampaignTime()
	}
}

func (n *Node) getTickDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return max(0, n.ticks.dueTime-n.config.Clock.ReadMonotonic())
}

package consensus

import (
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/outlier"
)

// Status is an immutable summary of a Node. Its indexes are up to one TickInterval old.
type Status struct {
	// LeaderID is zero if no leader is known.
	LeaderID     uint64
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// AppliedEpoch is the epoch of the entry at AppliedIndex.
	AppliedEpoch uint64
	Membership   membership.Membership
	// IsTrusted reports that the log is known to hold everything that this member has promised, and has recorded that.
	IsTrusted bool
	IsStopped bool
	// IsLeaderOverdue reports that requests are refused for lack of a leader.
	IsLeaderOverdue bool
	// LacksEpoch reports, while the leader is overdue, that the log precedes an epoch that has begun without it.
	LacksEpoch bool
	Wait       Wait
	Verdict    outlier.Verdict
}

// GetStatus returns the current status without locking.
func (n *Node) GetStatus() *Status { return n.status.Load() }

// GetAppliedIndex returns the applied index, which covers every completed proposal and read barrier.
func (n *Node) GetAppliedIndex() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.applied.Index
}

// GetDurablePosition returns the last entry that the log or a side file has synced.
func (n *Node) GetDurablePosition() logentry.Position {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.appends.getRecoverableLast()
}

func (n *Node) publishStatus() {
	status := &Status{
		LeaderID:     n.leaderID,
		Term:         n.term,
		CommitIndex:  n.commitIndex,
		AppliedIndex: n.applied.Index,
		AppliedEpoch: n.applied.getEpoch(),
		Membership:   n.applied.Membership,
		IsTrusted:    n.recovery.IsTrusted() && !n.isTrustUnsynced,
		Verdict:      n.outliers.GetVerdict(),
		IsStopped:    n.failure != nil,
	}
	if n.isLeaderOverdue() {
		status.IsLeaderOverdue, status.Wait = true, n.describeWait()
		status.LacksEpoch = n.applied.Index > 0 && n.lacksCommittedEpoch(n.appends.durableLast.Term, n.term)
	}
	n.status.Store(status)
	n.metrics.recordStatus(status, n.id, n.proposals.GetPendingCount(), n.detector.IsOverloaded(n.now))
}

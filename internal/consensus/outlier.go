package consensus

import (
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/tracker"

	"github.com/voskar-cloud/revstore/internal/consensus/outlier"
)

// Health is what the application knows about this member and its peers. All but the last field are those of outlier.Member.
type Health struct {
	HasStarted, IsServing, IsLagging bool
	// No voter in UnfitIDs is chosen as a successor. If this member is one, it transfers leadership and campaigns only
	// after the others.
	UnfitIDs []uint64
	// ProbedIDs are the other members whose build exchanges probes.
	ProbedIDs []uint64
	// MaxWriteIndex, unless it is zero, is the index after which a leader appends only urgent commands and changes.
	MaxWriteIndex uint64
}

// SetHealth replaces the last Health.
func (n *Node) SetHealth(health Health) {
	n.update(func() {
		n.health = health
		n.updateReluctance()
	})
}

// DeclineLeadership tells the other members that this one is about to stop, whatever its priority.
func (n *Node) DeclineLeadership() { n.update(func() { n.isStopping = true }) }

// shouldHoldProposals reports whether new writes wait, so that they can still be refused if this member is slow.
func (n *Node) shouldHoldProposals() bool { return !n.config.KeepsClients && n.outliers.IsSuspect() }

// RecordShedCall records that a call was refused in order to move its client. It takes no lock.
func (n *Node) RecordShedCall() { n.hasShedCall.Store(true) }

func (n *Node) updateReluctance() {
	n.election.SetReluctant(slices.Contains(n.health.UnfitIDs, n.id) || n.outliers.IsReluctant())
}

// getBusyDuration returns the duration of an operation that began at busySince, or zero unless isBusy.
func (n *Node) getBusyDuration(isBusy bool, busySince time.Duration) time.Duration {
	if !isBusy {
		return 0
	}
	return n.now - busySince
}

// tickOutliers runs in a tick that was due lateness ago.
func (n *Node) tickOutliers(lateness time.Duration) {
	wasApplyPaused := n.outliers.PausesApply()
	isProbeDue := n.outliers.RecordTick(outlier.Tick{
		Now: n.now, Lateness: lateness, SyncDuration: n.getBusyDuration(n.appends.isBusy, n.appends.busySince),
		CommitIndex: n.commitIndex, AppliedIndex: n.applied.Index, HasRefusedCall: n.hasShedCall.Swap(false),
	})
	if wasApplyPaused && !n.outliers.PausesApply() {
		n.applySignal.notify()
	}
	n.proposals.SetPaused(n.leadership == nil && n.shouldHoldProposals())
	if !isProbeDue {
		return
	}
	previous, current := n.outliers.GetVerdict(), n.applied.Membership
	mustCampaign := n.outliers.Evaluate(outlier.Member{
		LeaderID: n.leaderID, VoterIDs: current.ListVoterIDs(), UnfitIDs: n.health.UnfitIDs, ProbedIDs: n.health.ProbedIDs,
		HasStarted: n.health.HasStarted, IsServing: n.health.IsServing, IsLagging: n.health.IsLagging,
		CanLead: n.recovery.IsTrusted() && current.IsVoter(n.id) && !n.isStopping && n.getLogStall() == 0,
	})
	n.updateReluctance()
	n.election.SetRoundTrip(n.outliers.GetElectionRoundTrip())
	n.config.Admission.SetPathLatency(n.outliers.GetPathLatency())
	if n.outliers.ExpectsTakeover() || n.outliers.IsSuspect() {
		n.config.Admission.ResetCongestion()
	}
	if n.outliers.GetVerdict().ShedsClients {
		n.refuseMovableRequests()
	}
	for _, id := range n.health.ProbedIDs {
		probe := n.outliers.BuildProbe(id)
		n.sendControl(id, control{Timing: outlier.AppendProbe(nil, &probe)})
	}
	switch verdict := n.outliers.GetVerdict(); {
	case verdict.Cause == previous.Cause && verdict.ShedsClients == previous.ShedsClients:
	case verdict.Cause == outlier.CauseNone:
		n.logger.Info("this member is no longer slow")
	default:
		n.logger.Warn("this member is slow", "cause", verdict.Cause.String(), "shedsClients", verdict.ShedsClients)
	}
	if mustCampaign && n.fetch.staged == nil {
		n.logger.Warn("replacing a slow leader", "leader", types.ID(n.leaderID).String(), "term", n.term)
		n.metrics.takeovers.Inc()
		n.takeOverLeadership()
	}
}

// refuseMovableRequests fails the requests that have had no effect, if their clients would repeat them on another member.
func (n *Node) refuseMovableRequests() {
	n.publishStatus() // The callers read the verdict from it.
	n.metrics.failedProposals.Add(float64(n.proposals.RefuseMovableProposals()))
	n.reads.RefuseMovableReads()
}

// listSuccessors returns the voters to which this leader can transfer at once.
func (n *Node) listSuccessors() (successors []outlier.Successor) {
	for _, id := range n.applied.Membership.ListVoterIDs() {
		progress := n.getProgress(id)
		if id != n.id && n.leadership.followers.IsActive(id, n.now, 3*n.config.HeartbeatInterval) &&
			progress.State == tracker.StateReplicate && progress.Match > 0 && n.canAcknowledge(id) {
			successors = append(successors, outlier.Successor{ID: id, MatchIndex: progress.Match})
		}
	}
	return successors
}

// transferIfDue hands over leadership if this member is impaired, or a voter with a higher priority is healthy.
func (n *Node) transferIfDue() {
	leader := outlier.Leader{
		Now: n.now, StartTime: n.leadership.startTime, CommitsWithoutOwnLog: n.commitIndex > n.appends.durableLast.Index,
		WriteDuration: n.getBusyDuration(n.appends.isBusy, n.appends.busySince),
		ReadDuration:  n.getBusyDuration(n.logRead.isBusy, n.logRead.busySince),
		IsLagging:     n.health.IsLagging,
	}
	if id := n.outliers.PlanTransfer(leader, n.health.UnfitIDs, n.listSuccessors); id != 0 {
		n.logger.Info("transferring leadership", "successor", types.ID(id).String(), "term", n.term,
			"isLagging", leader.IsLagging, "logStall", max(leader.WriteDuration, leader.ReadDuration))
		n.raft.TransferLeader(id)
	}
}

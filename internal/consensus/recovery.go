package consensus

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

func (n *Node) tickRecovery() {
	if n.isAwaitingContact() {
		return
	}
	probe := n.recovery.TakeDueProbe(n.now, n.election.GetLeaderlessDuration(n.now))
	if probe != nil {
		probe.IsFromVoter = n.applied.Index > 0 && n.applied.Membership.IsVoter(n.id)
		n.broadcastControl(control{Probe: probe, Incarnations: n.incarnations.GetEncoding()})
		n.executeDecision(n.recovery.AdvanceFence(n.now, n.buildReport()))
	}
}

func (n *Node) handleProbe(from uint64, probe rejoin.Probe) {
	n.drainReady()
	if n.leaderID == raft.None {
		n.raiseTerm(probe.FenceTerm)
	}
	if probe.FenceTerm != 0 {
		n.activateIncarnation(from)
	}
	answer := n.buildReport()
	answer.Nonce = probe.Nonce
	if n.leadership != nil {
		delete(n.leadership.acknowledgingIDs, from)
		barrierIndex := n.leadership.barriers.HandleProbe(from, probe, func() uint64 {
			if !n.appendRecords(nil) {
				return 0
			}
			return n.lastIndex + 1
		})
		switch {
		case barrierIndex == 0 || n.commitIndex < barrierIndex:
		case n.activateIncarnation(from):
			// A quorum runs, so the sender will be admitted. It must first store that, which a second barrier shows.
			delete(n.leadership.barriers, from)
		default:
			answer.Barrier = &logentry.Position{Term: n.term, Index: barrierIndex}
		}
	}
	n.sendControl(from, control{Report: &answer, Incarnations: n.incarnations.GetEncoding()})
}

func (n *Node) buildReport() rejoin.Report {
	rules := n.quorums.ListQuorumRules()
	isCommittedVoter := slices.ContainsFunc(rules, func(rule membership.QuorumRule) bool {
		return rule.Index <= n.commitIndex && slices.Contains(rule.VoterIDs, n.id)
	})
	return rejoin.Report{
		ProcessID: n.proposerID,
		Term:      n.appends.durableTerm,
		Last:      n.appends.durableLast,
		IsTrusted: n.recovery.IsTrusted(),
		HasLeader: n.leaderID != raft.None,
		IsLearner: !isCommittedVoter,
		IsStalled: n.getLogStall() > 0,
		CanJump:   n.canJump.Load(),
		Rules:     rules,

		AppliedEpoch:      n.applied.getEpoch(),
		DetachedLast:      n.findDetachedEntry(),
		AwaitsAttestation: isCommittedVoter && n.recovery.IsProbing() && n.canAttestDisk(),
		PriorVoterCount:   n.config.Log.GetPriorVoterCount(),
		EndUptime:         n.getOriginalEndUptime(),

		HasUnsyncedIncarnations: !bytes.Equal(n.incarnations.durable, n.incarnations.GetStoredEncoding()),
	}
}

func (n *Node) executeDecision(decision rejoin.Decision) {
	n.raiseTerm(decision.MinTerm)
	if decision.IsFloorSet {
		n.activateIncarnation(n.id)
		n.election.HandleRejoin(n.now)
		n.checkCaughtUp()
	}
}

func (n *Node) checkCaughtUp() {
	if n.applied.Index > 0 && n.recovery.HasCaughtUp(n.appends.durableLast) {
		n.markTrusted()
	}
}

func (n *Node) markTrusted() {
	n.isTrustUnsynced = n.isTrustUnsynced || !n.recovery.IsTrusted()
	n.recovery.MarkTrusted()
	n.incarnations.isOutdated = false
	n.activateIncarnation(n.id)
	n.appends.pending.markComplete = true
	n.appendSignal.notify()
	n.publishStatus()
}

// publishTrust follows the write of appendWork.markComplete. After an earlier crash, the member would recover again.
func (n *Node) publishTrust() {
	if n.isTrustUnsynced {
		n.isTrustUnsynced = false
		n.logger.Info("log is complete: this member votes", "lastIndex", n.appends.durableLast.Index)
		n.publishStatus()
	}
}

// SetCanJump sets whether the state machine acts on Batch.FollowsLoss and on the notice of EncodeJumpNotice.
func (n *Node) SetCanJump(canJump bool) { n.canJump.Store(canJump) }

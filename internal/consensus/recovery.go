package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

func (n *Node) tickRecovery() {
	probe := n.recovery.TakeDueProbe(n.now, n.election.GetLeaderlessDuration(n.now))
	if probe != nil {
		n.broadcastControl(control{Probe: probe})
		n.executeDecision(n.recovery.AdvanceFence(n.now, n.buildReport()))
	}
}

func (n *Node) handleProbe(from uint64, probe rejoin.Probe) {
	n.drainReady()
	if n.leaderID == raft.None {
		n.raiseTerm(probe.FenceTerm)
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
		if barrierIndex != 0 && n.commitIndex >= barrierIndex {
			answer.Barrier = &logentry.Position{Term: n.term, Index: barrierIndex}
		}
	}
	n.sendControl(from, control{Report: &answer})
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
		Rules:     rules,

		PriorVoterCount: n.config.Log.GetPriorVoterCount(),
	}
}

func (n *Node) executeDecision(decision rejoin.Decision) {
	n.raiseTerm(decision.MinTerm)
	if decision.IsFloorSet {
		n.election.HandleRejoin(n.now)
		n.checkCaughtUp()
	}
}

func (n *Node) checkCaughtUp() {
	if n.applied.Index > 0 && n.recovery.HasCaughtUp(n.appends.durableLast) {
		n.logger.Info("log is complete: this member votes", "lastIndex", n.appends.durableLast.Index)
		n.markTrusted()
	}
}

func (n *Node) markTrusted() {
	n.recovery.MarkTrusted()
	n.appends.pending.markComplete = true
	n.appendSignal.notify()
	n.publishStatus()
}

// Attest ends a wait for unreachable members on an operator's word: that this member's disk was not restored from a
// copy, or that the unreachable members are lost. It reports whether the statement applied to a wait. If it is
// wrong, acknowledged writes can be lost.
func (n *Node) Attest(isDiskIntact, areMembersLost bool) (isAccepted bool) {
	n.update(func() {
		switch {
		case n.describeWait() == Wait{}:
			return
		case isDiskIntact && n.recovery.IsProbing() && n.applied.Index > 0:
			n.markTrusted()
		case !areMembersLost:
			return
		}
		isAccepted = true
		n.logger.Warn("accepted an operator's attestation", "isDiskIntact", isDiskIntact, "areMembersLost", areMembersLost)
		n.recovery.SetAttested(areMembersLost)
		n.quorums.SetIgnoresAbsence(areMembersLost)
	})
	return isAccepted
}

// describeWait explains why this member cannot take part in an election, or returns the zero value.
func (n *Node) describeWait() Wait {
	if n.leaderID != raft.None {
		return Wait{}
	}
	current, absentIDs := n.applied.Membership, n.quorums.ListEnforcedAbsentIDs()
	// A voter whose addition is logged and not known to be committed is needed too.
	voterIDs := current.ListVoterIDs()
	for _, rule := range n.quorums.ListQuorumRules() {
		voterIDs = append(voterIDs, rule.VoterIDs...)
	}
	slices.Sort(voterIDs)
	silenceTimeout := 4 * n.config.ElectionTimeout
	silentIDs := slices.DeleteFunc(slices.Compact(voterIDs), func(id uint64) bool {
		return id == n.id || n.peers[id] != nil && n.now-n.peers[id].lastMessageTime < silenceTimeout
	})
	isNeededVoterSilent := n.election.GetLeaderlessDuration(n.now) >= silenceTimeout &&
		slices.ContainsFunc(silentIDs, func(id uint64) bool { return !slices.Contains(absentIDs, id) })
	silent := " (unreachable: " + cmp.Or(current.FormatMembers(silentIDs), "none")
	if stalledIDs := n.recovery.ListStalledIDs(); len(stalledIDs) > 0 {
		silent += "; running, but the disk needs space or repair: " + current.FormatMembers(stalledIDs)
	}
	silent += ")"
	hearsAllVoters := len(silentIDs) == 0
	switch {
	case n.recovery.IsProbing() && n.applied.Index == 0:
		return Wait{Reason: "this member has no data, and too few members with intact logs have answered" + silent, HearsAllVoters: hearsAllVoters}
	case n.recovery.IsProbing():
		return Wait{
			Reason: "this member's disk is unverified, and too few verified members have answered" + silent, IsForDisk: true, HearsAllVoters: hearsAllVoters,
			PriorVoterCount: n.config.Log.GetPriorVoterCount(),
		}
	case n.recovery.IsFloorUnreachable(n.now):
		return Wait{Reason: "this member lacks entries that it may have acknowledged, and too few members with intact logs have answered" + silent, HearsAllVoters: hearsAllVoters}
	case len(absentIDs) > 0 && isNeededVoterSilent:
		return Wait{Reason: "the cluster last ran without " + current.FormatMembers(absentIDs) +
			" and needs a majority of the other voters" + silent}
	default:
		return Wait{}
	}
}

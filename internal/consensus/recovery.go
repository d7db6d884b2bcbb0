package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A member whose disk is not provably the one it last wrote may have forgotten votes and acknowledgements. It stays
// out of Raft and probes its peers until it has a term in which none of its old messages count, and a floor: a log
// position that covers every entry it may have helped to commit. It then votes only for logs at or after the floor,
// and is trusted again when its own log reaches it. There are two ways to the floor:
//
//   - Barrier. A leader appends an entry after the probe arrived and commits it without this member. No campaign
//     from before the restart can win any more, and the entry is the floor.
//   - Fence. Without a leader, the peers report their terms. Once every quorum contains a reporter that lost
//     nothing, no campaign can have reached the highest reported term plus two (see checkVoteRequest). The
//     reporters durably move to that term, which voids all older messages, and the best log among them is the floor.
//
// journal/rejoin-protocol.md gives the full argument.
type recoveryPhase int

const (
	phaseTrusted recoveryPhase = iota
	phaseProbing
	phaseCatchingUp
)

const (
	probeInterval = 2 * TickInterval
	// refenceTimeoutCount is the number of leaderless election timeouts after which a floor is determined again. The
	// only log that reached the old floor may have been lost since.
	refenceTimeoutCount = 10
)

type recoveryState struct {
	phase recoveryPhase
	floor logPosition
	// nonce identifies the current round of probes, and is zero if there is none.
	nonce          uint64
	roundStartTime time.Duration
	probeTime      time.Duration
	fenceTerm      uint64
	// reports holds the last one of each member. Only those with the current nonce count toward a covering set.
	reports map[uint64]report
	// processIDs are those of the untrusted reporters, each of which was running before nonce was chosen.
	processIDs map[uint64]uint64
	// isAttested accepts whatever reports there are in place of a covering set.
	isAttested bool
}

type probe struct {
	Nonce     uint64 `json:"nonce"`
	FenceTerm uint64 `json:"fenceTerm,omitempty"`
}

type report struct {
	Nonce uint64 `json:"nonce"`
	// ProcessID changes at every start of the reporter.
	ProcessID uint64 `json:"processID,omitempty"`
	// Term and Last describe the reporter's durable log.
	Term      uint64      `json:"term"`
	Last      logPosition `json:"last"`
	IsTrusted bool        `json:"isTrusted,omitempty"`
	HasLeader bool        `json:"hasLeader,omitempty"`
	// IsLearner reports that the reporter is not a voter as of its commit index. No entry was then committed by
	// counting its acknowledgement (see appendRecords), so its log, with which it could not campaign, is no floor.
	IsLearner bool `json:"isLearner,omitempty"`
	// Rules is the result of listQuorumRules.
	Rules []quorumRule `json:"rules,omitempty"`
	// Barrier is set by a leader once the entry that it appended for Nonce is committed.
	Barrier *logPosition `json:"barrier,omitempty"`

	receiveTime time.Duration
}

func (n *Node) startRecovery(isTrusted bool) {
	if !isTrusted {
		n.logger.Info("log is new or unverified: this member votes after it has heard from its peers")
		n.recovery.phase = phaseProbing
		n.startProbeRound()
	}
	n.publishStatus()
}

func (n *Node) startProbeRound() {
	state := &n.recovery
	state.roundStartTime, state.fenceTerm = n.now, 0
	state.reports, state.processIDs = map[uint64]report{}, map[uint64]uint64{}
	n.renewNonce()
}

func (n *Node) renewNonce() {
	n.recovery.nonce, n.recovery.probeTime = n.config.Random.Uint64()|1, n.now
}

func (n *Node) tickRecovery() {
	state := &n.recovery
	if state.phase == phaseCatchingUp && state.nonce == 0 && n.leaderID == raft.None &&
		n.now-max(n.election.leaderlessSince, state.roundStartTime) >= refenceTimeoutCount*n.config.ElectionTimeout {
		n.startProbeRound()
	}
	if state.nonce == 0 || n.now < state.probeTime {
		return
	}
	// The interval grows to the heartbeat interval while the peers stay silent.
	state.probeTime = n.now + min(probeInterval+(n.now-state.roundStartTime)/10, n.config.HeartbeatInterval)
	for _, id := range n.listPeerIDs() {
		n.sendControl(id, control{Probe: &probe{Nonce: state.nonce, FenceTerm: state.fenceTerm}})
	}
	n.advanceFence()
}

func (n *Node) handleProbe(from uint64, request probe) {
	n.drainReady()
	if n.leaderID == raft.None {
		n.raiseTerm(request.FenceTerm)
	}
	answer := n.buildReport(request.Nonce)
	if n.leadership != nil {
		state := n.leadership.getFollower(from)
		if state.barrierNonce != request.Nonce && n.appendRecords(nil) {
			state.barrierNonce, state.barrierIndex = request.Nonce, n.lastIndex+1
		}
		if state.barrierNonce == request.Nonce && n.commitIndex >= state.barrierIndex {
			answer.Barrier = &logPosition{Term: n.term, Index: state.barrierIndex}
		}
	}
	n.sendControl(from, control{Report: &answer})
}

func (n *Node) buildReport(nonce uint64) report {
	rules := n.listQuorumRules()
	isVoter := slices.ContainsFunc(rules, func(rule quorumRule) bool {
		return rule.Index <= n.commitIndex && slices.Contains(rule.VoterIDs, n.id)
	})
	return report{
		Nonce:       nonce,
		ProcessID:   n.proposerID,
		Term:        n.appends.durableTerm,
		Last:        n.appends.durableLast,
		IsTrusted:   n.recovery.phase == phaseTrusted,
		HasLeader:   n.leaderID != raft.None,
		IsLearner:   !isVoter,
		Rules:       rules,
		receiveTime: n.now,
	}
}

func (n *Node) handleReport(from uint64, answer report) {
	if n.recovery.nonce == 0 || answer.Nonce != n.recovery.nonce {
		return
	}
	if answer.Barrier != nil {
		n.raiseTerm(answer.Barrier.Term)
		n.setFloor(*answer.Barrier)
		return
	}
	answer.receiveTime = n.now
	n.recovery.reports[from] = answer
	if !answer.IsTrusted && answer.ProcessID != n.recovery.processIDs[from] {
		// Only a minority lacks data at one time, but this member may have lost it after an earlier reporter caught up.
		n.recovery.processIDs[from] = answer.ProcessID
		n.renewNonce()
	}
	n.advanceFence()
}

// advanceFence chooses the fence term, or the floor, if the reports allow it.
func (n *Node) advanceFence() {
	state := &n.recovery
	state.reports[n.id] = n.buildReport(state.nonce)
	// A member that has gone silent cannot complete the round, and its log would be a floor that nobody reaches.
	maps.DeleteFunc(state.reports, func(_ uint64, answer report) bool {
		return n.now-answer.receiveTime > 2*n.config.ElectionTimeout
	})
	fenced := maps.Clone(state.reports)
	maps.DeleteFunc(fenced, func(_ uint64, answer report) bool { return answer.Term < state.fenceTerm })
	rules := listPossibleRules(fenced)
	isVoter := func(id uint64) bool {
		return slices.ContainsFunc(rules, func(rule quorumRule) bool { return slices.Contains(rule.VoterIDs, id) })
	}
	current := maps.Clone(fenced)
	maps.DeleteFunc(current, func(_ uint64, answer report) bool { return answer.Nonce != state.nonce })
	isCovered := !slices.ContainsFunc(rules, func(rule quorumRule) bool { return !rule.isCoveredBy(current) })
	if _, isFenced := fenced[n.id]; !isFenced || !isVoter(n.id) || !isCovered && !state.isAttested {
		return
	}
	var maxTerm uint64
	var floor logPosition
	for id, answer := range fenced {
		if answer.HasLeader && state.fenceTerm == 0 {
			// The leader will either commit a barrier or lose its quorum. A fence would depose it.
			return
		}
		maxTerm = max(maxTerm, answer.Term)
		if isVoter(id) && !answer.IsLearner && floor.isBefore(answer.Last) {
			floor = answer.Last
		}
	}
	switch {
	case state.fenceTerm == 0:
		state.fenceTerm, state.probeTime = maxTerm+2, n.now
		n.raiseTerm(state.fenceTerm)
	case isCovered || len(fenced) == len(state.reports):
		n.setFloor(floor)
	}
}

// listPossibleRules returns the newest applied rule among reports, and every later rule in any reporter's log.
func listPossibleRules(reports map[uint64]report) []quorumRule {
	var rules []quorumRule
	var newestAppliedIndex uint64
	for _, answer := range reports {
		if len(answer.Rules) > 0 {
			newestAppliedIndex = max(newestAppliedIndex, answer.Rules[0].Index)
			rules = append(rules, answer.Rules...)
		}
	}
	return slices.DeleteFunc(rules, func(rule quorumRule) bool { return rule.Index < newestAppliedIndex })
}

func (n *Node) setFloor(floor logPosition) {
	state := &n.recovery
	state.phase, state.floor, state.nonce, state.reports = phaseCatchingUp, floor, 0, nil
	state.roundStartTime, n.election.leaderlessSince = n.now, n.now
	// Members that recover together must not campaign together.
	n.postponeCampaign()
	n.checkCaughtUp()
}

func (n *Node) checkCaughtUp() {
	if n.recovery.phase == phaseCatchingUp && n.applied.Index > 0 && !n.appends.durableLast.isBefore(n.recovery.floor) {
		n.logger.Info("log is complete: this member votes", "lastIndex", n.appends.durableLast.Index)
		n.markTrusted()
	}
}

func (n *Node) markTrusted() {
	n.recovery = recoveryState{phase: phaseTrusted}
	n.appends.pending.markComplete = true
	n.appendSignal.notify()
	n.publishStatus()
}

// checkHeartbeat reports whether Raft may see a heartbeat. Its commit index rests on this member's earlier
// acknowledgements, which a rolled-back log no longer backs.
func (n *Node) checkHeartbeat(heartbeat *raftpb.Message) bool {
	if n.recovery.phase != phaseTrusted {
		heartbeat.Commit = nil
		return true
	}
	n.drainReady()
	if heartbeat.GetTerm() >= n.term && heartbeat.GetCommit() > n.lastIndex {
		n.fail(fmt.Errorf("heartbeat has commit index %d, last log index is %d: %w",
			heartbeat.GetCommit(), n.lastIndex, ErrLogRolledBack))
		return false
	}
	return true
}

// Attest ends a wait for unreachable members on an operator's word: that this member's disk was not restored from a
// copy, or that the unreachable members are lost. It reports whether the statement applied to a wait. If it is
// wrong, acknowledged writes can be lost.
func (n *Node) Attest(isDiskIntact, areMembersLost bool) (isAccepted bool) {
	n.update(func() {
		switch {
		case n.describeWait() == Wait{}:
			return
		case isDiskIntact && n.recovery.phase == phaseProbing && n.applied.Index > 0:
			n.markTrusted()
		case !areMembersLost:
			return
		}
		isAccepted = true
		n.logger.Warn("accepted an operator's attestation", "isDiskIntact", isDiskIntact, "areMembersLost", areMembersLost)
		n.recovery.isAttested = areMembersLost && n.recovery.phase != phaseTrusted
		n.ignoresAbsence = areMembersLost
	})
	return isAccepted
}

// describeWait explains why this member cannot take part in an election, or returns the zero value.
func (n *Node) describeWait() Wait {
	if n.leaderID != raft.None {
		return Wait{}
	}
	membership := n.applied.Membership
	// A voter whose addition is logged and not known to be committed is needed too.
	voterIDs := membership.ListVoterIDs()
	for _, rule := range n.listQuorumRules() {
		voterIDs = append(voterIDs, rule.VoterIDs...)
	}
	slices.Sort(voterIDs)
	silenceTimeout := 4 * n.config.ElectionTimeout
	silentIDs := slices.DeleteFunc(slices.Compact(voterIDs), func(id uint64) bool {
		return id == n.id || n.peers[id] != nil && n.now-n.peers[id].lastMessageTime < silenceTimeout
	})
	isNeededVoterSilent := n.now-n.election.leaderlessSince >= silenceTimeout &&
		slices.ContainsFunc(silentIDs, func(id uint64) bool { return !slices.Contains(membership.AbsentIDs, id) })
	silent := " (unreachable: " + cmp.Or(n.formatMembers(silentIDs), "none") + ")"
	switch {
	case n.recovery.phase == phaseProbing && n.applied.Index == 0:
		return Wait{Reason: "this member has no data, and too few members with intact logs have answered" + silent}
	case n.recovery.phase == phaseProbing:
		return Wait{Reason: "this member's disk is unverified, and too few verified members have answered" + silent, IsForDisk: true}
	case len(membership.AbsentIDs) > 0 && !n.ignoresAbsence && isNeededVoterSilent:
		return Wait{Reason: "the cluster last ran without " + n.formatMembers(membership.AbsentIDs) +
			" and needs a majority of the other voters" + silent}
	default:
		return Wait{}
	}
}

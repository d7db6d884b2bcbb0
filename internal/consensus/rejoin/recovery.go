package rejoin

import (
	"maps"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

type phase int

const (
	phaseTrusted phase = iota
	phaseProbing
	phaseCatchingUp
)

const (
	minProbeInterval = 20 * time.Millisecond
	// refenceTimeoutCount is the number of leaderless election timeouts after which a floor is determined again. The
	// only log that reached the old floor may have been lost since.
	refenceTimeoutCount = 10
)

// Recovery is the state of one process in the protocol. It is not safe for concurrent use.
type Recovery struct {
	config election.Config
	phase  phase
	floor  logentry.Position
	// nonce identifies the current round of probes, and is zero if there is none.
	nonce          uint64
	roundStartTime time.Duration
	probeTime      time.Duration
	fenceTerm      uint64
	// reports holds the last one of each member. Only those with the current nonce count toward a covering set.
	reports map[uint64]Report
	// processIDs are those of the untrusted reporters, each of which was running before nonce was chosen.
	processIDs map[uint64]uint64
	// loss is the argument of AcceptLoss, or nil. startsEpoch reports that fenceTerm was chosen because of it.
	loss        *Loss
	startsEpoch bool
}

// Decision is what the caller must do before Raft gets another message.
type Decision struct {
	// MinTerm is a term that Raft must have reached.
	MinTerm uint64
	// IsFloorSet reports that a round of probes has ended, so that HasCaughtUp may have changed.
	IsFloorSet bool
}

// New returns the state of a process that starts at now. isTrusted reports that its disk is the one it last wrote.
func New(config election.Config, now time.Duration, isTrusted bool) *Recovery {
	r := &Recovery{config: config}
	if !isTrusted {
		r.phase = phaseProbing
		r.startRound(now)
	}
	return r
}

// ResumeAtFloor skips the probes of a process that has its old term and vote, and whose verified log ended at floor.
func (r *Recovery) ResumeAtFloor(now time.Duration, floor logentry.Position) { r.setFloor(now, floor) }

// IsTrusted reports whether the log holds everything that this member has promised. Only then may it campaign.
func (r *Recovery) IsTrusted() bool { return r.phase == phaseTrusted }

// IsProbing reports whether this member has no floor yet, and must therefore drop every Raft message.
func (r *Recovery) IsProbing() bool { return r.phase == phaseProbing }

// IsFloorUnreachable reports that this member has long been leaderless with its floor, and cannot determine another.
func (r *Recovery) IsFloorUnreachable(now time.Duration) bool {
	return r.phase == phaseCatchingUp && r.nonce != 0 && now-r.roundStartTime >= 2*r.config.ElectionTimeout
}

// CanVoteFor reports whether a log that ends at candidateLast reaches the floor.
func (r *Recovery) CanVoteFor(candidateLast logentry.Position) bool {
	return !candidateLast.IsBefore(r.floor)
}

// HasCaughtUp reports whether an untrusted member, whose durable log ends at durableLast, has reached its floor.
func (r *Recovery) HasCaughtUp(durableLast logentry.Position) bool {
	return r.phase == phaseCatchingUp && !durableLast.IsBefore(r.floor)
}

// ListStalledIDs returns the reporters of the current round whose logs are stalled, in ascending order.
func (r *Recovery) ListStalledIDs() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.reports)), func(id uint64) bool { return !r.reports[id].IsStalled })
}

// MarkTrusted ends the protocol.
func (r *Recovery) MarkTrusted() { *r = Recovery{config: r.config} }

// IsCollectingReports reports whether a round of probes is in progress.
func (r *Recovery) IsCollectingReports() bool { return r.nonce != 0 }

// RestartRound must follow each change of the Incarnations. The reports so far can be from a superseded incarnation, or
// answer one.
func (r *Recovery) RestartRound(now time.Duration) {
	if r.IsCollectingReports() {
		r.startRound(now)
	}
}

func (r *Recovery) startRound(now time.Duration) {
	r.roundStartTime, r.fenceTerm, r.startsEpoch = now, 0, false
	r.reports, r.processIDs = map[uint64]Report{}, map[uint64]uint64{}
	r.renewNonce(now)
}

func (r *Recovery) renewNonce(now time.Duration) {
	r.nonce, r.probeTime = r.config.Random.Uint64()|1, now
}

// TakeDueProbe returns the probe to send to all peers at now, or nil. leaderlessDuration is the time for which this
// member has known no leader. After sending a probe, the caller calls AdvanceFence.
func (r *Recovery) TakeDueProbe(now, leaderlessDuration time.Duration) *Probe {
	if r.phase == phaseCatchingUp && r.nonce == 0 &&
		min(leaderlessDuration, now-r.roundStartTime) >= refenceTimeoutCount*r.config.ElectionTimeout {
		r.startRound(now)
	}
	if r.nonce == 0 || now < r.probeTime {
		return nil
	}
	// The interval grows to the heartbeat interval while the peers stay silent.
	r.probeTime = now + min(minProbeInterval+(now-r.roundStartTime)/10, r.config.HeartbeatInterval)
	return &Probe{Nonce: r.nonce, FenceTerm: r.fenceTerm}
}

// HandleReport takes a peer's answer to a probe. ownReport describes this member.
func (r *Recovery) HandleReport(now time.Duration, from uint64, answer, ownReport Report) Decision {
	if r.nonce == 0 || answer.Nonce != r.nonce {
		return Decision{}
	}
	if answer.Barrier != nil {
		r.setFloor(now, *answer.Barrier)
		return Decision{MinTerm: answer.Barrier.Term, IsFloorSet: true}
	}
	answer.receiveTime = now
	r.reports[from] = answer
	if !answer.IsTrusted && answer.ProcessID != r.processIDs[from] {
		// Only a minority lacks data at one time, but this reporter may have lost it after an earlier one caught up.
		r.processIDs[from] = answer.ProcessID
		r.renewNonce(now)
	}
	return r.AdvanceFence(now, ownReport)
}

// AdvanceFence chooses the fence term, or the floor, if the peers' reports and ownReport allow it.
func (r *Recovery) AdvanceFence(now time.Duration, ownReport Report) Decision {
	ownReport.Nonce, ownReport.receiveTime = r.nonce, now
	r.reports[r.config.MemberID] = ownReport
	// A member that has gone silent cannot complete the round, and its log would be a floor that nobody reaches.
	maps.DeleteFunc(r.reports, func(_ uint64, answer Report) bool {
		return now-answer.receiveTime > 2*r.config.ElectionTimeout
	})
	fenced := maps.Clone(r.reports)
	maps.DeleteFunc(fenced, func(_ uint64, answer Report) bool { return answer.Term < r.fenceTerm })
	rules := listPossibleRules(fenced)
	current := maps.Clone(fenced)
	maps.DeleteFunc(current, func(_ uint64, answer Report) bool {
		return answer.Nonce != r.nonce || answer.HasUnsyncedIncarnations
	})
	isCovered := !slices.ContainsFunc(rules, func(rule membership.QuorumRule) bool { return !isCoveredBy(rule, current) })
	_, isFenced := fenced[r.config.MemberID]
	isVoter := slices.Contains(membership.ListVoterIDs(rules), r.config.MemberID)
	if !isFenced || !isVoter || !isCovered && !r.loss.isSatisfiedBy(current) {
		return Decision{}
	}
	if r.fenceTerm != 0 && (isCovered || r.startsEpoch) {
		r.setFloor(now, findFloor(fenced))
		return Decision{IsFloorSet: true}
	}
	var maxTerm uint64
	for _, answer := range fenced {
		if answer.HasLeader {
			// The leader will either commit a barrier or lose its quorum. A fence would depose it.
			return Decision{}
		}
		maxTerm = max(maxTerm, answer.Term)
	}
	r.fenceTerm, r.probeTime, r.startsEpoch = maxTerm+2, now, !isCovered
	if r.startsEpoch {
		r.fenceTerm = r.loss.chooseFenceTerm(maxTerm)
	}
	return Decision{MinTerm: r.fenceTerm}
}

func (r *Recovery) setFloor(now time.Duration, floor logentry.Position) {
	r.phase, r.floor, r.nonce, r.reports, r.roundStartTime = phaseCatchingUp, floor, 0, nil, now
}

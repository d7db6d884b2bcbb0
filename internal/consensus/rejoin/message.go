package rejoin

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// UnknownVoterCount is the Report.PriorVoterCount of a member that has evidence that it has lost data.
const UnknownVoterCount = 15

// Probe asks a peer for a Report, after moving to FenceTerm if it knows no leader.
type Probe struct {
	Nonce     uint64 `json:"nonce"`
	FenceTerm uint64 `json:"fenceTerm,omitempty"`
	// IsFromVoter reports that the sender has applied a membership in which it votes.
	IsFromVoter bool `json:"isFromVoter,omitempty"`
}

// Report answers the Probe with the same Nonce.
type Report struct {
	Nonce uint64 `json:"nonce"`
	// ProcessID changes at every start of the reporter.
	ProcessID uint64 `json:"processID,omitempty"`
	// Term and Last describe the reporter's durable log.
	Term      uint64            `json:"term"`
	Last      logentry.Position `json:"last"`
	IsTrusted bool              `json:"isTrusted,omitempty"`
	HasLeader bool              `json:"hasLeader,omitempty"`
	// IsLearner reports that the reporter is not a voter as of its commit index. No entry was then committed by
	// counting its acknowledgement, so its log, with which it could not campaign, is no floor.
	IsLearner bool `json:"isLearner,omitempty"`
	// IsStalled reports that the sender cannot write its log, and so can neither store a fence term nor commit a barrier.
	IsStalled bool `json:"isStalled,omitempty"`
	// HasUnsyncedIncarnations reports that a crash could make the reporter forget the prober's incarnation.
	HasUnsyncedIncarnations bool `json:"hasUnsyncedIncarnations,omitempty"`
	// Rules is the result of membership.Tracker.ListQuorumRules.
	Rules []membership.QuorumRule `json:"rules,omitempty"`
	// PriorVoterCount is the most voters that an untrusted reporter can have had when it lost data.
	PriorVoterCount int `json:"priorVoterCount,omitempty"`
	// CanJump reports that the reporter's state machine skips the revisions of lost entries when the epoch rises, and
	// keeps the published ones. The field canJump of cluster version 5 promised only the former.
	CanJump bool `json:"canJumpAtVersion6,omitempty"`
	// AppliedEpoch is the epoch of the reporter's last applied entry.
	AppliedEpoch uint64 `json:"appliedEpoch,omitempty"`
	// EndUptime is the leader's uptime in the entry at Last. It is set only by a reporter that assumes no disk snapshots,
	// and whose log is the original.
	EndUptime *time.Duration `json:"endUptime,omitempty"`
	// DetachedLast is the last entry of a log whose storage is missing. Last is then zero.
	DetachedLast logentry.Position `json:"detachedLast,omitzero"`
	// AwaitsAttestation reports that a statement about the reporter's disk would make it trusted.
	AwaitsAttestation bool `json:"awaitsAttestation,omitempty"`
	// Barrier is set by a leader once the entry that it appended for Nonce is committed.
	Barrier *logentry.Position `json:"barrier,omitempty"`

	receiveTime time.Duration
}

// Barriers is a leader's side of the protocol. It holds, by member, the entry that was appended for its last Probe.
type Barriers map[uint64]barrier

type barrier struct{ nonce, index uint64 }

// HandleProbe returns the index of the barrier for a probe, or zero if there is none yet. It calls appendEntry, which
// returns the index of a new entry or zero, until that has succeeded once for the probe's nonce.
func (b Barriers) HandleProbe(from uint64, probe Probe, appendEntry func() uint64) uint64 {
	if b[from].nonce != probe.Nonce {
		index := appendEntry()
		if index == 0 {
			return 0
		}
		b[from] = barrier{probe.Nonce, index}
	}
	return b[from].index
}

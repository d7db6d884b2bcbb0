package consensus

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

const stateFormatVersion = 1

// maxElapsedStep caps the time counted between two entries. A longer gap means that the leader was paused, and
// clients could not renew their leases during it.
const maxElapsedStep = 2 * idleEntryInterval

// State is the consensus layer's part of a checkpoint.
type State struct {
	FormatVersion int `json:"formatVersion"`
	// Index and Term identify the last applied entry.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// MinTerm is a term by which the entry at Index was known to be committed. A member that starts from this
	// state must not acknowledge Index to a leader of a lower term, whose log may differ there.
	MinTerm    uint64                `json:"minTerm"`
	Membership membership.Membership `json:"membership"`
	Elapsed    time.Duration         `json:"elapsed"`
	// MaxUnixNanos is the highest wall time of any entry. An earlier release neither writes nor keeps it.
	MaxUnixNanos int64 `json:"maxUnixNanos,omitempty"`
	// LeaderUptime is the stamp of the last applied entry, or zero at the start of a term.
	LeaderUptime time.Duration `json:"leaderUptime"`
	// IsJumpPending is set from the first entry of an epoch, which has no time, until the next entry that has one.
	IsJumpPending bool `json:"isJumpPending,omitempty"`
	// Published describes the last state that was not provisional. It can differ between members, and is encoded only in
	// a provisional state.
	Published publication `json:"published,omitzero"`
}

// EncodeFoundingState returns the state from which the founding members of a cluster start. It occupies log index
// 1, so that every later member receives it in a snapshot.
func EncodeFoundingState(members []membership.Member) []byte {
	return State{Index: 1, Term: 1, MinTerm: 1, Membership: membership.New(members)}.encode()
}

// IsSoleVoter reports whether the encoded state lists id as the only voter, to which no leader can send data, and
// listForgottenMembers, which is that field of Config, shows no later members.
func IsSoleVoter(encoded []byte, id uint64, listForgottenMembers func(membership.Membership) []string) bool {
	state, err := decodeState(encoded)
	return err == nil && state.hasSoleVoter(id) &&
		(listForgottenMembers == nil || len(listForgottenMembers(state.Membership)) == 0)
}

// IsForeignState reports whether the encoded state has never had any of members, so that it is another cluster's.
func IsForeignState(encoded []byte, members []membership.Member) bool {
	state, err := decodeState(encoded)
	return err == nil && !slices.ContainsFunc(members, func(member membership.Member) bool {
		_, isMember := state.Membership.FindMember(member.ID)
		return isMember || state.Membership.IsRemoved(member.ID)
	})
}

func (s State) hasSoleVoter(id uint64) bool {
	return slices.Equal(s.Membership.ListVoterIDs(), []uint64{id})
}

// isProvisional reports whether the revision has yet to jump for an epoch that is known to have begun.
func (s State) isProvisional() bool {
	return s.IsJumpPending || rejoin.GetEpoch(s.MinTerm) > s.getEpoch()
}

// getEpoch returns the epoch of the last applied entry.
func (s State) getEpoch() uint64 { return rejoin.GetEpoch(s.Term) }

func (s State) encode() []byte {
	if !s.isProvisional() {
		s.Published = publication{}
	}
	s.FormatVersion = stateFormatVersion
	return mustMarshalJSON(s)
}

func decodeState(encoded []byte) (State, error) {
	var state State
	if err := json.Unmarshal(encoded, &state); err != nil {
		return State{}, fmt.Errorf("decode consensus state: %w", err)
	}
	if state.FormatVersion != stateFormatVersion {
		return State{}, fmt.Errorf("decode consensus state: format version %d, expected %d",
			state.FormatVersion, stateFormatVersion)
	}
	return state, nil
}

func (s State) getLastPosition() logentry.Position {
	return logentry.Position{Term: s.Term, Index: s.Index}
}

// advance moves the state to the next entry. leaderUptime is zero for an entry without a stamp.
func (s *State) advance(position logentry.Position, leaderUptime time.Duration) {
	// A skipped or repeated entry would make this member's state differ from the other members'.
	if position.Index != s.Index+1 {
		panic(fmt.Sprintf("advance applied index: entry index %d, expected %d", position.Index, s.Index+1))
	}
	if position.Term != s.Term {
		s.LeaderUptime = 0
		s.IsJumpPending = s.IsJumpPending || rejoin.GetEpoch(position.Term) > s.getEpoch()
	}
	s.Index, s.Term = position.Index, position.Term
	if leaderUptime > s.LeaderUptime {
		s.Elapsed += min(leaderUptime-s.LeaderUptime, maxElapsedStep)
		s.LeaderUptime = leaderUptime
	}
}

func mustMarshalJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", value, err))
	}
	return encoded
}

// Package membership holds the replicated list of members, the rules for changing it, and the quorums that follow from
// it. It has no clock and sends no messages.
package membership

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// MaxVoterCount bounds the enumeration of quorums during recovery.
const MaxVoterCount = 9

// Member is one member of the cluster.
type Member struct {
	ID       uint64   `json:"id"`
	PeerURLs []string `json:"peerURLs"`
	// Name and ClientURLs are empty until an added member has started.
	Name       string   `json:"name,omitempty"`
	ClientURLs []string `json:"clientURLs,omitempty"`
	IsLearner  bool     `json:"isLearner,omitempty"`
}

// Membership is the replicated list of members. It is immutable: a change yields a copy.
type Membership struct {
	// Index is the log index of the last change to the voters, learners or AbsentIDs.
	Index uint64 `json:"index"`
	// Members is sorted by ID.
	Members    []Member `json:"members"`
	RemovedIDs []uint64 `json:"removedIDs,omitempty"`
	// AbsentIDs lists the other voters while the cluster runs on a bare majority (see QuorumRule).
	AbsentIDs []uint64 `json:"absentIDs,omitempty"`
	// PreviousVoterIDs lists the voters before the change at Index, if that changed them (see QuorumRule).
	PreviousVoterIDs []uint64 `json:"previousVoterIDs,omitempty"`
}

// Operation is a kind of membership change.
type Operation string

// The operations of a Change, with the fields of Change.Member that each uses besides ID.
const (
	OperationAdd     Operation = "add"     // PeerURLs, IsLearner
	OperationPromote Operation = "promote" // none
	OperationRemove  Operation = "remove"  // none
	OperationUpdate  Operation = "update"  // PeerURLs
	OperationPublish Operation = "publish" // Name, ClientURLs

	operationSetAbsent Operation = "setAbsent"
)

// Change is a change of the Membership.
type Change struct {
	Operation Operation `json:"operation"`
	Member    Member    `json:"member"`
	AbsentIDs []uint64  `json:"absentIDs,omitempty"`
	// Refusal is set by the leader. A refused change is logged only to answer its proposer.
	Refusal Refusal `json:"refusal,omitempty"`
}

// Refusal is the reason for which a membership change was not made.
type Refusal string

// The reasons for refusing a Change.
const (
	ErrMemberNotFound   Refusal = "member not found"
	ErrMemberExists     Refusal = "member id exists or was removed"
	ErrPeerURLExists    Refusal = "peer URL belongs to another member"
	ErrNotLearner       Refusal = "member is not a learner"
	ErrLearnerBehind    Refusal = "learner has not caught up with the leader"
	ErrQuorumEndangered Refusal = "too few voters would be active"
	ErrTooManyVoters    Refusal = "cluster has the maximum number of voters"
)

func (r Refusal) Error() string { return string(r) }

// New returns the Membership that consists of members.
func New(members []Member) Membership {
	return Membership{Members: slices.SortedFunc(slices.Values(members), compareMemberIDs)}
}

func compareMemberIDs(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

// FindMember returns the member with the given id.
func (m Membership) FindMember(id uint64) (Member, bool) {
	if index := m.findIndex(id); index >= 0 {
		return m.Members[index], true
	}
	return Member{}, false
}

func (m Membership) findIndex(id uint64) int {
	return slices.IndexFunc(m.Members, func(member Member) bool { return member.ID == id })
}

// ListVoterIDs returns the ids of the voters in ascending order.
func (m Membership) ListVoterIDs() []uint64 { return m.GetConfState().GetVoters() }

// IsVoter reports whether id is a member and not a learner.
func (m Membership) IsVoter(id uint64) bool {
	member, found := m.FindMember(id)
	return found && !member.IsLearner
}

// IsRemoved reports whether id was a member and is none any more.
func (m Membership) IsRemoved(id uint64) bool { return slices.Contains(m.RemovedIDs, id) }

// FormatMembers returns the names of ids, or the id where a member has no name, separated by commas.
func (m Membership) FormatMembers(ids []uint64) string {
	names := make([]string, len(ids))
	for index, id := range ids {
		member, _ := m.FindMember(id)
		names[index] = cmp.Or(member.Name, types.ID(id).String())
	}
	return strings.Join(names, ", ")
}

// GetConfState returns the voters and learners in Raft's form.
func (m Membership) GetConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range m.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.ID)
		} else {
			state.Voters = append(state.Voters, member.ID)
		}
	}
	return state
}

func (m Membership) getQuorumRule() QuorumRule {
	return QuorumRule{Index: m.Index, VoterIDs: m.ListVoterIDs(), AbsentIDs: m.AbsentIDs, PreviousVoterIDs: m.PreviousVoterIDs}
}

// ApplyChange returns the membership after the change at logIndex, or m and the reason for refusing it.
func (m Membership) ApplyChange(change Change, logIndex uint64) (Membership, Refusal) {
	if refusal := cmp.Or(change.Refusal, m.validateChange(change)); refusal != "" {
		return m, refusal
	}
	index, voterIDs := m.findIndex(change.Member.ID), m.ListVoterIDs()
	m.Members = slices.Clone(m.Members)
	switch change.Operation {
	case OperationAdd:
		m.Members = append(m.Members, change.Member)
		slices.SortFunc(m.Members, compareMemberIDs)
	case OperationPromote:
		m.Members[index].IsLearner = false
	case OperationRemove:
		m.Members = slices.Delete(m.Members, index, index+1)
		m.RemovedIDs = append(slices.Clip(m.RemovedIDs), change.Member.ID)
	case OperationUpdate:
		m.Members[index].PeerURLs = change.Member.PeerURLs
	case OperationPublish:
		m.Members[index].Name, m.Members[index].ClientURLs = change.Member.Name, change.Member.ClientURLs
	}
	if change.GetConfChange() != nil {
		m.Index, m.AbsentIDs, m.PreviousVoterIDs = logIndex, change.AbsentIDs, nil
		if !slices.Equal(voterIDs, m.ListVoterIDs()) {
			m.PreviousVoterIDs = voterIDs
		}
	}
	return m, ""
}

func (m Membership) validateChange(change Change) Refusal {
	member, found := m.FindMember(change.Member.ID)
	switch {
	case change.Operation == operationSetAbsent:
		return ""
	case change.Operation == OperationAdd:
		if found || slices.Contains(m.RemovedIDs, change.Member.ID) {
			return ErrMemberExists
		}
	case !found:
		return ErrMemberNotFound
	case change.Operation == OperationPromote && !member.IsLearner:
		return ErrNotLearner
	}
	for _, other := range m.Members {
		for _, peerURL := range change.Member.PeerURLs {
			if other.ID != change.Member.ID && slices.Contains(other.PeerURLs, peerURL) {
				return ErrPeerURLExists
			}
		}
	}
	return ""
}

// GetConfChange returns the Raft configuration change that carries c, or nil if c leaves the quorums unchanged.
func (c Change) GetConfChange() *raftpb.ConfChange {
	var changeType raftpb.ConfChangeType
	switch {
	case c.Refusal != "":
		return nil
	case c.Operation == OperationAdd && c.Member.IsLearner:
		changeType = raftpb.ConfChangeAddLearnerNode
	case c.Operation == OperationAdd, c.Operation == OperationPromote:
		changeType = raftpb.ConfChangeAddNode
	case c.Operation == OperationRemove:
		changeType = raftpb.ConfChangeRemoveNode
	case c.Operation == operationSetAbsent:
		changeType = raftpb.ConfChangeUpdateNode
	default:
		return nil
	}
	return &raftpb.ConfChange{Type: &changeType, NodeId: &c.Member.ID}
}

// EncodeRecord returns the record that carries c.
func (c Change) EncodeRecord() logentry.Record {
	payload, _ := json.Marshal(c) // Every field is a string, a number, a boolean or a list of them.
	return logentry.Record{Kind: logentry.KindChange, Payload: payload}
}

// DecodeChange returns the change in a record of kind logentry.KindChange.
func DecodeChange(record *logentry.Record) (Change, error) {
	var change Change
	err := json.Unmarshal(record.Payload, &change)
	return change, err
}

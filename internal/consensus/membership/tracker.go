package membership

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// LoggedChange is a configuration change that is in the local log and not applied yet.
type LoggedChange struct {
	index  uint64
	change Change
}

// AppendLoggedChanges appends the configuration changes among entries to changes.
func AppendLoggedChanges(changes []LoggedChange, entries []*raftpb.Entry) ([]LoggedChange, error) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		_, records, err := logentry.DecodeEntry(entry)
		if err != nil {
			return nil, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		for index := range records {
			change, err := DecodeChange(&records[index])
			if err != nil {
				return nil, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
			}
			changes = append(changes, LoggedChange{index: entry.GetIndex(), change: change})
		}
	}
	return changes, nil
}

// Tracker is one member's knowledge of the quorums: the applied membership and the changes in the rest of its log.
type Tracker struct {
	selfID       uint64
	applied      Membership
	appliedIndex uint64
	logged       []LoggedChange
	// admittedAbsentIDs are the absent voters that count in the current campaign or leadership.
	admittedAbsentIDs []uint64
	// excludedIDs are not admitted while they are absent.
	excludedIDs    []uint64
	ignoresAbsence bool
}

// NewTracker returns the Tracker of member selfID, which has no state until SetApplied is called.
func NewTracker(selfID uint64) *Tracker { return &Tracker{selfID: selfID} }

// SetLoggedChanges replaces the logged changes, after the log was opened or reset.
func (t *Tracker) SetLoggedChanges(changes []LoggedChange) {
	t.logged, t.ignoresAbsence = changes, false
}

// TrackEntries records entries that were added to the log, possibly in place of an uncommitted suffix.
func (t *Tracker) TrackEntries(entries []*raftpb.Entry) (err error) {
	t.logged = slices.DeleteFunc(t.logged, func(logged LoggedChange) bool { return logged.index >= entries[0].GetIndex() })
	keptCount := len(t.logged)
	t.logged, err = AppendLoggedChanges(t.logged, entries)
	if err == nil && slices.ContainsFunc(t.logged[keptCount:], func(logged LoggedChange) bool { return len(logged.change.AbsentIDs) > 0 }) {
		t.ignoresAbsence = false
	}
	return err
}

// SetApplied records that applied is the membership at appliedIndex.
func (t *Tracker) SetApplied(applied Membership, appliedIndex uint64, isChanged bool) {
	if isChanged && len(applied.AbsentIDs) == 0 {
		t.ignoresAbsence = false
	}
	t.applied, t.appliedIndex = applied, appliedIndex
	t.logged = slices.DeleteFunc(t.logged, func(logged LoggedChange) bool { return logged.index <= appliedIndex })
}

// HasChangeAfter reports whether the log holds an unapplied configuration change after index.
func (t *Tracker) HasChangeAfter(index uint64) bool {
	return len(t.logged) > 0 && t.logged[len(t.logged)-1].index > index
}

// HasChangeAt reports whether the entry at index is an unapplied configuration change.
func (t *Tracker) HasChangeAt(index uint64) bool {
	return slices.ContainsFunc(t.logged, func(logged LoggedChange) bool { return logged.index == index })
}

// listVersions returns the applied membership, followed by the result of each logged change.
func (t *Tracker) listVersions() []Membership {
	versions := []Membership{t.applied}
	for index, logged := range t.logged {
		changed, _ := versions[index].ApplyChange(logged.change, logged.index)
		versions = append(versions, changed)
	}
	return versions
}

// GetLatestMembership returns the membership after the logged changes.
func (t *Tracker) GetLatestMembership() Membership { return t.listVersions()[len(t.logged)] }

// ListPendingMembers returns the members after the logged changes up to lastIndex, or nil if there are no such changes.
func (t *Tracker) ListPendingMembers(lastIndex uint64) (members []Member) {
	for index, version := range t.listVersions()[1:] {
		if t.logged[index].index <= lastIndex {
			members = version.Members
		}
	}
	return members
}

// ListQuorumRules returns the applied rule, followed by those that the unapplied part of the log would set. It is
// empty if this member has no state.
func (t *Tracker) ListQuorumRules() (rules []QuorumRule) {
	if t.appliedIndex == 0 {
		return nil
	}
	for _, version := range t.listVersions() {
		rules = append(rules, version.getQuorumRule())
	}
	return rules
}

// AdmitResponse reports whether a vote or an acknowledgement from a member may reach Raft, which itself counts plain
// majorities. Within one campaign or leadership it admits only as many absent voters as a quorum may contain.
func (t *Tracker) AdmitResponse(from uint64) bool {
	if len(t.applied.AbsentIDs) == 0 && len(t.logged) == 0 || t.ignoresAbsence {
		return true
	}
	isAbsent := false
	for _, rule := range t.ListQuorumRules() {
		if !slices.Contains(rule.AbsentIDs, from) {
			continue
		}
		isAbsent = true
		countedAbsent := 0
		for _, id := range rule.AbsentIDs {
			if id == from || id == t.selfID || slices.Contains(t.admittedAbsentIDs, id) {
				countedAbsent++
			}
		}
		if countedAbsent > rule.getMaxAbsentCount() || slices.Contains(t.excludedIDs, from) {
			return false
		}
	}
	if isAbsent && !slices.Contains(t.admittedAbsentIDs, from) {
		t.admittedAbsentIDs = append(t.admittedAbsentIDs, from)
	}
	return true
}

// ResetAdmissions starts a campaign, in which other absent voters can be admitted than in the last one.
func (t *Tracker) ResetAdmissions() { t.admittedAbsentIDs = nil }

// ListAdmittedAbsentIDs returns a copy of the absent voters that count in the current campaign or leadership. This
// member counts without an admission.
func (t *Tracker) ListAdmittedAbsentIDs() []uint64 {
	ids := slices.Clone(t.admittedAbsentIDs)
	if slices.Contains(t.applied.AbsentIDs, t.selfID) && !slices.Contains(ids, t.selfID) {
		ids = append(ids, t.selfID)
	}
	return ids
}

// SetExcludedIDs names absent voters that AdmitResponse refuses. One that was admitted before still counts toward the limit.
func (t *Tracker) SetExcludedIDs(ids []uint64) { t.excludedIDs = ids }

// SetIgnoresAbsence makes AdmitResponse admit every voter, until a membership without absent voters is applied,
// or the log gets another record or is reset.
func (t *Tracker) SetIgnoresAbsence(ignoresAbsence bool) { t.ignoresAbsence = ignoresAbsence }

// ListEnforcedAbsentIDs returns the absent voters of the newest applied or logged record that restricts the quorums.
func (t *Tracker) ListEnforcedAbsentIDs() (ids []uint64) {
	for _, version := range t.listVersions() {
		if len(version.AbsentIDs) > 0 && !t.ignoresAbsence {
			ids = version.AbsentIDs
		}
	}
	return ids
}

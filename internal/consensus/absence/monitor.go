package absence

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// Ping travels from the leader through the relay to the target, and returns on the same path.
type Ping struct {
	LeaderID uint64 `json:"leaderID"`
	RelayID  uint64 `json:"relayID"`
	TargetID uint64 `json:"targetID"`
}

// Monitor is the state of the leader of one term. It is not safe for concurrent use.
type Monitor struct {
	config    election.Config
	contacts  *Contacts
	followers *election.Followers
	// commitTime is the last heartbeat at which the commit index had advanced, to commitIndex, or no entry waited.
	commitTime  time.Duration
	commitIndex uint64
	// progress covers the absent voters that count in this term.
	progress map[uint64]voterProgress
	// logStalls holds the last report of each follower that has acknowledged nothing since.
	logStalls map[uint64]logStall
	// pingTime is the earliest time of the next pings. pingReturnTimes holds the last return of each.
	pingTime        time.Duration
	pingReturnTimes map[Ping]time.Duration
}

// voterProgress is the highest VoterState.NeededIndex of a voter, and the last time at which that index or the
// transmission of an append advanced.
type voterProgress struct {
	index       uint64
	advanceTime time.Duration
}

// logStall is a follower's report of a stalled log.
type logStall struct{ duration, reportTime time.Duration }

// NewMonitor returns the Monitor of a term that this member began to lead at now.
func NewMonitor(contacts *Contacts, followers *election.Followers, now time.Duration) *Monitor {
	return &Monitor{
		config: contacts.config, contacts: contacts, followers: followers, commitTime: now,
		progress: map[uint64]voterProgress{}, logStalls: map[uint64]logStall{}, pingReturnTimes: map[Ping]time.Duration{},
	}
}

// RecordLogStall records that follower id has waited duration for one write of its log.
func (m *Monitor) RecordLogStall(now time.Duration, id uint64, duration time.Duration) {
	m.logStalls[id] = logStall{duration: duration, reportTime: now}
}

// ClearLogStall is called when follower id acknowledges entries.
func (m *Monitor) ClearLogStall(id uint64) { delete(m.logStalls, id) }

// GetLogStall returns the stall that follower id has reported, or zero. A report outlasts the activity that its
// heartbeat response shows.
func (m *Monitor) GetLogStall(now time.Duration, id uint64) time.Duration {
	if stall := m.logStalls[id]; now-stall.reportTime <= 2*m.config.ElectionTimeout {
		return stall.duration
	}
	return 0
}

// IsLongSilent reports whether the leader may record member id as absent. Elections and restarts do not delay that.
func (m *Monitor) IsLongSilent(now time.Duration, id uint64) bool {
	ownSilence := m.followers.GetSilence(id, now)
	return ownSilence >= Timeout || m.GetLogStall(now, id) >= Timeout ||
		ownSilence >= minOwnSilenceTimeoutCount*m.config.ElectionTimeout && m.contacts.GetSilence(now, id) >= Timeout
}

// PlanPings returns a ping for each voter that is recorded as absent, or soon will be, through each active follower.
func (m *Monitor) PlanPings(now time.Duration, current membership.Membership) (pings []Ping) {
	if now < m.pingTime {
		return nil
	}
	m.pingTime = now + m.config.ElectionTimeout
	leaderID := m.config.MemberID
	voterIDs := slices.DeleteFunc(current.ListVoterIDs(), func(id uint64) bool { return id == leaderID })
	for _, targetID := range voterIDs {
		silence := max(m.followers.GetSilence(targetID, now), m.contacts.GetSilence(now, targetID))
		if silence < Timeout/2 && !slices.Contains(current.AbsentIDs, targetID) {
			continue
		}
		for _, relayID := range voterIDs {
			if relayID != targetID && m.followers.IsActive(relayID, now, m.config.ElectionTimeout) {
				pings = append(pings, Ping{LeaderID: leaderID, RelayID: relayID, TargetID: targetID})
			}
		}
	}
	return pings
}

// RecordPingReturn records that ping has returned to the leader.
func (m *Monitor) RecordPingReturn(now time.Duration, ping Ping) { m.pingReturnTimes[ping] = now }

// ListRelayIDs returns the leader, and the followers through which voter id has answered it within Timeout.
func (m *Monitor) ListRelayIDs(now time.Duration, current membership.Membership, id uint64) []uint64 {
	return slices.DeleteFunc(current.ListVoterIDs(), func(relayID uint64) bool {
		returnTime, hasReturned := m.pingReturnTimes[Ping{LeaderID: m.config.MemberID, RelayID: relayID, TargetID: id}]
		return relayID != m.config.MemberID && (!hasReturned || now-returnTime >= Timeout)
	})
}

// RecordAppendProgress records that follower id is receiving a large append.
func (m *Monitor) RecordAppendProgress(now time.Duration, id uint64) {
	m.progress[id] = voterProgress{index: m.progress[id].index, advanceTime: now}
}

// GetCommitIndex returns the LogState.CommitIndex of the last ListStalledVoters.
func (m *Monitor) GetCommitIndex() uint64 { return m.commitIndex }

// LogState describes the leader's log.
type LogState struct{ CommitIndex, LastIndex uint64 }

// VoterState describes an absent voter that the leader counts. It needs the log after NeededIndex.
type VoterState struct{ ID, NeededIndex, MatchIndex uint64 }

// ListStalledVoters is called once per heartbeat. It returns those of admitted that have held up the commits without
// catching up, provided that another voter answers which must not count beside them. Only a new term can count that one.
func (m *Monitor) ListStalledVoters(
	now time.Duration, log LogState, admitted []VoterState, hasRefusedVoter func() bool,
) (stalledIDs []uint64) {
	if log.CommitIndex == log.LastIndex || log.CommitIndex != m.commitIndex {
		m.commitIndex, m.commitTime = log.CommitIndex, now
	}
	for _, voter := range admitted {
		if voter.NeededIndex > m.progress[voter.ID].index {
			m.progress[voter.ID] = voterProgress{index: voter.NeededIndex, advanceTime: now}
		}
	}
	timeout := stalledVoterTimeoutCount * m.config.ElectionTimeout
	if now-m.commitTime < timeout || !hasRefusedVoter() {
		return nil
	}
	for _, voter := range admitted {
		if voter.MatchIndex != log.LastIndex && now-m.progress[voter.ID].advanceTime >= timeout {
			stalledIDs = append(stalledIDs, voter.ID)
		}
	}
	return stalledIDs
}

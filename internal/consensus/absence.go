package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

const (
	// silenceReportInterval is the period at which a member tells the others which voters it does not hear.
	silenceReportInterval = time.Second
	// minLogStall is the duration of one write from which a log counts as stalled. A slow disk stays below it.
	minLogStall = 5 * time.Second
	// These are multiples of the election timeout.
	// minOwnSilenceTimeoutCount lets a voter answer a new leader before the silence from before its term counts.
	minOwnSilenceTimeoutCount = 4
	// stalledVoterTimeoutCount is how long an absent voter may hold up the commits, and how long it is then excluded.
	stalledVoterTimeoutCount = 5
)

// absenceState outlasts a leadership. It affects only when absent voters are recorded and which of them is counted.
type absenceState struct {
	startTime, reportTime time.Duration
	// reportedSilenceStarts holds, for voters that this process has never heard, the earliest start of their silence that a
	// peer has reported.
	reportedSilenceStarts map[uint64]time.Duration
	// exclusionEndTime ends the effect of excludeVoters.
	exclusionEndTime time.Duration
}

// voterProgress is the highest getNeededIndex of a voter, and the last time at which that index or the transmission of
// an append advanced.
type voterProgress struct {
	index       uint64
	advanceTime time.Duration
}

// logStall is a follower's report of a stalled log.
type logStall struct{ duration, reportTime time.Duration }

// getLogStall returns the duration of this member's current write of the log, or zero if that is below minLogStall.
func (n *Node) getLogStall() time.Duration {
	if duration := n.now - n.appends.busySince; n.appends.isBusy && duration >= minLogStall {
		return duration
	}
	return 0
}

// getReportedLogStall returns the getLogStall of follower id. A report outlasts the activity that its heartbeat response shows.
func (n *Node) getReportedLogStall(id uint64) time.Duration {
	if stall := n.leadership.logStalls[id]; n.now-stall.reportTime <= 2*n.config.ElectionTimeout {
		return stall.duration
	}
	return 0
}

// getSilence returns the time since the last message of member id.
func (n *Node) getSilence(id uint64) time.Duration {
	if observed := n.peers[id]; observed != nil {
		return n.now - observed.lastMessageTime
	}
	if startTime, isReported := n.absence.reportedSilenceStarts[id]; isReported {
		return n.now - startTime
	}
	return n.now - n.absence.startTime
}

// isLongSilent reports whether the leader may record member id as absent. Elections and restarts do not delay that.
func (n *Node) isLongSilent(id uint64) bool {
	ownSilence := n.leadership.followers.GetSilence(id, n.now)
	return ownSilence >= absenceTimeout ||
		ownSilence >= minOwnSilenceTimeoutCount*n.config.ElectionTimeout && n.getSilence(id) >= absenceTimeout
}

func (n *Node) tickAbsence() {
	if n.now >= n.absence.exclusionEndTime {
		n.quorums.SetExcludedIDs(nil)
	}
	if n.now < n.absence.reportTime || len(n.applied.Membership.AbsentIDs) > 0 {
		return
	}
	n.absence.reportTime = n.now + silenceReportInterval
	silences := map[uint64]time.Duration{}
	for _, id := range n.applied.Membership.ListVoterIDs() {
		if silence := n.getSilence(id); id != n.id && silence >= silenceReportInterval {
			silences[id] = silence
		}
	}
	if len(silences) > 0 {
		n.broadcastControl(control{Silences: silences})
	}
}

func (n *Node) handleSilences(silences map[uint64]time.Duration) {
	for id, silence := range silences {
		if n.peers[id] == nil && n.applied.Membership.IsVoter(id) && silence > n.getSilence(id) {
			n.absence.reportedSilenceStarts[id] = n.now - silence
		}
	}
}

// sendIndirectPings pings each voter that is recorded as absent, or soon will be, through each active follower.
func (n *Node) sendIndirectPings() {
	lead, current := n.leadership, n.applied.Membership
	if n.now < lead.pingTime {
		return
	}
	lead.pingTime = n.now + n.config.ElectionTimeout
	voterIDs := slices.DeleteFunc(current.ListVoterIDs(), func(id uint64) bool { return id == n.id })
	for _, targetID := range voterIDs {
		silence := max(lead.followers.GetSilence(targetID, n.now), n.getSilence(targetID))
		if silence < absenceTimeout/2 && !slices.Contains(current.AbsentIDs, targetID) {
			continue
		}
		for _, relayID := range voterIDs {
			if relayID != targetID && lead.followers.IsActive(relayID, n.now, n.config.ElectionTimeout) {
				n.sendControl(relayID, control{Ping: &indirectPing{LeaderID: n.id, RelayID: relayID, TargetID: targetID}})
			}
		}
	}
}

// SetDiskFull sets whether the disk lacks the space for a catch-up. If isFull, this member answers no indirect ping.
func (n *Node) SetDiskFull(isFull bool) { n.isDiskFull.Store(isFull) }

func (n *Node) handleIndirectPing(from uint64, ping indirectPing) {
	switch {
	case n.id == ping.LeaderID:
		if n.leadership != nil {
			n.leadership.pingReturnTimes[ping] = n.now
		}
	case n.id == ping.TargetID:
		// An untrusted, full or stalled voter cannot replace a rebooted one, so it must be recorded as absent. Without a
		// leader it receives no entries, so only a write for the ping shows a stall.
		if work := &n.appends.pending; n.recovery.IsTrusted() && !n.isDiskFull.Load() && !slices.Contains(work.pings, ping) {
			work.pings = append(work.pings, ping)
			n.appendSignal.notify()
		}
	case from == ping.LeaderID:
		n.sendControl(ping.TargetID, control{Ping: &ping})
	default:
		n.sendControl(ping.LeaderID, control{Ping: &ping})
	}
}

// listRelayIDs returns this leader, and the followers through which voter id has answered it within absenceTimeout.
func (n *Node) listRelayIDs(id uint64) []uint64 {
	return slices.DeleteFunc(n.applied.Membership.ListVoterIDs(), func(relayID uint64) bool {
		returnTime, hasReturned := n.leadership.pingReturnTimes[indirectPing{LeaderID: n.id, RelayID: relayID, TargetID: id}]
		return relayID != n.id && (!hasReturned || n.now-returnTime >= absenceTimeout)
	})
}

// recordAppendProgress records that follower id is receiving a large append. Flow control bounds the appends to a voter
// that acknowledges none. It does not bound probes, so those are no progress.
func (n *Node) recordAppendProgress(id uint64) {
	lead := n.leadership
	if lead.catchUps[id] != nil || n.getProgress(id).State == tracker.StateReplicate {
		lead.absentProgress[id] = voterProgress{index: lead.absentProgress[id].index, advanceTime: n.now}
	}
}

// listStalledAbsentVoters returns the absent voters that this leader counts and that have held up its commits without
// catching up, provided that another one answers which it must not count beside them. Only a new term can count that one.
func (n *Node) listStalledAbsentVoters() []uint64 {
	lead := n.leadership
	if n.commitIndex == n.lastIndex || n.commitIndex != lead.observedCommitIndex {
		lead.observedCommitIndex, lead.commitTime = n.commitIndex, n.now
	}
	admittedIDs, timeout := n.quorums.ListAdmittedAbsentIDs(), stalledVoterTimeoutCount*n.config.ElectionTimeout
	for _, id := range admittedIDs {
		if index := n.getNeededIndex(id); index > lead.absentProgress[id].index {
			lead.absentProgress[id] = voterProgress{index: index, advanceTime: n.now}
		}
	}
	if n.now-lead.commitTime < timeout {
		return nil
	}
	hasRefusedVoter := slices.ContainsFunc(n.applied.Membership.ListVoterIDs(), func(id uint64) bool {
		return lead.followers.IsActive(id, n.now, n.config.ElectionTimeout) && !n.quorums.AdmitResponse(id)
	})
	if !hasRefusedVoter {
		return nil
	}
	return slices.DeleteFunc(admittedIDs, func(id uint64) bool {
		return n.getProgress(id).Match == n.lastIndex || n.now-lead.absentProgress[id].advanceTime < timeout
	})
}

// excludeVoters makes the next campaigns of this member count other absent voters than ids.
func (n *Node) excludeVoters(ids []uint64) {
	n.quorums.SetExcludedIDs(ids)
	n.absence.exclusionEndTime = n.now + stalledVoterTimeoutCount*n.config.ElectionTimeout
}

package consensus

import (
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// maxPromotionLag is the number of entries by which a learner may trail the commit index and be promoted.
const maxPromotionLag = 1000

// sequenceChange appends the first queued membership change, once the previous one and the term's first entry are
// applied. It reports whether it appended an entry.
func (n *Node) sequenceChange() bool {
	lead := n.leadership
	// The entry of a configuration change cannot carry the notice that must precede a jump.
	if n.applied.Index < lead.lastChangeIndex || n.isJumpPending() {
		return false
	}
	changeRecord := *lead.sequencer.GetNextChange()
	change, err := membership.DecodeChange(&changeRecord)
	if err != nil {
		n.logger.Warn("dropping a malformed membership change", "error", err)
		lead.sequencer.PopChange()
		return false
	}
	change.Refusal = n.applied.Membership.CheckChange(change, n.getLiveness)
	// A new leader has not heard from its followers yet, so it cannot tell which are active.
	isUndecided := change.Refusal == membership.ErrQuorumEndangered || change.Refusal == membership.ErrLearnerBehind
	if isUndecided && n.now-lead.startTime < n.config.ElectionTimeout {
		return false
	}
	changeRecord.Payload = change.EncodeRecord().Payload
	confChange := change.GetConfChange()
	if confChange != nil {
		stamp, isKnown := n.readStamp()
		confChange.Context = logentry.EncodeData(stamp, []logentry.Record{changeRecord})
		if !isKnown || n.raft.ProposeConfChange(confChange) != nil {
			return false
		}
	} else if !n.appendRecords([]logentry.Record{changeRecord}) {
		return false
	}
	lead.sequencer.PopChange()
	lead.lastChangeIndex = n.lastIndex + 1
	return true
}

func (n *Node) getLiveness(id uint64) membership.Liveness {
	followers, matchIndex := n.leadership.followers, n.getProgress(id).Match
	stream := n.leadership.catchUps[id]
	if stream != nil {
		matchIndex = stream.GetMatchIndex()
	}
	isActive, lacksData := followers.IsActive(id, n.now, n.config.ElectionTimeout), !n.canAcknowledge(id)
	return membership.Liveness{
		IsActive:     isActive,
		LacksData:    lacksData,
		IsCaughtUp:   isActive && !lacksData && matchIndex > 0 && matchIndex+maxPromotionLag >= n.commitIndex,
		IsStalled:    n.leadership.absence.GetLogStall(n.now, id) > 0,
		IsLongSilent: n.leadership.absence.IsLongSilent(n.now, id),
		RelayIDs:     n.leadership.absence.ListRelayIDs(n.now, n.applied.Membership, id),
	}
}

// updateAbsence queues a change of the absent voters, if one is needed and no other change is pending.
func (n *Node) updateAbsence() {
	lead, current := n.leadership, n.applied.Membership
	if lead.sequencer.GetNextChange() != nil || n.applied.Index < lead.lastChangeIndex {
		return
	}
	change, isNeeded := current.PlanAbsence(n.getLiveness)
	switch {
	case !isNeeded:
		return
	case len(change.AbsentIDs) > 0 && n.commitIndex == lead.absence.GetCommitIndex():
		// Only a commit since the last heartbeat shows that all present voters work. A record that cannot commit would keep an
		// absent voter that recovers first from replacing a failed one.
		return
	case len(change.AbsentIDs) > 0:
		n.logger.Warn("recording the absent voters", "absent", current.FormatMembers(change.AbsentIDs))
	case len(current.AbsentIDs) > 0:
		n.logger.Info("an absent voter is back")
	}
	lead.sequencer.PushChange(change.EncodeRecord())
}

// ListMemberVersions returns the members as of the entry at position, and the members after the changes that are synced and not
// applied, or nil if there are no such changes.
func (n *Node) ListMemberVersions() (applied, pending []membership.Member, position logentry.Position) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.applied.Membership.Members, n.quorums.ListPendingMembers(n.appends.durableLast.Index), n.applied.getLastPosition()
}

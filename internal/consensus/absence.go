package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/voskar-cloud/revstore/internal/consensus/absence"
)

// getLogStall returns the duration of this member's current write of the log, or zero below absence.MinLogStall.
func (n *Node) getLogStall() time.Duration {
	if duration := n.getBusyDuration(n.appends.isBusy, n.appends.busySince); duration >= absence.MinLogStall {
		return duration
	}
	return 0
}

// getSilence returns the time since the last message of member id.
func (n *Node) getSilence(id uint64) time.Duration { return n.contacts.GetSilence(n.now, id) }

func (n *Node) tickAbsence() {
	if !n.contacts.IsExcluding(n.now) {
		n.quorums.SetExcludedIDs(nil)
	}
	if silences := n.contacts.BuildReport(n.now, n.applied.Membership); len(silences) > 0 {
		n.broadcastControl(control{Silences: silences})
	}
}

func (n *Node) sendIndirectPings() {
	for _, ping := range n.leadership.absence.PlanPings(n.now, n.applied.Membership) {
		n.sendControl(ping.RelayID, control{Ping: &ping})
	}
}

// SetDiskFull sets whether the disk lacks the space for a catch-up. If isFull, this member answers no indirect ping.
func (n *Node) SetDiskFull(isFull bool) { n.isDiskFull.Store(isFull) }

func (n *Node) handleIndirectPing(from uint64, ping absence.Ping) {
	switch {
	case n.id == ping.LeaderID:
		if n.leadership != nil {
			n.leadership.absence.RecordPingReturn(n.now, ping)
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

// recordAppendProgress records that follower id is receiving a large append. Flow control bounds the appends to a voter
// that acknowledges none. It does not bound probes, so those are no progress.
func (n *Node) recordAppendProgress(id uint64) {
	if n.leadership.catchUps[id] != nil || n.getProgress(id).State == tracker.StateReplicate {
		n.leadership.absence.RecordAppendProgress(n.now, id)
	}
}

// listStalledAbsentVoters returns the absent voters for which this leader must step down.
func (n *Node) listStalledAbsentVoters() []uint64 {
	var admitted []absence.VoterState
	for _, id := range n.quorums.ListAdmittedAbsentIDs() {
		state := absence.VoterState{ID: id, NeededIndex: n.getNeededIndex(id), MatchIndex: n.getProgress(id).Match}
		admitted = append(admitted, state)
	}
	log := absence.LogState{CommitIndex: n.commitIndex, LastIndex: n.lastIndex}
	return n.leadership.absence.ListStalledVoters(n.now, log, admitted, func() bool {
		return slices.ContainsFunc(n.applied.Membership.ListVoterIDs(), func(id uint64) bool {
			return n.leadership.followers.IsActive(id, n.now, n.config.ElectionTimeout) && !n.quorums.AdmitResponse(id)
		})
	})
}

// excludeVoters makes the next campaigns of this member count other absent voters than ids.
func (n *Node) excludeVoters(ids []uint64) {
	n.quorums.SetExcludedIDs(ids)
	n.contacts.StartExclusion(n.now)
}

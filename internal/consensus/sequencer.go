package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
)

// idleEntryInterval is the period at which an idle leader appends an empty entry to advance time.
const idleEntryInterval = 500 * time.Millisecond

func (n *Node) acceptForward(forward proposal.Forward) {
	if n.leadership != nil && forward.Term == n.term {
		n.leadership.sequencer.AcceptForward(forward)
	}
}

// sequenceRecords appends one entry with the queued records, if the pipeline has room.
func (n *Node) sequenceRecords() {
	sequencer := n.leadership.sequencer
	if sequencer.GetNextChange() != nil && n.sequenceChange() {
		return
	}
	switch {
	case !sequencer.IsEntryDue(n.countPipelineEntries(), n.getUncommittedAge(), n.now-n.leadership.lastEntryTime):
	case n.health.MaxWriteIndex == 0 || n.lastIndex < n.health.MaxWriteIndex:
		sequencer.PackEntry(n.appendRecords)
	case sequencer.GetUrgentCount() > 0:
		sequencer.PackUrgentEntry(n.appendRecords)
	}
}

// AppendForMembership appends command only if this member leads, Membership.Index is membershipIndex, and no later
// membership change precedes the command in the log. It is never retried, and has no effect until an earlier such
// command is applied. The caller observes the outcome in the state machine.
//
// command follows every queued one, which a process that has since been replaced by another build may have proposed.
func (n *Node) AppendForMembership(command []byte, membershipIndex uint64) {
	n.update(func() {
		lead := n.leadership
		if lead == nil || n.applied.Index < lead.lastChangeIndex || n.applied.Membership.Index != membershipIndex {
			return
		}
		if lead.sequencer.PackAllEntries(n.appendRecords) &&
			n.appendRecords([]logentry.Record{logentry.NewCommandRecord(command)}) {
			lead.lastChangeIndex = n.lastIndex + 1
		}
	})
}

// appendRecords appends an entry and reports whether it could, which it cannot without a time, during a leadership
// transfer or behind an uncommitted configuration change. So every entry that is committed by counting a new voter reaches
// that voter together with the commit index of its promotion, and a voter that a commit depends on can campaign.
func (n *Node) appendRecords(records []logentry.Record) bool {
	if n.quorums.HasChangeAfter(n.commitIndex) {
		return false
	}
	stamp, isKnown := n.readStamp()
	if len(records) == 0 && n.isIdleTimePaused.Load() {
		stamp.LeaderUptime = 0
	}
	if !isKnown || n.raft.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	records, isReady := n.prependJumpNotice(records)
	if !isReady {
		return false
	}
	n.leadership.entryBuffer = logentry.AppendData(n.leadership.entryBuffer[:0], stamp, records)
	if n.raft.Propose(n.leadership.entryBuffer) != nil {
		return false
	}
	n.leadership.lastEntryTime = n.now
	n.recordAppendedEntry(records)
	n.recordHolders(records, len(n.leadership.entryBuffer))
	return true
}

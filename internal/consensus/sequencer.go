package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
)

const (
	// idleEntryInterval is the period at which an idle leader appends an empty entry to advance time.
	idleEntryInterval = 500 * time.Millisecond
	// maxClockSkew is the distance from the majority's time within which the leader uses its own wall clock.
	maxClockSkew = 250 * time.Millisecond
)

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
	if sequencer.IsEntryDue(n.lastIndex-n.commitIndex, n.now-n.leadership.lastEntryTime) {
		sequencer.PackEntry(n.appendRecords)
	}
}

// AppendForMembership appends command only if this member leads, Membership.Index is membershipIndex, and no later
// membership change precedes the command in the log. It is never retried, and has no effect until an earlier such
// command is applied. The caller observes the outcome in the state machine.
func (n *Node) AppendForMembership(command []byte, membershipIndex uint64) {
	n.update(func() {
		lead := n.leadership
		if lead != nil && n.applied.Index >= lead.lastChangeIndex && n.applied.Membership.Index == membershipIndex &&
			n.appendRecords([]logentry.Record{logentry.NewCommandRecord(command)}) {
			lead.lastChangeIndex = n.lastIndex + 1
		}
	})
}

// appendRecords appends an entry and reports whether it could, which it cannot during a leadership transfer or behind
// an uncommitted configuration change. So every entry that is committed by counting a new voter reaches that voter
// together with the commit index of its promotion, and a voter that a commit depends on can campaign.
func (n *Node) appendRecords(records []logentry.Record) bool {
	if n.quorums.HasChangeAfter(n.commitIndex) {
		return false
	}
	if n.raft.BasicStatus().LeadTransferee != raft.None || n.raft.Propose(logentry.EncodeData(n.readStamp(), records)) != nil {
		return false
	}
	n.leadership.lastEntryTime = n.now
	return true
}

// readStamp returns the time for a new entry. The wall time is one that a majority of the voters' clocks has
// reached, so a minority cannot move it into the future, where it would hold back all later commit times.
func (n *Node) readStamp() logentry.Stamp {
	ownOffset := time.Duration(n.config.Clock.ReadWall().UnixNano()) - n.now
	offsets := append(make([]time.Duration, 0, membership.MaxVoterCount), ownOffset)
	voterCount := 0
	for _, member := range n.applied.Membership.Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if observed := n.peers[member.ID]; observed != nil {
			offsets = append(offsets, observed.clockOffset)
		}
	}
	result := logentry.Stamp{LeaderUptime: n.now - n.leadership.startTime}
	majority := membership.GetMajority(voterCount)
	if len(offsets) >= majority {
		slices.Sort(offsets)
		offset := offsets[len(offsets)-majority]
		if (ownOffset - offset).Abs() <= maxClockSkew {
			offset = ownOffset
		}
		result.UnixNanos = int64(n.now + offset)
	}
	return result
}

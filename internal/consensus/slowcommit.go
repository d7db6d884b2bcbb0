package consensus

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
)

// maxWaitingUrgentCount is half of the lowest number of unanswered renewals at which a member stops reading more.
const maxWaitingUrgentCount = 512

// appendedEntry describes an entry that the leader appended at appendTime.
type appendedEntry struct {
	index       uint64
	appendTime  time.Duration
	urgentCount int
	// isExtra marks an entry of appendExtraEntry.
	isExtra bool
}

// SetCountsSlowCommits sets whether Batch.Elapsed may keep pace while entries wait for their commit. That requires that
// renewals are accepted, and that a lease does not age between the append of its renewal and the commit.
func (n *Node) SetCountsSlowCommits(isEnabled bool) { n.countsSlowCommits.Store(isEnabled) }

func (n *Node) dropCommittedEntries() {
	lead := n.leadership
	lead.uncommitted = slices.DeleteFunc(lead.uncommitted, func(entry appendedEntry) bool { return entry.index <= n.commitIndex })
}

// recordAppendedEntry is called after Raft has accepted an entry with records, and before the next Ready.
func (n *Node) recordAppendedEntry(records []logentry.Record) {
	entry := appendedEntry{index: n.lastIndex + 1, appendTime: n.now}
	for index := range records {
		if proposal.IsUrgent(&records[index], n.config.StateMachine.IsUrgentCommand) {
			entry.urgentCount++
		}
	}
	n.dropCommittedEntries()
	n.leadership.uncommitted = append(n.leadership.uncommitted, entry)
}

// appendExtraEntry appends the time and the queued renewals outside the limit of the pipeline.
func (n *Node) appendExtraEntry(records []logentry.Record) bool {
	isAppended := n.appendRecords(records)
	if isAppended {
		n.leadership.uncommitted[len(n.leadership.uncommitted)-1].isExtra = true
	}
	return isAppended
}

// countPipelineEntries returns the number of uncommitted entries, without the extra ones.
func (n *Node) countPipelineEntries() uint64 {
	entryCount := n.lastIndex - n.commitIndex
	for _, entry := range n.leadership.uncommitted {
		if entry.isExtra && entry.index > n.commitIndex && entry.index <= n.lastIndex {
			entryCount--
		}
	}
	return entryCount
}

// getUncommittedAge returns the time since the oldest uncommitted entry of appendRecords was appended, or zero.
func (n *Node) getUncommittedAge() time.Duration {
	for _, entry := range n.leadership.uncommitted {
		if entry.index > n.commitIndex {
			return n.now - entry.appendTime
		}
	}
	return 0
}

// canCountSlowCommit reports whether the leader may advance the elapsed time behind uncommitted entries, which is safe
// only while every renewal can reach its log. Otherwise the wait counts as an outage, for at most maxElapsedStep.
func (n *Node) canCountSlowCommit() bool {
	lead := n.leadership
	n.dropCommittedEntries()
	if !n.countsSlowCommits.Load() || len(lead.uncommitted) == 0 || n.now-lead.uncommitted[0].appendTime >= request.Timeout {
		return false
	}
	urgentCount := lead.sequencer.GetUrgentCount()
	for _, entry := range lead.uncommitted {
		urgentCount += entry.urgentCount
	}
	// Only complete messages count, because forwarded renewals wait behind a partial one.
	voterIDs, activeCount := n.applied.Membership.ListVoterIDs(), 0
	for _, id := range voterIDs {
		if id == n.id || n.getSilence(id) <= n.config.ElectionTimeout/2 {
			activeCount++
		}
	}
	return urgentCount < maxWaitingUrgentCount && activeCount >= membership.GetMajority(len(voterIDs))
}

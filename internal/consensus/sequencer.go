package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// idleEntryInterval is the period at which an idle leader appends an empty entry to advance time.
	idleEntryInterval = 500 * time.Millisecond
	// maxUncommittedEntryCount makes batches form while earlier ones are in flight, with no delay when idle.
	maxUncommittedEntryCount = 2
	// maxEntryBytes ends an entry. A full entry is appended without waiting, up to maxUncommittedFullEntryCount.
	maxEntryBytes                = 256 << 10
	maxUncommittedFullEntryCount = 16
	// maxClockSkew is the distance from the majority's time within which the leader uses its own wall clock.
	maxClockSkew = 250 * time.Millisecond
)

// sequencer is the leader's side of proposals: it drops duplicates and packs records into entries.
type sequencer struct {
	proposers        map[uint64]*proposerWindow
	urgent, ordinary recordQueue
	lastEntryTime    time.Duration
}

type recordQueue struct {
	records   []record
	sizeBytes int
}

func (q *recordQueue) pushRecord(queued record) {
	q.records = append(q.records, queued)
	q.sizeBytes += queued.getEncodedBytes()
}

// getPrefix returns the shortest prefix that has minBytes, or all records.
func (q *recordQueue) getPrefix(minBytes int) recordQueue {
	count, sizeBytes := 0, 0
	for ; count < len(q.records) && sizeBytes < minBytes; count++ {
		sizeBytes += q.records[count].getEncodedBytes()
	}
	return recordQueue{q.records[:count], sizeBytes}
}

func (q *recordQueue) removePrefix(prefix recordQueue) {
	q.records = slices.Delete(q.records, 0, len(prefix.records))
	q.sizeBytes -= prefix.sizeBytes
}

// proposerWindow holds the sequence numbers of one proposer that this term has accepted.
type proposerWindow struct {
	// minSequence is the lowest sequence number that can still be accepted.
	minSequence uint64
	// accepted is sorted and has no element below minSequence.
	accepted []uint64
}

func (w *proposerWindow) accept(sequence, minSequence uint64) bool {
	if minSequence > w.minSequence {
		w.minSequence = minSequence
		obsoleteCount, _ := slices.BinarySearch(w.accepted, minSequence)
		w.accepted = w.accepted[obsoleteCount:]
	}
	index, isDuplicate := slices.BinarySearch(w.accepted, sequence)
	if isDuplicate || sequence < w.minSequence {
		return false
	}
	w.accepted = slices.Insert(w.accepted, index, sequence)
	return true
}

func (n *Node) acceptForward(proposals forward) {
	lead := n.leadership
	if lead == nil || proposals.term != n.term {
		return
	}
	for _, proposed := range proposals.records {
		window := lead.sequencer.proposers[proposed.proposerID]
		if window == nil {
			window = new(proposerWindow)
			lead.sequencer.proposers[proposed.proposerID] = window
		}
		switch {
		case !window.accept(proposed.sequence, proposals.minSequence):
		case proposed.kind == recordChange:
			lead.changes = append(lead.changes, proposed)
		case n.isUrgent(&proposed):
			lead.sequencer.urgent.pushRecord(proposed)
		default:
			lead.sequencer.ordinary.pushRecord(proposed)
		}
	}
}

// dropExpiredRecords removes the queued records for which their proposer no longer waits. While nothing commits, they
// would otherwise accumulate without a bound.
func (s *sequencer) dropExpiredRecords() {
	for _, queue := range []*recordQueue{&s.urgent, &s.ordinary} {
		queue.records = slices.DeleteFunc(queue.records, func(queued record) bool {
			isExpired := queued.sequence < s.proposers[queued.proposerID].minSequence
			if isExpired {
				queue.sizeBytes -= queued.getEncodedBytes()
			}
			return isExpired
		})
	}
}

// packEntry passes the records of the next entry to appendRecords, and removes them if it succeeds. Urgent records can
// take half of an entry from ordinary ones, so that neither class starves the other.
func (s *sequencer) packEntry(appendRecords func([]record) bool) {
	urgent := s.urgent.getPrefix(max(maxEntryBytes/2, maxEntryBytes-s.ordinary.sizeBytes))
	ordinary := s.ordinary.getPrefix(max(maxEntryBytes-urgent.sizeBytes, 1))
	records := ordinary.records
	if len(urgent.records) > 0 {
		records = slices.Concat(urgent.records, records)
	}
	// The records are concurrent, so any order is valid. Grouping them by proposer yields the fewest batches.
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.proposerID, b.proposerID) })
	if appendRecords(records) {
		s.urgent.removePrefix(urgent)
		s.ordinary.removePrefix(ordinary)
	}
}

// sequenceRecords appends one entry with the queued records, if the pipeline has room.
func (n *Node) sequenceRecords() {
	if len(n.leadership.changes) > 0 && n.sequenceChange() {
		return
	}
	state := &n.leadership.sequencer
	uncommittedCount, queuedBytes := n.lastIndex-n.commitIndex, state.urgent.sizeBytes+state.ordinary.sizeBytes
	if queuedBytes == 0 || uncommittedCount >= maxUncommittedFullEntryCount ||
		uncommittedCount >= maxUncommittedEntryCount && queuedBytes < maxEntryBytes {
		return
	}
	state.packEntry(n.appendRecords)
}

// AppendForMembership appends command only if this member leads, Membership.Index is membershipIndex, and no later
// membership change precedes the command in the log. It is never retried, and has no effect until an earlier such
// command is applied. The caller observes the outcome in the state machine.
func (n *Node) AppendForMembership(command []byte, membershipIndex uint64) {
	n.update(func() {
		lead := n.leadership
		if lead != nil && n.applied.Index >= lead.lastChangeIndex && n.applied.Membership.Index == membershipIndex &&
			n.appendRecords([]record{newCommandRecord(command)}) {
			lead.lastChangeIndex = n.lastIndex + 1
		}
	})
}

// appendRecords appends an entry and reports whether it could, which it cannot during a leadership transfer or behind
// an uncommitted configuration change. So every entry that is committed by counting a new voter reaches that voter
// together with the commit index of its promotion, and a voter that a commit depends on can campaign.
func (n *Node) appendRecords(records []record) bool {
	if count := len(n.loggedChanges); count > 0 && n.loggedChanges[count-1].index > n.commitIndex {
		return false
	}
	if n.raft.BasicStatus().LeadTransferee != raft.None || n.raft.Propose(encodeEntryData(n.readStamp(), records)) != nil {
		return false
	}
	n.leadership.sequencer.lastEntryTime = n.now
	return true
}

// readStamp returns the time for a new entry. The wall time is one that a majority of the voters' clocks has
// reached, so a minority cannot move it into the future, where it would hold back all later commit times.
func (n *Node) readStamp() stamp {
	ownOffset := time.Duration(n.config.Clock.ReadWall().UnixNano()) - n.now
	offsets := append(make([]time.Duration, 0, maxVoterCount), ownOffset)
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
	result := stamp{leaderUptime: n.now - n.leadership.startTime}
	if majority := getMajority(voterCount); len(offsets) >= majority {
		slices.Sort(offsets)
		offset := offsets[len(offsets)-majority]
		if (ownOffset - offset).Abs() <= maxClockSkew {
			offset = ownOffset
		}
		result.unixNanos = int64(n.now + offset)
	}
	return result
}

package proposal

import (
	"cmp"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

const (
	// Batches form while batchingEntryCount earlier ones are in flight, so an idle cluster adds no delay. An entry that
	// has maxEntryBytes, or follows the last by maxBatchingDelay, waits only for maxUncommittedEntryCount.
	batchingEntryCount       = 2
	maxUncommittedEntryCount = 16
	maxEntryBytes            = 256 << 10
	maxBatchingDelay         = 2 * time.Millisecond
	// If commits are slow, the delay rises until about spreadEntryCount entries span one. Otherwise the pipeline would fill
	// in a burst, and then accept nothing until that burst commits.
	spreadEntryCount = 13
	maxSpreadDelay   = 10 * time.Millisecond
	// maxExpansionFactor bounds the memory that every member needs for the decompressed commands of one entry.
	maxExpansionFactor = 16
)

// Sequencer is the leader's side of proposals during one term: it drops duplicates and packs records into entries.
type Sequencer struct {
	isUrgentCommand func([]byte) bool
	proposers       map[uint64]*proposerWindow
	// Each of these queues overtakes the later ones.
	urgent, small, large recordQueue
	// changes are the membership changes, which the caller appends one at a time.
	changes []logentry.Record
}

// NewSequencer returns the Sequencer of a new term. isUrgentCommand selects the commands that overtake others.
func NewSequencer(isUrgentCommand func([]byte) bool) *Sequencer {
	return &Sequencer{isUrgentCommand: isUrgentCommand, proposers: map[uint64]*proposerWindow{}}
}

// AcceptForward queues the records of forward, which must be of this term, unless they were accepted before.
func (s *Sequencer) AcceptForward(forward Forward) {
	for _, record := range forward.Records {
		window := s.proposers[record.ProposerID]
		if window == nil {
			window = new(proposerWindow)
			s.proposers[record.ProposerID] = window
		}
		switch {
		case !window.accept(record.Sequence, forward.MinSequence):
		case record.Kind == logentry.KindChange:
			s.PushChange(record)
		case IsUrgent(&record, s.isUrgentCommand):
			s.urgent.pushRecord(record)
		case isSmall(&record):
			s.small.pushRecord(record)
		default:
			s.large.pushRecord(record)
		}
	}
}

// PushChange queues a membership change.
func (s *Sequencer) PushChange(record logentry.Record) { s.changes = append(s.changes, record) }

// GetNextChange returns the oldest queued membership change, or nil.
func (s *Sequencer) GetNextChange() *logentry.Record {
	if len(s.changes) == 0 {
		return nil
	}
	return &s.changes[0]
}

// PopChange removes the result of GetNextChange.
func (s *Sequencer) PopChange() { s.changes = s.changes[1:] }

// GetUrgentCount returns the number of queued urgent commands.
func (s *Sequencer) GetUrgentCount() int { return len(s.urgent.records) }

// IsEntryDue reports whether commands are queued and the pipeline has room for them. It has uncommittedCount entries, of
// which the first has existed for oldestAge.
func (s *Sequencer) IsEntryDue(uncommittedCount uint64, oldestAge, sinceLastEntry time.Duration) bool {
	queuedBytes := s.urgent.sizeBytes + s.small.sizeBytes + s.large.sizeBytes
	batchingDelay := min(max(maxBatchingDelay, oldestAge/spreadEntryCount), maxSpreadDelay)
	return queuedBytes > 0 && uncommittedCount < maxUncommittedEntryCount &&
		(uncommittedCount < batchingEntryCount || queuedBytes >= maxEntryBytes || sinceLastEntry >= batchingDelay)
}

// isSmall reports whether record overtakes the large ones that wait on the leader.
func isSmall(record *logentry.Record) bool { return len(record.Payload) < admission.SmallWriteBytes }

// getChargedBytes returns the size by which record counts toward maxEntryBytes.
func getChargedBytes(record logentry.Record) int {
	return max(record.GetEncodedBytes(), logentry.SumCommandBytes([]logentry.Record{record})/maxExpansionFactor)
}

type recordQueue struct {
	records   []logentry.Record
	sizeBytes int
}

func (q *recordQueue) pushRecord(queued logentry.Record) {
	q.records = append(q.records, queued)
	q.sizeBytes += getChargedBytes(queued)
}

// getPrefix returns the shortest prefix that has minBytes, or all records.
func (q *recordQueue) getPrefix(minBytes int) recordQueue {
	count, sizeBytes := 0, 0
	for ; count < len(q.records) && sizeBytes < minBytes; count++ {
		sizeBytes += getChargedBytes(q.records[count])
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

// DropExpiredRecords removes the queued records for which their proposer no longer waits. While nothing commits, they
// would otherwise accumulate without a bound.
func (s *Sequencer) DropExpiredRecords() {
	for _, queue := range []*recordQueue{&s.urgent, &s.small, &s.large} {
		queue.records = slices.DeleteFunc(queue.records, func(queued logentry.Record) bool {
			isExpired := queued.Sequence < s.proposers[queued.ProposerID].minSequence
			if isExpired {
				queue.sizeBytes -= getChargedBytes(queued)
			}
			return isExpired
		})
	}
}

// PackUrgentEntry passes the queued urgent records, which may be none, to appendRecords, and removes them if it
// succeeds. Ordinary records stay queued, where DropExpiredRecords can still remove them.
func (s *Sequencer) PackUrgentEntry(appendRecords func([]logentry.Record) bool) {
	records := slices.SortedStableFunc(slices.Values(s.urgent.records), compareProposers)
	if appendRecords(records) {
		s.urgent.removePrefix(s.urgent)
	}
}

func compareProposers(a, b logentry.Record) int { return cmp.Compare(a.ProposerID, b.ProposerID) }

// PackEntry passes the records of the next entry to appendRecords, and removes them if it succeeds. Urgent records can
// take half of an entry from ordinary ones, and small ones half of the remainder, so that no class starves another.
func (s *Sequencer) PackEntry(appendRecords func([]logentry.Record) bool) {
	urgent := s.urgent.getPrefix(max(maxEntryBytes/2, maxEntryBytes-s.small.sizeBytes-s.large.sizeBytes))
	ordinaryBytes := maxEntryBytes - urgent.sizeBytes
	small := s.small.getPrefix(max(ordinaryBytes/2, ordinaryBytes-s.large.sizeBytes, 1))
	large := s.large.getPrefix(max(ordinaryBytes-small.sizeBytes, 1))
	records := small.records
	if len(urgent.records)+len(large.records) > 0 {
		records = slices.Concat(urgent.records, small.records, large.records)
	}
	// The records are concurrent, so any order is valid. Grouping them by proposer yields the fewest batches.
	slices.SortStableFunc(records, compareProposers)
	if appendRecords(records) {
		s.urgent.removePrefix(urgent)
		s.small.removePrefix(small)
		s.large.removePrefix(large)
	}
}

// PackAllEntries repeats PackEntry until no command is queued. It returns false if appendRecords fails.
func (s *Sequencer) PackAllEntries(appendRecords func([]logentry.Record) bool) bool {
	isAppended := true
	for isAppended && len(s.urgent.records)+len(s.small.records)+len(s.large.records) > 0 {
		s.PackEntry(func(records []logentry.Record) bool {
			isAppended = appendRecords(records)
			return isAppended
		})
	}
	return isAppended
}

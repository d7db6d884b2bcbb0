package consensus

import (
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

const (
	// minPreparedEntryBytes is the size from which an entry, of about eight updates, repays waking a thread.
	minPreparedEntryBytes = 3 << 10
	// preparedEntryCount bounds the prepared entries after those of the current run, which has at most as many. The
	// keys of later entries would often change before their turn.
	preparedEntryCount = 8
	// maxWaitingEntryBytes bounds the entries that a preparationQueue retains.
	maxWaitingEntryBytes = maxApplyQueueBytes
	// Preparation takes about four times as long as the serial step, so further workers would be idle.
	prepareWorkerCount = 4
)

// decodedEntry is the content of an entry.
type decodedEntry struct {
	stamp   logentry.Stamp
	records []logentry.Record
	// commands has an element for each record, which is nil for a membership change.
	commands [][]byte
	// prepared is nil, or the result of StateMachine.PrepareCommands.
	prepared any
}

func decodeEntry(entry *raftpb.Entry) (decoded decodedEntry, err error) {
	decoded.stamp, decoded.records, err = logentry.DecodeEntry(entry)
	if err == nil {
		decoded.commands, err = logentry.DecodeCommands(decoded.records)
	}
	return decoded, err
}

// preparation is the work on an entry that overlaps with its commit, and with the application of earlier entries.
type preparation struct {
	entry *raftpb.Entry
	// Node.mutex guards isStarted.
	isStarted bool
	// result is set before completion ends. It stays nil if the entry is malformed or too large.
	result     *decodedEntry
	completion sync.WaitGroup
}

// preparationQueue holds the preparations of the entries that stepApply has not taken, in index order.
type preparationQueue struct {
	preparations []*preparation
	sizeBytes    int
}

// ColdStateReporter is a StateMachine whose commands can wait for reads of the disk.
type ColdStateReporter interface {
	// IsStateCold reports whether they currently do, so that every entry repays its preparation. It must not block.
	IsStateCold() bool
}

// queuePreparations replaces the log from the first of entries on.
func (n *Node) queuePreparations(entries []*raftpb.Entry) {
	minEntryBytes := minPreparedEntryBytes
	if reporter, isReporter := n.config.StateMachine.(ColdStateReporter); isReporter && reporter.IsStateCold() {
		minEntryBytes = 1
	}
	n.applies.preparations.addEntries(entries, minEntryBytes)
	n.wakePrepareWorker()
}

func (q *preparationQueue) addEntries(entries []*raftpb.Entry, minEntryBytes int) {
	q.removeRange(q.countBelow(entries[0].GetIndex()), len(q.preparations))
	for _, entry := range entries {
		sizeBytes := len(entry.GetData())
		if sizeBytes >= minEntryBytes && q.sizeBytes+sizeBytes <= maxWaitingEntryBytes {
			q.preparations, q.sizeBytes = append(q.preparations, &preparation{entry: entry}), q.sizeBytes+sizeBytes
		}
	}
}

func (q *preparationQueue) countBelow(index uint64) int {
	return sort.Search(len(q.preparations), func(position int) bool { return q.preparations[position].entry.GetIndex() >= index })
}

func (q *preparationQueue) removeRange(start, end int) {
	for _, removed := range q.preparations[start:end] {
		q.sizeBytes -= len(removed.entry.GetData())
	}
	q.preparations = slices.Delete(q.preparations, start, end)
}

// findStartable returns the next preparation for a worker, or nil.
func (q *preparationQueue) findStartable() *preparation {
	for _, candidate := range q.preparations[:min(len(q.preparations), preparedEntryCount)] {
		if !candidate.isStarted {
			return candidate
		}
	}
	return nil
}

// takeStarted removes the preparations up to the end of run, and returns those that a worker has started.
func (q *preparationQueue) takeStarted(run []*raftpb.Entry) (started []*preparation) {
	if len(run) == 0 {
		return nil
	}
	count := q.countBelow(run[len(run)-1].GetIndex() + 1)
	for _, taken := range q.preparations[:count] {
		if taken.isStarted {
			started = append(started, taken)
		}
	}
	q.removeRange(0, count)
	return started
}

// waitForDecodedEntry returns the result of the preparation of entry, or decodes it if started has none.
func waitForDecodedEntry(entry *raftpb.Entry, started []*preparation) (decodedEntry, error) {
	for _, candidate := range started {
		if logentry.GetPosition(candidate.entry) == logentry.GetPosition(entry) {
			candidate.completion.Wait()
			if candidate.result != nil {
				return *candidate.result, nil
			}
		}
	}
	return decodeEntry(entry)
}

func (n *Node) wakePrepareWorker() {
	if n.applies.preparations.findStartable() != nil {
		n.prepareSignal.notify()
	}
}

// stepPrepare prepares one entry, and reports whether there was one. Its calls can be concurrent.
func (n *Node) stepPrepare() bool {
	n.mutex.Lock()
	next := n.applies.preparations.findStartable()
	if next == nil {
		n.mutex.Unlock()
		return false
	}
	next.isStarted = true
	next.completion.Add(1)
	n.wakePrepareWorker()
	n.mutex.Unlock()

	next.result = n.prepareEntry(next.entry)
	next.completion.Done()
	return true
}

// prepareEntry leaves it to stepApply to report a malformed entry.
func (n *Node) prepareEntry(entry *raftpb.Entry) *decodedEntry {
	maxBytes := n.config.Memory.GetBytes(membudget.PreparedEntries) / (2 * preparedEntryCount)
	stamp, records, err := logentry.DecodeEntry(entry)
	commandBytes := logentry.SumCommandBytes(records)
	if err != nil || commandBytes > maxBytes/8 {
		return nil
	}
	commands, err := logentry.DecodeCommands(records)
	if err != nil {
		return nil
	}
	n.metrics.preparedCommands.Add(float64(len(commands)))
	return &decodedEntry{stamp, records, commands, n.config.StateMachine.PrepareCommands(commands, maxBytes-commandBytes)}
}

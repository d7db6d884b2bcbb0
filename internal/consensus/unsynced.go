package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// LogReader is the part of raft.Storage that a LogTail needs.
type LogReader interface {
	LastIndex() (uint64, error)
	Term(index uint64) (uint64, error)
	Entries(lowIndex, highIndex, maxBytes uint64) ([]*raftpb.Entry, error)
}

// CaptureLog returns Raft's log, including the entries that wait for the disk. This member can have applied those.
func (n *Node) CaptureLog() LogReader {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.captureLog()
}

func (n *Node) captureLog() LogReader {
	return newUnsyncedLog(n.config.Log, slices.Concat(n.appends.writing, n.appends.pending.writes))
}

// unsyncedLog is a stored log whose end is replaced by entries, which is not empty.
type unsyncedLog struct {
	stored  LogReader
	entries []*raftpb.Entry
	// previousTerm is the term of the stored entry before entries.
	previousTerm uint64
}

// newUnsyncedLog returns stored as it will be after writes.
func newUnsyncedLog(stored LogReader, writes []logWrite) LogReader {
	var entries []*raftpb.Entry
	for _, write := range writes {
		if len(write.entries) > 0 {
			entries = slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() >= write.entries[0].GetIndex() })
			entries = append(entries, write.entries...)
		}
	}
	if len(entries) == 0 {
		return stored
	}
	previousTerm, _ := stored.Term(entries[0].GetIndex() - 1) // Term reports a failure.
	return unsyncedLog{stored, entries, previousTerm}
}

func (l unsyncedLog) LastIndex() (uint64, error) { return l.entries[len(l.entries)-1].GetIndex(), nil }

// Term fails for an element of entries once the stored log no longer precedes it.
func (l unsyncedLog) Term(index uint64) (uint64, error) {
	firstIndex := l.entries[0].GetIndex()
	if index < firstIndex {
		return l.stored.Term(index)
	}
	previousTerm, err := l.stored.Term(firstIndex - 1)
	switch {
	case err != nil || previousTerm != l.previousTerm:
		return 0, raft.ErrCompacted
	case index-firstIndex >= uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	default:
		return l.entries[index-firstIndex].GetTerm(), nil
	}
}

// Entries returns stored entries, or one element of entries.
func (l unsyncedLog) Entries(lowIndex, highIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	firstIndex := l.entries[0].GetIndex()
	if lowIndex < firstIndex {
		return l.stored.Entries(lowIndex, min(highIndex, firstIndex), maxBytes)
	}
	return l.entries[lowIndex-firstIndex:][:1], nil
}

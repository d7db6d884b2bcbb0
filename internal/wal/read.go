package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

func (l *Log) getLastIndex() uint64 { return l.state.baseIndex + uint64(len(l.positions)) }

// GetHardState returns the last hard state appended. Its fields are zero in a new log.
func (l *Log) GetHardState() *raftpb.HardState {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return &raftpb.HardState{Term: new(l.state.term), Vote: new(l.state.vote), Commit: new(l.state.commit)}
}

// FirstIndex implements raft.Storage. It never fails.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state.baseIndex + 1, nil
}

// LastIndex implements raft.Storage. It never fails.
func (l *Log) LastIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.getLastIndex(), nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch {
	case index < l.state.baseIndex:
		return 0, raft.ErrCompacted
	case index == l.state.baseIndex:
		return l.state.baseTerm, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.positions[index-l.state.baseIndex-1].term, nil
	}
}

// GetRetentionIndex returns the lowest index such that the entries after it take at most maxBytes.
func (l *Log) GetRetentionIndex(maxBytes int64) uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state.baseIndex + uint64(sort.Search(len(l.positions), func(i int) bool {
		return getTotalBytes(l.positions[i:]) <= maxBytes
	}))
}

// getTotalBytes returns the size of the records at positions, which must not be empty.
func getTotalBytes(positions []position) int64 {
	return positions[len(positions)-1].cumulativeBytes - positions[0].cumulativeBytes + positions[0].recordBytes
}

// Entries implements raft.Storage. It returns ErrCorrupt if an entry on the disk is damaged.
func (l *Log) Entries(lowIndex, highIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, spans, err := l.planRead(lowIndex, highIndex, maxBytes)
	index := lowIndex
	for _, span := range spans {
		if err := span.readEntries(entries[index-lowIndex:], index); err != nil {
			// The file may have been dropped and then removed or recycled during the read.
			if firstIndex, _ := l.FirstIndex(); lowIndex < firstIndex {
				return nil, raft.ErrCompacted
			}
			return nil, fmt.Errorf("read log file %s: %w", formatFileName(span.file.sequence), err)
		}
		index += uint64(len(span.positions))
	}
	return entries, err
}

// IsOnlyOnDisk reports whether the log has the entry at index, and Entries would read it from a file.
func (l *Log) IsOnlyOnDisk(index uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return index > l.state.baseIndex && index+uint64(len(l.cache)) <= l.getLastIndex()
}

// GetCachedEntries is Entries without any read of a file. The entries that would need one are a prefix of nil elements,
// and uncachedBytes is their size.
func (l *Log) GetCachedEntries(lowIndex, highIndex, maxBytes uint64) (entries []*raftpb.Entry, uncachedBytes uint64, err error) {
	entries, spans, err := l.planRead(lowIndex, highIndex, maxBytes)
	for _, span := range spans {
		uncachedBytes += uint64(getTotalBytes(span.positions))
	}
	return entries, uncachedBytes, err
}

// fileSpan is a run of consecutive entries in one file.
type fileSpan struct {
	file      *logFile
	positions []position
}

// planRead returns the result of Entries with a prefix of nil elements, and the spans that hold that prefix.
func (l *Log) planRead(lowIndex, highIndex, maxBytes uint64) ([]*raftpb.Entry, []fileSpan, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch {
	case lowIndex <= l.state.baseIndex:
		return nil, nil, raft.ErrCompacted
	case highIndex > l.getLastIndex()+1:
		return nil, nil, raft.ErrUnavailable
	case lowIndex >= highIndex:
		return nil, nil, nil
	}
	start := int(lowIndex - l.state.baseIndex - 1)
	positions := l.positions[start : highIndex-l.state.baseIndex-1]
	entryCount := max(1, sort.Search(len(positions), func(i int) bool { return uint64(getTotalBytes(positions[:i+1])) > maxBytes }))
	entries := make([]*raftpb.Entry, entryCount)

	cacheStart := len(l.positions) - len(l.cache)
	uncachedCount := min(entryCount, max(0, cacheStart-start))
	copy(entries[uncachedCount:], l.cache[max(0, start-cacheStart):])

	var spans []fileSpan
	for uncached := slices.Clone(positions[:uncachedCount]); len(uncached) > 0; {
		sequence := uncached[0].sequence
		count := sort.Search(len(uncached), func(i int) bool { return uncached[i].sequence > sequence })
		spans = append(spans, fileSpan{l.files[sequence-l.files[0].sequence], uncached[:count]})
		uncached = uncached[count:]
	}
	return entries, spans, nil
}

func (s fileSpan) readEntries(entries []*raftpb.Entry, firstIndex uint64) error {
	start, last := s.positions[0].offset, s.positions[len(s.positions)-1]
	data := make([]byte, last.offset+last.recordBytes-start)
	if _, err := s.file.ReadAt(data, start); err != nil && !errors.Is(err, io.EOF) {
		return vfs.WrapDamage(err, ErrCorrupt)
	}
	for i, position := range s.positions {
		index := firstIndex + uint64(i)
		entries[i] = decodeEntry(data[position.offset-start:])
		if entries[i].GetIndex() != index || entries[i].GetTerm() != position.term {
			return fmt.Errorf("entry %d at offset %d is damaged: %w", index, position.offset, ErrCorrupt)
		}
	}
	return nil
}

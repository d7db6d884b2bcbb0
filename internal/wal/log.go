package wal

import (
	"errors"
	"fmt"
	"math"
	"sort"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

var (
	// ErrCorrupt means that data which was synced is damaged or missing.
	ErrCorrupt = errors.New("log is corrupt")
	// ErrUnknownFormat means that the directory holds a log of another program or format version.
	ErrUnknownFormat = errors.New("unknown log format")

	errClosed = errors.New("log is closed")
)

const (
	defaultSegmentBytes = 32 << 20
	// maxIdleBufferBytes bounds the write buffer that stays allocated after a large group.
	maxIdleBufferBytes = 4 << 20
	// A file is sealed when less than this fraction of it is free, so that few groups extend a file.
	sealFractionDivisor = 16
	// Sync prepares the next file itself once the active one has this multiple of Options.SegmentBytes.
	maxGrowthFactor = 2
	// minPageBytes divides every page size. SIGKILL ends a write only between two pages.
	minPageBytes = 4 << 10
)

// Options configures a Log. A zero field selects its default.
type Options struct {
	// Clock must be the clock from which the file system takes change times.
	Clock clock.Clock
	// SegmentBytes is the size to which files are preallocated. The first files of a log are smaller.
	SegmentBytes int64
	// CacheBytes bounds the synced entries that stay in memory.
	CacheBytes  int64
	StopRecords StopRecords
	// OriginPath is the file that identifies the directory in which the log was last opened. Without it, only a complete
	// log is original.
	OriginPath string
	// RecordLocation, if not nil, durably stores the vfs.Inode.ID of the log's directory outside the data directory.
	// Its token must change whenever location does. A log that was last opened with another token is neither verified
	// nor original.
	RecordLocation func(location string) (token string, err error)
	// MustExist makes Open return ErrCorrupt instead of creating a log. It is also the initial argument of SetSoleCopy.
	MustExist bool
	// CopyVoterCount, if Open finds that the log's last file is a copy, is the argument of RaisePriorVoterCount in its
	// first write, which erases that evidence.
	CopyVoterCount int
	// PreallocationFS is the log's file system without any waiting for space. Maintain fills new files through it,
	// because only its next call could free that space.
	PreallocationFS vfs.FS
	// RetryWhileFull repeats operation as long as the log's file system would wait for space. The default calls it once.
	RetryWhileFull func(operation func() error) error
}

// position locates an entry. It has no pointers, so that the garbage collector does not scan the index.
type position struct {
	term, sequence  uint64
	offset          int64
	recordBytes     int64
	cumulativeBytes int64 // of this entry and the earlier ones, from an arbitrary origin
}

// Log is a durable Raft log.
type Log struct {
	fs         vfs.FS
	directory  string
	options    Options
	isVerified bool
	// incarnations is the content of the files incarnationsNames at Open.
	incarnations []byte
	// priorWriteUnixNanos is the wall time of the last group before Open, or zero.
	priorWriteUnixNanos uint64

	// Owned by the writing goroutine.
	activeFile  *logFile
	writeOffset int64  // of the next group in activeFile
	buffer      []byte // the next group: space for its header, then the unsynced entries
	isDirty     bool
	failure     error
	// reservedBytes is the size to which Append has extended activeFile, or zero. It may not be durable.
	reservedBytes int64
	syncedEndFile vfs.File // nil before the first record

	// locationToken is the result of Options.RecordLocation.
	locationToken string
	// isSoleCopy is the last argument of SetSoleCopy.
	isSoleCopy atomic.Bool
	// isStopRecordAllowed is the last argument of AllowStopRecord.
	isStopRecordAllowed atomic.Bool
	// requestedIndex is the last argument of AllowTruncation.
	requestedIndex atomic.Uint64
	// needsSideFiles is set by the first call of AcquireSideFile.
	needsSideFiles atomic.Bool
	// isSyncWaiting is set while Sync waits for the next file, whose preallocation then omits its intermediate syncs.
	isSyncWaiting atomic.Bool

	// maintenanceMutex serializes the creation and removal of files. It is acquired before mutex.
	maintenanceMutex sync.Mutex
	// spareProgress is from the last preparation of a spare file. maintenanceMutex guards it.
	spareProgress appendProgress

	// mutex guards the fields below, and is never held during I/O. Only the writing goroutine changes state,
	// positions, cache and files, so it reads them without the mutex.
	mutex      sync.RWMutex
	state      logState
	positions  []position      // positions[i] is entry state.baseIndex+1+i
	cache      []*raftpb.Entry // a suffix of the log that includes every unsynced entry
	cacheBytes int64
	// cachesUncommitted is set by CacheUncommittedEntries.
	cachesUncommitted bool
	files             []*logFile // consecutive sequences, ending with activeFile
	spareFile         *logFile   // the durable successor of activeFile, or nil
	obsoleteFiles     []*logFile // no durable state refers to them
	// sideFiles are durable. They are usable once a synced group has hasSideFiles. No group refers to obsoleteSideFiles.
	sideFiles, obsoleteSideFiles []*SideFile
	areSideFilesUsable           bool
	isClosed                     bool
}

// IsVerified reports whether, at Open, the log was marked complete and its files were provably those last written:
// same boot, mount and directory, and no modification after its own last write. If not, Open has cleared the mark.
func (l *Log) IsVerified() bool { return l.isVerified }

// SetComplete durably records whether the log holds everything that this member has ever promised.
func (l *Log) SetComplete(isComplete bool) error {
	l.mutex.Lock()
	l.isDirty = l.isDirty || l.state.isComplete != isComplete || l.state.isOriginal
	l.state.isComplete, l.state.isOriginal = isComplete, false
	if isComplete {
		l.state.priorVoterCount, l.state.mayLackSyncedData = 0, false
	}
	l.mutex.Unlock()
	return l.Sync()
}

// MarkIncomplete is SetComplete(false) and RaisePriorVoterCount in one durable write. If hasLostData, it also sets the
// result of MayLackSyncedData.
func (l *Log) MarkIncomplete(priorVoterCount int, hasLostData bool) error {
	l.mutex.Lock()
	previous := l.state
	l.state.priorVoterCount = max(l.state.priorVoterCount, priorVoterCount)
	l.state.mayLackSyncedData = l.state.mayLackSyncedData || hasLostData
	l.isDirty = l.isDirty || l.state != previous
	l.mutex.Unlock()
	return l.SetComplete(false)
}

// MayLackSyncedData reports whether, since the log was last complete, MarkIncomplete has recorded a loss or an Open has
// found no end marker. A torn write leaves the same bytes as the loss of the last synced groups.
func (l *Log) MayLackSyncedData() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state.mayLackSyncedData
}

// RaisePriorVoterCount raises the result of GetPriorVoterCount to voterCount, at most 15. The next group makes that durable.
func (l *Log) RaisePriorVoterCount(voterCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.priorVoterCount = max(l.state.priorVoterCount, voterCount)
}

// GetPriorVoterCount returns the highest argument of RaisePriorVoterCount since the log was last complete.
func (l *Log) GetPriorVoterCount() int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state.priorVoterCount
}

// Append buffers hardState, unless it is nil, and the consecutive entries, which replace any existing entries from
// the index of the first one on. The log retains the entries, so the caller must not modify them. On a full
// disk, it can sync the earlier entries and apply AllowTruncation.
func (l *Log) Append(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	if l.failure != nil {
		return l.failure
	}
	if err := l.validateIndexes(entries); err != nil {
		return err
	}
	if err := l.reserveSpace(entries); err != nil {
		l.failure = fmt.Errorf("extend log: %w", err)
		return l.failure
	}
	offset := l.writeOffset + int64(len(l.buffer))
	for _, entry := range entries {
		l.buffer = appendEntry(l.buffer, entry)
	}
	l.isDirty = l.isDirty || hardState != nil || len(entries) > 0

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hardState != nil {
		l.state.term, l.state.vote, l.state.commit = hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
	}
	if len(entries) > 0 {
		l.truncateSuffix(entries[0].GetIndex())
	}
	for _, entry := range entries {
		recordBytes := getRecordBytes(entry)
		l.appendPosition(position{term: entry.GetTerm(), sequence: l.activeFile.sequence, offset: offset, recordBytes: recordBytes})
		l.cache = append(l.cache, entry)
		l.cacheBytes += recordBytes
		offset += recordBytes
	}
	return nil
}

func (l *Log) validateIndexes(entries []*raftpb.Entry) error {
	lowest, highest := l.state.baseIndex+1, l.getLastIndex()+1
	for _, entry := range entries {
		if entry.GetIndex() < lowest || entry.GetIndex() > highest {
			return fmt.Errorf("append to log: entry index %d, expected %d to %d", entry.GetIndex(), lowest, highest)
		}
		lowest, highest = entry.GetIndex()+1, entry.GetIndex()+1
	}
	return nil
}

func (l *Log) appendPosition(next position) {
	next.cumulativeBytes = next.recordBytes
	if len(l.positions) > 0 {
		next.cumulativeBytes += l.positions[len(l.positions)-1].cumulativeBytes
	}
	l.positions = append(l.positions, next)
}

// truncateSuffix drops the entries from index on.
func (l *Log) truncateSuffix(index uint64) {
	l.positions = l.positions[:index-l.state.baseIndex-1]
	for last := len(l.cache) - 1; last >= 0 && l.cache[last].GetIndex() >= index; last-- {
		l.cacheBytes -= getRecordBytes(l.cache[last])
		l.cache[last] = nil
		l.cache = l.cache[:last]
	}
}

// Sync makes everything appended durable, with one sync.
func (l *Log) Sync() error { return l.SyncWithCallback(nil) }

// SyncWithCallback is Sync. If that writes a group and onWritten is not nil, it calls onWritten before it waits for the
// disk. From then on, everything appended survives the end of the process.
func (l *Log) SyncWithCallback(onWritten func()) error {
	if l.failure != nil || !l.isDirty {
		return l.failure
	}
	// Without a spare file the active one grows, which is slower than sealing it but does not wait for Maintain. Only
	// sealed files can be truncated, so that growth has a bound.
	if l.writeOffset > maxGrowthFactor*l.options.SegmentBytes {
		l.isSyncWaiting.Store(true)
		_ = l.Maintain() // The periodic call reports an error that persists.
		l.isSyncWaiting.Store(false)
	}
	var successor *logFile
	l.mutex.RLock()
	if sizeBytes := l.activeFile.sizeBytes; l.writeOffset+int64(len(l.buffer)) >= sizeBytes-sizeBytes/sealFractionDivisor {
		successor = l.spareFile
	}
	l.mutex.RUnlock()
	return l.writeGroup(successor, onWritten)
}

// writeGroup writes and syncs the buffer. If successor is not nil, the group seals the active file.
func (l *Log) writeGroup(successor *logFile, onWritten func()) error {
	file, endOffset := l.activeFile, l.writeOffset+int64(len(l.buffer))
	// RaisePriorVoterCount and Maintain can be concurrent.
	l.mutex.RLock()
	state := l.state
	l.mutex.RUnlock()
	header := newGroupHeader(state, l.buffer[groupHeaderBytes:])
	header.isSealed, header.fileBytes = successor != nil, file.sizeBytes
	group := appendTag(l.buffer, endMagic, file.sequence, endOffset)
	// The kernel would first read the rest of a last page that it has not cached.
	markerEnd := endOffset + tagBytes
	pageEnd := min((markerEnd+minPageBytes-1)/minPageBytes*minPageBytes, file.sizeBytes)
	group = append(group, zeroes[:max(0, pageEnd-markerEnd)]...)
	err := file.writeGroup(&header, group, l.writeOffset, l.options.Clock, l.isVerifiable())
	if err == nil {
		if onWritten != nil {
			onWritten()
		}
		err = file.Sync()
	}
	if err == nil {
		err = l.recordSyncedEnd(file.sequence, endOffset)
	}
	if err != nil {
		l.failure = fmt.Errorf("write log: %w", err)
		return l.failure
	}
	l.buffer, l.writeOffset, l.isDirty = group[:groupHeaderBytes], endOffset, false
	if cap(l.buffer) > maxIdleBufferBytes {
		l.buffer = make([]byte, groupHeaderBytes)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	file.sizeBytes, l.areSideFilesUsable = max(file.sizeBytes, endOffset+tagBytes), state.hasSideFiles
	if successor != nil {
		l.files, l.spareFile, l.activeFile, l.writeOffset = append(l.files, successor), nil, successor, 0
		l.reservedBytes = 0
	}
	for l.files[0].sequence < l.state.oldestSequence {
		l.obsoleteFiles, l.files = append(l.obsoleteFiles, l.files[0]), l.files[1:]
	}
	l.evictEntries()
	return nil
}

// writeGroup fills in the header of group, and writes group at offset. isVerifiable allows a timed marker.
func (f *logFile) writeGroup(header *groupHeader, group []byte, offset int64, wallClock clock.Clock, isVerifiable bool) error {
	if isVerifiable && offset%minPageBytes+int64(len(group)) > minPageBytes {
		// A header before a partial payload looks like damage to a synced group, so an end marker stays until the rest is written.
		appendTimedMarker(group[:0], f.sequence, offset, wallClock.ReadWall())
		if _, err := f.WriteAt(group, offset); err != nil {
			return err
		}
		group = group[:groupHeaderBytes]
	}
	// The clock is read last, because Open compares its value with the change time that the write sets.
	header.wallUnixNanos = uint64(wallClock.ReadWall().UnixNano())
	header.encode(group, f.sequence, offset)
	_, err := f.WriteAt(group, offset)
	return err
}

// CacheUncommittedEntries loads the entries above both committedIndex and the stored commit index. From then on, no
// entry above the stored commit index is evicted, whatever Options.CacheBytes. It must not be concurrent with a write.
func (l *Log) CacheUncommittedEntries(committedIndex uint64) error {
	firstCachedIndex := l.getLastIndex() + 1 - uint64(len(l.cache))
	entries, err := l.Entries(max(committedIndex, l.state.commit, l.state.baseIndex)+1, firstCachedIndex, math.MaxUint64)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range entries {
		l.cacheBytes += getRecordBytes(entry)
	}
	l.cache, l.cachesUncommitted = append(entries, l.cache...), true
	return nil
}

func (l *Log) evictEntries() {
	for len(l.cache) > len(l.positions) ||
		l.cacheBytes > l.options.CacheBytes && (!l.cachesUncommitted || l.cache[0].GetIndex() <= l.state.commit) {
		l.cacheBytes -= getRecordBytes(l.cache[0])
		l.cache[0] = nil
		l.cache = l.cache[1:]
	}
}

// TruncatePrefix drops the files that hold no entry above index, apart from the active one. Maintain erases them.
func (l *Log) TruncatePrefix(index uint64) error {
	if l.failure != nil || index < l.state.baseIndex {
		return l.failure
	}
	oldestSequence := l.activeFile.sequence
	if index < l.getLastIndex() {
		oldestSequence = l.positions[index-l.state.baseIndex].sequence
	}
	if oldestSequence == l.state.oldestSequence {
		return nil
	}
	dropCount := sort.Search(len(l.positions), func(i int) bool { return l.positions[i].sequence >= oldestSequence })

	l.mutex.Lock()
	l.state.oldestSequence, l.isDirty = oldestSequence, true
	if dropCount > 0 {
		l.state.baseIndex, l.state.baseTerm = l.state.baseIndex+uint64(dropCount), l.positions[dropCount-1].term
		l.positions = l.positions[dropCount:]
	}
	l.mutex.Unlock()
	return l.Sync()
}

// Reset durably drops all entries and erases their files. The hard state stays, and the next entry is index+1.
func (l *Log) Reset(index, term uint64) error {
	if err := l.Rotate(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.state.oldestSequence, l.state.baseIndex, l.state.baseTerm = l.activeFile.sequence, index, term
	l.positions, l.cache, l.cacheBytes = nil, nil, 0
	l.mutex.Unlock()
	if err := l.writeGroup(nil, nil); err != nil {
		return err
	}
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	return l.removeObsoleteFiles()
}

// Close syncs the log, unless it has failed before, and closes its files.
func (l *Log) Close() error {
	var err error
	if l.failure == nil {
		if err = l.Sync(); err == nil {
			l.writeStopRecord()
		}
	}
	l.failure = errClosed
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.mutex.Lock()
	wasClosed, files := l.isClosed, append(l.listFiles(), l.listSideFiles()...)
	l.isClosed = true
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	if l.syncedEndFile != nil {
		err = errors.Join(err, l.syncedEndFile.Close())
	}
	return err
}

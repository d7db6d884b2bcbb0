package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	fileSuffix = ".wal"
	// The first file is small, so that a new node starts quickly. Each successor is fileGrowthFactor times as large.
	initialFileBytes = 1 << 20
	fileGrowthFactor = 4
	// A file above initialFileBytes takes at most 1/maxFreeSpaceDivisor of the free space.
	maxFreeSpaceDivisor = 4
	// Preallocation syncs after each zeroSyncBytes, so that a sync of the log never queues behind more than that.
	zeroSyncBytes = 256 << 10
	// A log that grows faster than this gets files without written zeroes, which would double its traffic to the disk.
	maxZeroedBytesPerSecond = 48 << 20
	// maxRecyclableFiles bounds the obsolete files that are kept for reuse.
	maxRecyclableFiles = 4
)

var zeroes [64 << 10]byte

// logFile is an open file of the log. Log.mutex guards sizeBytes and isRecyclable.
type logFile struct {
	vfs.File
	sequence  uint64
	sizeBytes int64
	// isRecyclable is false for a file that may hold purged data: one that existed at the last Open or Rotate.
	isRecyclable bool
}

func (f *logFile) writeDurably(data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}

func formatFileName(sequence uint64) string { return fmt.Sprintf("%016x%s", sequence, fileSuffix) }

func (l *Log) getPath(sequence uint64) string {
	return filepath.Join(l.directory, formatFileName(sequence))
}

// listFiles returns every open file that has a sequence. The caller holds l.mutex.
func (l *Log) listFiles() []*logFile {
	files := slices.Concat(l.obsoleteFiles, l.files)
	if l.spareFile != nil {
		files = append(files, l.spareFile)
	}
	return files
}

// GetDiskBytes returns the size of all files, including preallocated space.
func (l *Log) GetDiskBytes() (diskBytes int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, file := range append(l.listFiles(), l.listSideFiles()...) {
		diskBytes += file.sizeBytes
	}
	return diskBytes
}

// HasFilesToErase reports whether the disk can still hold a truncated file that Maintain removes instead of recycling it.
// That includes every truncated file from before the last Rotate.
func (l *Log) HasFilesToErase() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.obsoleteSideFiles) > 0 ||
		slices.ContainsFunc(l.listFiles(), func(file *logFile) bool { return file.sequence < l.state.oldestSequence && !file.isRecyclable })
}

// Maintain removes obsolete files and prepares the successor of the active file. It is cheap if there is nothing to
// do. Its errors are not permanent: syscall.ENOSPC warns that the disk is full while the active file still has room.
func (l *Log) Maintain() error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	if l.isClosed {
		return errClosed
	}
	return errors.Join(l.removeObsoleteFiles(), l.prepareSpareFile(), l.maintainSideFiles())
}

// removeObsoleteFiles removes those that will not be recycled. The caller holds l.maintenanceMutex.
func (l *Log) removeObsoleteFiles() error {
	var removable []*logFile
	freeBytes, freeErr := l.fs.GetFreeBytes(l.directory)
	l.mutex.RLock()
	keptCount := maxRecyclableFiles
	if freeErr == nil && freeBytes < l.options.SegmentBytes {
		// Other writes may be waiting for space, so only the next spare file stays.
		keptCount = 0
		if l.spareFile == nil {
			keptCount = 1
		}
	}
	for i, file := range l.obsoleteFiles {
		if !file.isRecyclable || i < len(l.obsoleteFiles)-keptCount {
			removable = append(removable, file)
		}
	}
	l.mutex.RUnlock()
	if len(removable) == 0 {
		return nil
	}
	for _, file := range removable {
		if err := l.fs.Remove(l.getPath(file.sequence)); err != nil {
			return fmt.Errorf("remove log file: %w", err)
		}
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return fmt.Errorf("remove log files: %w", err)
	}
	var err error
	for _, file := range removable {
		l.forgetObsoleteFile(file)
		err = errors.Join(err, file.Close())
	}
	return err
}

func (l *Log) forgetObsoleteFile(file *logFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.obsoleteFiles = slices.DeleteFunc(l.obsoleteFiles, func(other *logFile) bool { return other == file })
}

// appendProgress is position.cumulativeBytes of the last entry at a monotonic time.
type appendProgress struct {
	time            time.Duration
	cumulativeBytes int64
}

// prepareSpareFile requires l.maintenanceMutex. The active file cannot change while there is no spare one.
func (l *Log) prepareSpareFile() error {
	l.mutex.RLock()
	hasSpareFile, activeFile := l.spareFile != nil, *l.files[len(l.files)-1]
	progress := appendProgress{time: l.options.Clock.ReadMonotonic()}
	if len(l.positions) > 0 {
		progress.cumulativeBytes = l.positions[len(l.positions)-1].cumulativeBytes
	}
	var obsoleteFile *logFile
	if i := slices.IndexFunc(l.obsoleteFiles, func(file *logFile) bool { return file.isRecyclable }); i >= 0 {
		obsoleteFile = l.obsoleteFiles[i]
	}
	l.mutex.RUnlock()
	if hasSpareFile {
		return nil
	}
	previous := l.spareProgress
	l.spareProgress = progress
	writesZeroes := progress.time == previous.time ||
		float64(progress.cumulativeBytes-previous.cumulativeBytes) <= maxZeroedBytesPerSecond*(progress.time-previous.time).Seconds()
	var spareFile *logFile
	var err error
	if obsoleteFile != nil {
		spareFile, err = l.recycleFile(obsoleteFile, activeFile.sequence+1)
	} else {
		spareFile, err = l.createFile(activeFile.sequence+1, fileGrowthFactor*activeFile.sizeBytes, writesZeroes)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spareFile = spareFile
	return err
}

// recycleFile reuses allocated blocks, which halves the bytes written in comparison with createFile.
func (l *Log) recycleFile(obsoleteFile *logFile, sequence uint64) (*logFile, error) {
	if err := l.fs.Rename(l.getPath(obsoleteFile.sequence), l.getPath(sequence)); err != nil {
		return nil, fmt.Errorf("recycle log file: %w", err)
	}
	l.forgetObsoleteFile(obsoleteFile)
	file := *obsoleteFile
	file.sequence = sequence
	return l.finishFile(&file, nil)
}

// createFile only reserves the space unless writesZeroes. The first write to such space needs a journal commit.
func (l *Log) createFile(sequence uint64, sizeBytes int64, writesZeroes bool) (*logFile, error) {
	sizeBytes = min(sizeBytes, l.options.SegmentBytes)
	freeBytes, err := l.fs.GetFreeBytes(l.directory)
	// Preallocation must leave the last space to the storage engine, which needs it to apply deletes.
	sizeBytes = min(sizeBytes, max(initialFileBytes, freeBytes/maxFreeSpaceDivisor))
	if err == nil && freeBytes < sizeBytes {
		err = fmt.Errorf("%d bytes are free in %s: %w", freeBytes, l.directory, syscall.ENOSPC)
	}
	file := &logFile{sequence: sequence, sizeBytes: sizeBytes, isRecyclable: sizeBytes == l.options.SegmentBytes}
	if err == nil {
		file.File, err = l.options.PreallocationFS.Create(l.getPath(sequence))
	}
	if err != nil {
		return nil, fmt.Errorf("create log file of %d bytes: %w", sizeBytes, err)
	}
	if !writesZeroes {
		err = file.Allocate(sizeBytes)
	}
	if writesZeroes || errors.Is(err, errors.ErrUnsupported) {
		err = l.writeZeroes(file)
	}
	var reopened vfs.File
	if err == nil {
		reopened, err = l.fs.Open(l.getPath(sequence))
	}
	if err == nil {
		err, file.File = file.Close(), reopened
	}
	return l.finishFile(file, err)
}

func (l *Log) writeZeroes(file *logFile) (err error) {
	for offset := int64(0); offset < file.sizeBytes && err == nil; offset += int64(len(zeroes)) {
		_, err = file.WriteAt(zeroes[:min(int64(len(zeroes)), file.sizeBytes-offset)], offset)
		if err == nil && offset > 0 && offset%zeroSyncBytes == 0 && !l.isSyncWaiting.Load() {
			err = file.Sync()
		}
	}
	return err
}

// finishFile makes file a durable, empty log file. If that or the preceding step (err) fails, it removes the file.
func (l *Log) finishFile(file *logFile, err error) (*logFile, error) {
	if err == nil {
		err = file.writeDurably(appendTag(nil, endMagic, file.sequence, 0), 0)
	}
	if err == nil {
		err = l.fs.SyncDirectory(l.directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("prepare log file: %w", err), file.Close(), l.fs.Remove(l.getPath(file.sequence)))
	}
	return file, nil
}

// Rotate syncs the log and continues it in a new file. No earlier file is recycled afterwards, so TruncatePrefix at
// the current last index, followed by Maintain, leaves no byte of the earlier entries in any file.
func (l *Log) Rotate() error {
	if l.failure != nil {
		return l.failure
	}
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.mutex.Lock()
	for _, file := range l.listFiles() {
		file.isRecyclable = false
	}
	spareFile := l.spareFile
	l.spareFile = nil
	l.mutex.Unlock()

	// A recycled spare file holds old entries. Removing the unused files first also makes room on a full disk.
	if spareFile != nil {
		if err := errors.Join(spareFile.Close(), l.fs.Remove(l.getPath(spareFile.sequence))); err != nil {
			return fmt.Errorf("remove log file: %w", err)
		}
	}
	if err := l.removeObsoleteFiles(); err != nil {
		return err
	}
	successor, err := l.createFile(l.activeFile.sequence+1, initialFileBytes, true)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.spareFile, l.state.hasSideFiles, l.areSideFilesUsable = successor, false, false
	l.mutex.Unlock()
	if err := l.writeGroup(successor, nil); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sideFiles, l.obsoleteSideFiles = nil, append(l.obsoleteSideFiles, l.sideFiles...)
	return nil
}

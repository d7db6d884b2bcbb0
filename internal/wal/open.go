package wal

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const firstSequence = 1

// Open opens the log in directory, or creates one. Everything that it returns is durable. After ErrCorrupt or
// ErrUnknownFormat the files are unchanged.
func Open(fs vfs.FS, directory string, options Options) (*Log, error) {
	if options.Clock == nil {
		options.Clock = clock.System{}
	}
	if options.PreallocationFS == nil {
		options.PreallocationFS = fs
	}
	if options.RetryWhileFull == nil {
		options.RetryWhileFull = func(operation func() error) error { return operation() }
	}
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.CacheBytes = cmp.Or(options.CacheBytes, int64(membudget.Ample.GetBytes(membudget.LogCache)))
	opener := opener{Log: &Log{fs: fs, directory: directory, options: options, buffer: make([]byte, groupHeaderBytes)}}
	opener.SetSoleCopy(options.MustExist)
	if err := opener.openLog(); err != nil {
		for _, file := range opener.files {
			err = errors.Join(err, file.Close())
		}
		if opener.syncedEndFile != nil {
			err = errors.Join(err, opener.syncedEndFile.Close())
		}
		return nil, fmt.Errorf("open log %s: %w", directory, err)
	}
	return opener.Log, nil
}

// opener holds the state that only Open needs.
type opener struct {
	*Log
	sequences    []uint64 // of all files in the directory, ascending
	readBuffer   []byte
	hasSyncedEnd bool
	stopRecord   string // empty if there was none
	// sideNames are the side files in the directory, and sideGroups the intact groups of those to which the log refers.
	sideNames  []string
	sideGroups []sideGroup
}

func (o *opener) openLog() error {
	if err := o.listSequences(); err != nil {
		return err
	}
	if err := errors.Join(o.recordLocation(), o.consumeStopRecord()); err != nil {
		return err
	}
	locationHash, moveTime, err := o.identifyDirectory()
	if err != nil {
		return err
	}
	scans, last, err := o.scanFiles()
	if err != nil {
		return err
	}
	repairNames, err := o.readIncarnations()
	if err != nil {
		return err
	}
	switch {
	case o.hasSyncedEnd && last != nil:
		err = o.checkSyncedEnd(last)
	case o.hasSyncedEnd && !o.options.MustExist:
		// The record is no lower bound for a new log.
		err = errors.Join(o.fs.Remove(o.getSyncedEndPath()), o.fs.SyncDirectory(o.directory))
	}
	switch {
	case err != nil:
	case last == nil && o.options.MustExist:
		err = fmt.Errorf("the log is missing or empty: %w", ErrCorrupt)
	case last == nil:
		err = o.createFirstFile()
	default:
		o.state = last.lastHeader.logState
		err = o.recoverLog(scans, last, locationHash, moveTime)
	}
	if err != nil {
		return err
	}
	// The new location and the cleared claim are one atomic write, so that no later Open verifies a restored copy.
	o.state.locationHash, o.state.isComplete = locationHash, o.isVerified
	if err := o.appendSideGroups(); err != nil {
		return err
	}
	if err := o.writeGroup(nil, nil); err != nil {
		return err
	}
	// This follows the group, which has cleared isOriginal if the record differed.
	if err := errors.Join(o.recordDirectory(), o.repairIncarnations(repairNames)); err != nil {
		return err
	}
	return o.removeUnusedFiles()
}

func (o *opener) listSequences() error {
	if err := o.fs.MakeDirectory(o.directory); err != nil {
		return err
	}
	names, err := o.fs.List(o.directory)
	o.hasSyncedEnd = slices.Contains(names, syncedEndName)
	for _, name := range names {
		if strings.HasPrefix(name, sideFilePrefix) {
			o.sideNames = append(o.sideNames, name)
		}
		if digits, isLogFile := strings.CutSuffix(name, fileSuffix); isLogFile {
			sequence, err := strconv.ParseUint(digits, 16, 64)
			if err != nil || name != formatFileName(sequence) {
				return fmt.Errorf("file name %q: %w", name, ErrUnknownFormat)
			}
			o.sequences = append(o.sequences, sequence)
		}
	}
	return err
}

func (o *opener) createFirstFile() error {
	file, err := o.createFile(firstSequence, initialFileBytes, true)
	if err == nil {
		o.files, o.activeFile, o.state.oldestSequence = []*logFile{file}, file, firstSequence
	}
	return err
}

// scanFiles opens the files of the log as o.files. It returns their scans in the same order, and the scan that has
// the last group. A log whose creation was interrupted has none.
func (o *opener) scanFiles() (scans []*fileScan, last *fileScan, err error) {
	for _, sequence := range slices.Backward(o.sequences) {
		if last != nil && sequence < last.lastHeader.oldestSequence {
			break
		}
		scan, err := o.scanFile(sequence)
		if err != nil {
			return nil, nil, fmt.Errorf("file %s: %w", formatFileName(sequence), err)
		}
		scans = slices.Insert(scans, 0, scan)
		if last == nil && scan.lastHeader != nil {
			last = scan
		}
	}
	if last == nil {
		if len(scans) > 1 || len(scans) == 1 && o.sequences[0] != firstSequence {
			return nil, nil, fmt.Errorf("none of %d files has an intact group: %w", len(scans), ErrCorrupt)
		}
		return nil, nil, o.closeFilesFrom(0)
	}
	for i, expectedSequence := 0, last.lastHeader.oldestSequence; ; i, expectedSequence = i+1, expectedSequence+1 {
		switch {
		case i == len(scans) || scans[i].file.sequence != expectedSequence:
			return nil, nil, fmt.Errorf("file %s is missing: %w", formatFileName(expectedSequence), ErrCorrupt)
		case scans[i].isSealed():
		case expectedSequence < last.file.sequence,
			// A file is preallocated before its predecessor is sealed.
			scans[i].file.sizeBytes < groupHeaderBytes && !scans[i].hasEndMarker:
			return nil, nil, fmt.Errorf("file %s is damaged at offset %d: %w", formatFileName(expectedSequence), scans[i].endOffset, ErrCorrupt)
		default:
			return scans[:i+1], last, o.closeFilesFrom(i + 1)
		}
	}
}

func (o *opener) closeFilesFrom(index int) (err error) {
	for _, file := range o.files[index:] {
		err = errors.Join(err, file.Close())
	}
	o.files = o.files[:index]
	return err
}

func (o *opener) scanFile(sequence uint64) (*fileScan, error) {
	file, err := o.fs.Open(o.getPath(sequence))
	if err != nil {
		return nil, vfs.WrapDamage(err, ErrCorrupt)
	}
	scan := &fileScan{file: &logFile{File: file, sequence: sequence}}
	o.files = slices.Insert(o.files, 0, scan.file)
	if scan.file.sizeBytes, err = file.GetSize(); err != nil {
		return nil, err
	}
	content, err := o.readRange(file, 0, scan.file.sizeBytes)
	if err != nil {
		return nil, err
	}
	return scan, scan.decodeContent(content)
}

// readRange returns bytes that are valid until its next call.
func (o *opener) readRange(file vfs.File, start, end int64) ([]byte, error) {
	data := slices.Grow(o.readBuffer[:0], int(end-start))[:end-start]
	o.readBuffer = data
	_, err := file.ReadAt(data, start)
	return data, vfs.WrapDamage(err, ErrCorrupt)
}

func (o *opener) recoverLog(scans []*fileScan, last *fileScan, locationHash uint64, moveTime time.Time) (err error) {
	for _, scan := range scans {
		if err := o.replayEntries(scan.entries); err != nil {
			return err
		}
	}
	active := scans[len(scans)-1]
	o.activeFile, o.writeOffset = active.file, active.endOffset
	o.priorWriteUnixNanos = last.lastHeader.wallUnixNanos
	if o.isVerified, err = o.verifyFiles(last, active, locationHash, moveTime); err != nil {
		return err
	}
	wasClosed, err := o.matchesStopRecord(active)
	if err != nil {
		return err
	}
	o.isVerified = o.isVerified || wasClosed && last.lastHeader.isComplete
	if o.state.isOriginal, err = o.checkOrigin(last, active); err != nil {
		return err
	}
	if err := o.scanSideFiles(last, active); err != nil {
		return err
	}
	if err := o.detectCopy(last); err != nil {
		return err
	}
	// The last group may exist only in the page cache. After a failed sync its pages are even marked clean, so it
	// takes a write as well as a sync to make it durable before anything depends on it.
	group, err := o.readRange(last.file, last.lastOffset, last.endOffset)
	if err != nil {
		return err
	}
	o.state.isComplete = o.isVerified
	o.state.mayLackSyncedData = o.state.mayLackSyncedData || !active.hasEndMarker
	if err := o.recordWriteTime(); err != nil {
		return err
	}
	return last.file.writeDurably(group, last.lastOffset)
}

func (o *opener) replayEntries(entries []scannedEntry) error {
	for _, entry := range entries {
		// An entry beyond the end continues entries of an obsolete file. Since that file was dropped, a later
		// record has replaced them all.
		if entry.index > o.getLastIndex()+1 {
			continue
		}
		if entry.index <= o.state.baseIndex {
			return fmt.Errorf("entry index %d is not above base index %d: %w", entry.index, o.state.baseIndex, ErrCorrupt)
		}
		o.truncateSuffix(entry.index)
		o.appendPosition(entry.position)
	}
	return nil
}

// removeUnusedFiles removes the side files, the obsolete files and the spare one, which may be incomplete.
func (o *opener) removeUnusedFiles() error {
	for _, name := range o.sideNames {
		if err := o.fs.Remove(filepath.Join(o.directory, name)); err != nil {
			return err
		}
	}
	for _, sequence := range o.sequences {
		if sequence < o.state.oldestSequence || sequence > o.activeFile.sequence {
			if err := o.fs.Remove(o.getPath(sequence)); err != nil {
				return err
			}
		}
	}
	return o.fs.SyncDirectory(o.directory)
}

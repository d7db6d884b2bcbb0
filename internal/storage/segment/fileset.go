package segment

import (
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// fileSet is an immutable list of the engine's files.
//
// A view can find an address in the index that was appended after its set was replaced. Each set therefore keeps
// its successor open, and sets are released in the order of their creation.
type fileSet struct {
	// files is in address order. The last one is the active log file.
	files []*dataFile
	// indexFile is nil until the first one is written.
	indexFile *storedFile
	expired   expiredPrefix

	next atomic.Pointer[fileSet]
	// Engine.mutex guards the remaining fields. obsoleteFiles are those that next does not have.
	referenceCount int
	obsoleteFiles  []*storedFile
}

// expiredPrefix describes the part of the log in which only the last version of each live key is not dead.
type expiredPrefix struct {
	End record.Address
	// LastHeader is the header of the last record that was appended below End.
	LastHeader kv.RevisionHeader
}

func (s *fileSet) getActiveFile() *dataFile { return s.files[len(s.files)-1] }

// findFile returns the position of the last file that starts at or below address, or -1.
func (s *fileSet) findFile(address record.Address) int {
	low, high := 0, len(s.files)
	for low < high {
		if middle := (low + high) / 2; s.files[middle].start <= address {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// readRecord decodes the record at address into output.
func (s *fileSet) readRecord(address record.Address, output *record.Record) error {
	location, err := s.prefetchRecord(address)
	if err != nil {
		return err
	}
	return location.readRecord(output)
}

// prefetchRecord returns the location of the record at address, and prefetches its start. It waits for no I/O.
func (s *fileSet) prefetchRecord(address record.Address) (recordLocation, error) {
	for set := s; set != nil; set = set.next.Load() {
		if position := set.findFile(address); position >= 0 && address < set.files[position].getEnd() {
			return set.files[position].prefetchRecord(address)
		}
	}
	return recordLocation{}, fmt.Errorf("no file holds address %d: %w", address, storage.ErrCorrupt)
}

// prefetchRecords is prefetchRecord for each address but zero. Neighboring keys have records anywhere in the files.
func (s *fileSet) prefetchRecords(addresses []record.Address) {
	for _, address := range addresses {
		if address != 0 {
			_, _ = s.prefetchRecord(address) // The read reports an error.
		}
	}
}

// scanRecords visits the records with addresses in [start, end), until visit returns false.
func (s *fileSet) scanRecords(start, end record.Address, visit func(*record.Record) bool) error {
	return s.scanFiles((*dataFile).scanRecords, start, end, visit)
}

// fileScan is dataFile.scanRecords or dataFile.scanSummary.
type fileScan func(file *dataFile, start, end record.Address, visit func(*record.Record) bool) (shouldContinue bool, err error)

func (s *fileSet) scanFiles(scan fileScan, start, end record.Address, visit func(*record.Record) bool) error {
	for _, file := range s.files[max(s.findFile(start), 0):] {
		if file.start >= end {
			break
		}
		if shouldContinue, err := scan(file, start, end, visit); !shouldContinue {
			return err
		}
	}
	return nil
}

// getFirstUnexpiredPosition returns the position of the first file that holds events. The files before it hold
// versions from the expired prefix.
func (s *fileSet) getFirstUnexpiredPosition() int { return s.findFile(s.expired.End-1) + 1 }

// findLastMark returns the address of the last unexpired mark that satisfies isBefore, which is true for a prefix of
// the marks. Without such a mark, it returns the end of the expired prefix.
func (s *fileSet) findLastMark(isBefore func(mark) bool) record.Address {
	files := s.files[s.getFirstUnexpiredPosition():]
	fileCount := sort.Search(len(files), func(position int) bool {
		marks := files[position].getMarks()
		return len(marks) == 0 || !isBefore(marks[0])
	})
	if fileCount == 0 {
		return s.expired.End
	}
	return files[fileCount-1].findLastMark(isBefore).address
}

// findRevisionEnd returns the address of the first record above revision, or limit if there is none below it, and
// the header of the record before that address.
func (s *fileSet) findRevisionEnd(revision kv.Revision, limit record.Address) (record.Address, kv.RevisionHeader, error) {
	end, header := limit, s.expired.LastHeader
	start := s.findLastMark(func(candidate mark) bool { return candidate.revision <= revision && candidate.address < limit })
	err := s.scanRecords(start, limit, func(current *record.Record) bool {
		if current.Revision > revision {
			end = current.Address
			return false
		}
		header = current.RevisionHeader
		return true
	})
	return end, header, err
}

// replaceFiles installs a copy of the current set, modified by edit, which returns the files that it removed.
// edit runs with e.mutex held and must not modify the elements of the slice that it is given.
func (e *Engine) replaceFiles(edit func(*fileSet) (obsoleteFiles []*storedFile)) {
	e.mutex.Lock()
	previous := e.files
	// The engine and the previous set each hold a reference.
	next := &fileSet{files: previous.files, indexFile: previous.indexFile, expired: previous.expired, referenceCount: 2}
	previous.obsoleteFiles = edit(next)
	for _, file := range previous.obsoleteFiles {
		e.obsoleteBytes.Add(file.sizeBytes.Load())
	}
	previous.next.Store(next)
	e.files = next
	e.mutex.Unlock()
	e.releaseFiles(previous)
}

// acquireFiles returns the current set, which stays readable until releaseFiles.
func (e *Engine) acquireFiles() *fileSet {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.files.referenceCount++
	return e.files
}

// releaseFiles drops a reference. Closing a removed file frees its blocks, which takes milliseconds, so that is left
// to Maintain for as long as the engine is open.
func (e *Engine) releaseFiles(set *fileSet) {
	e.mutex.Lock()
	for ; set != nil; set = set.next.Load() {
		if set.referenceCount--; set.referenceCount > 0 {
			break
		}
		e.unusedFiles, set.obsoleteFiles = append(e.unusedFiles, set.obsoleteFiles...), nil
	}
	isClosed := e.isClosed
	e.mutex.Unlock()
	if isClosed {
		e.closeUnusedFiles()
	}
}

// closeUnusedFiles closes the removed files that no set and no snapshot references.
func (e *Engine) closeUnusedFiles() {
	e.mutex.Lock()
	var files []*storedFile
	e.unusedFiles = slices.DeleteFunc(e.unusedFiles, func(file *storedFile) bool {
		if file.snapshotCount == 0 {
			files = append(files, file)
		}
		return file.snapshotCount == 0
	})
	e.mutex.Unlock()
	for _, file := range files {
		file.closeFile()
		e.obsoleteBytes.Add(-file.sizeBytes.Load())
	}
}

// listStoredFiles returns every file of the set.
func (s *fileSet) listStoredFiles() []*storedFile {
	files := getStoredFiles(s.files)
	if s.indexFile != nil {
		files = append(files, s.indexFile)
	}
	return files
}

func getStoredFiles(files []*dataFile) []*storedFile {
	stored := make([]*storedFile, len(files))
	for position, file := range files {
		stored[position] = &file.storedFile
	}
	return stored
}

package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	// sideFileCount covers two syncs of the log: the one during which a file is written, and the one that supersedes it.
	sideFileCount    = 8
	sideFilePrefix   = "side-"
	maxSideFileBytes = 128 << 10
	// sideSequence is the sequence in the tags of every side file.
	sideSequence = firstSequence - 1
)

// SideFile holds a copy of entries that wait for the next Sync. Its own sync can overlap the one in progress, because the
// two files share neither a page nor the kernel's record of write errors.
type SideFile struct {
	log    *Log
	file   logFile
	path   string
	buffer []byte
	// Log.mutex guards the remaining fields. term and lastIndex are those of the last entry written.
	isAcquired      bool
	term, lastIndex uint64
}

func (l *Log) getSideFileBytes() int64 { return min(maxSideFileBytes, l.options.SegmentBytes) }

// FitsSideFile reports whether SideFile.Write accepts the size of entries.
func (l *Log) FitsSideFile(entries []*raftpb.Entry) bool {
	sizeBytes := int64(groupHeaderBytes)
	for _, entry := range entries {
		sizeBytes += getRecordBytes(entry)
	}
	return sizeBytes <= l.getSideFileBytes()
}

// AcquireSideFile returns a file for one call of Write, or nil. It reuses only a file whose entries are superseded by
// the last entry that Sync has made durable, which has syncedTerm and syncedIndex. The first call makes Maintain create the files.
func (l *Log) AcquireSideFile(syncedTerm, syncedIndex uint64) *SideFile {
	l.needsSideFiles.Store(true)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.sideFiles, func(side *SideFile) bool {
		return !side.isAcquired && (side.term < syncedTerm || side.term == syncedTerm && side.lastIndex <= syncedIndex)
	})
	if index < 0 || !l.areSideFilesUsable {
		return nil
	}
	l.sideFiles[index].isAcquired = true
	return l.sideFiles[index]
}

// Write durably stores commitIndex and entries, which are consecutive and of one term. Open restores them if that is still the
// log's term, and the log then ends with an entry of that term which they continue.
//
// isDurable is false after an error, on a full disk, and if Rotate has dropped the file.
func (s *SideFile) Write(commitIndex uint64, entries []*raftpb.Entry) (isDurable bool, err error) {
	last := entries[len(entries)-1]
	s.buffer = append(s.buffer[:0], zeroes[:groupHeaderBytes]...)
	for _, entry := range entries {
		s.buffer = appendEntry(s.buffer, entry)
	}
	header := newGroupHeader(logState{term: last.GetTerm(), commit: commitIndex}, s.buffer[groupHeaderBytes:])
	if err = s.file.writeGroup(&header, s.buffer, 0, s.log.options.Clock, true); err == nil {
		err = s.file.Sync()
	}

	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	// After a failure the file stays acquired, so that no later sync of it is trusted.
	switch {
	case !slices.Contains(s.log.sideFiles, s), vfs.IsDiskFull(err):
		return false, nil
	case err != nil:
		return false, fmt.Errorf("write side file: %w", err)
	}
	s.isAcquired, s.term, s.lastIndex = false, last.GetTerm(), last.GetIndex()
	return true, nil
}

func (l *Log) getSidePath(index int) string {
	return filepath.Join(l.directory, sideFilePrefix+strconv.Itoa(index))
}

// listSideFiles returns every open side file. The caller holds l.mutex.
func (l *Log) listSideFiles() (files []*logFile) {
	for _, side := range slices.Concat(l.sideFiles, l.obsoleteSideFiles) {
		files = append(files, &side.file)
	}
	return files
}

// maintainSideFiles removes the obsolete side files, or else creates the needed ones. The caller holds l.maintenanceMutex.
func (l *Log) maintainSideFiles() error {
	if len(l.obsoleteSideFiles) > 0 {
		return l.removeObsoleteSideFiles()
	}
	if len(l.sideFiles) > 0 || !l.needsSideFiles.Swap(false) {
		return nil
	}
	created, err := l.createSideFiles()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.obsoleteSideFiles = created
		return fmt.Errorf("create side files: %w", err)
	}
	l.sideFiles, l.state.hasSideFiles = created, len(created) > 0
	return nil
}

// createSideFiles returns the files that it has opened, also with an error.
func (l *Log) createSideFiles() (created []*SideFile, err error) {
	sideFileBytes := l.getSideFileBytes()
	if freeBytes, err := l.fs.GetFreeBytes(l.directory); err != nil || freeBytes < maxFreeSpaceDivisor*sideFileCount*sideFileBytes {
		return nil, err
	}
	content := make([]byte, sideFileBytes)
	for index := range sideFileCount {
		side := &SideFile{log: l, path: l.getSidePath(index), file: logFile{sequence: sideSequence, sizeBytes: sideFileBytes}}
		if side.file.File, err = l.options.PreallocationFS.Create(side.path); err != nil {
			return created, err
		}
		created = append(created, side)
		appendTimedMarker(content[:0], sideSequence, 0, l.options.Clock.ReadWall())
		if err := side.file.writeDurably(content, 0); err != nil {
			return created, err
		}
	}
	return created, l.fs.SyncDirectory(l.directory)
}

func (l *Log) removeObsoleteSideFiles() (err error) {
	for _, side := range l.obsoleteSideFiles {
		err = errors.Join(err, l.fs.Remove(side.path))
	}
	if err = errors.Join(err, l.fs.SyncDirectory(l.directory)); err != nil {
		return fmt.Errorf("remove side files: %w", err)
	}
	l.mutex.Lock()
	removed := l.obsoleteSideFiles
	l.obsoleteSideFiles = nil
	l.mutex.Unlock()
	for _, side := range removed {
		err = errors.Join(err, side.file.Close())
	}
	return err
}

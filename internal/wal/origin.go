package wal

import (
	"errors"
	"io/fs"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// IsOriginal reports whether the log is complete or, since it last was, has been neither copied nor modified by another
// program, nor marked incomplete. Unlike IsVerified, this outlasts a reboot, and excludes no snapshot of the disk.
func (l *Log) IsOriginal() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state.isComplete || l.state.isOriginal
}

// recordLocation sets locationToken, unless the platform has no evidence.
func (l *Log) recordLocation() error {
	if l.options.RecordLocation == nil {
		return nil
	}
	inode, err := l.fs.GetInode(l.directory)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	} else if err == nil {
		l.locationToken, err = l.options.RecordLocation(inode.ID)
	}
	return err
}

// describeDirectory returns the content of the file at Options.OriginPath, or an empty string if the platform has no evidence.
func (l *Log) describeDirectory() (string, error) {
	inode, err := l.fs.GetInode(l.directory)
	if errors.Is(err, errors.ErrUnsupported) {
		return "", nil
	}
	return inode.ID + ", token " + l.locationToken + "\n", err
}

// compareDirectoryRecord returns the expected content of the record, and whether it has that content.
func (l *Log) compareDirectoryRecord() (expected string, isEqual bool, err error) {
	if l.options.OriginPath == "" {
		return "", true, nil
	}
	expected, err = l.describeDirectory()
	if err != nil {
		return "", false, err
	}
	recorded, err := vfs.ReadFile(l.fs, l.options.OriginPath)
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		err = nil
	}
	return expected, string(recorded) == expected, err
}

// recordDirectory omits the record on a full disk, which only makes the next Open find no original.
func (l *Log) recordDirectory() error {
	expected, isEqual, err := l.compareDirectoryRecord()
	if isEqual || err != nil {
		return err
	}
	err = vfs.ReplaceFile(l.options.PreallocationFS, l.options.OriginPath, []byte(expected))
	if vfs.IsDiskFull(err) {
		return nil
	}
	return err
}

// detectCopy applies Options.CopyVoterCount if the file of last was created after its last group was written.
// A change of owner or mode sets only the change time. A clock that was stepped back leaves the log original.
func (l *Log) detectCopy(last *fileScan) error {
	inode, err := l.fs.GetInode(l.getPath(last.file.sequence))
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	writeTime := time.Unix(0, int64(last.lastHeader.wallUnixNanos))
	if !l.isVerified && !l.state.isOriginal && inode.BirthTime.After(writeTime) {
		l.RaisePriorVoterCount(l.options.CopyVoterCount)
	}
	return err
}

// checkOrigin returns the value of logState.isOriginal for a log that is being opened. Its arguments are as for
// verifyFiles.
func (l *Log) checkOrigin(last, active *fileScan) (bool, error) {
	header := last.lastHeader
	expected, isEqual, err := l.compareDirectoryRecord()
	if err != nil || expected == "" || !isEqual || !header.isComplete && !header.isOriginal {
		return false, err
	}
	writeTime := getLatestTime(time.Unix(0, int64(header.wallUnixNanos)), active.markerTime)
	for _, scan := range []*fileScan{last, active} {
		inode, err := l.fs.GetInode(l.getPath(scan.file.sequence))
		if err != nil || inode.ChangeTime.Sub(writeTime) > ChangeTimeTolerance {
			return false, err
		}
	}
	return true, nil
}

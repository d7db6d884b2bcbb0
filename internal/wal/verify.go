package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

// ChangeTimeTolerance bounds the difference between the wall time in a group and the change time that its write
// sets. It covers the kernel's coarse clock and a preemption between the two. A copy of the log that is restored
// within this time of its last group is not detected.
const ChangeTimeTolerance = 50 * time.Millisecond

// identifyDirectory returns a zero locationHash if the platform cannot identify a directory.
func (l *Log) identifyDirectory() (locationHash uint64, moveTime time.Time, err error) {
	identity, err := l.fs.GetIdentity(l.directory)
	if errors.Is(err, errors.ErrUnsupported) {
		return 0, time.Time{}, nil
	}
	return xxhash.Sum64String(identity.Location + l.locationToken), identity.MoveTime, err
}

// verifyFiles reports whether the last group of scan last is provably the last one ever written. The scan active
// is the same one or, if that is sealed, its empty successor.
func (l *Log) verifyFiles(last, active *fileScan, locationHash uint64, moveTime time.Time) (bool, error) {
	header := last.lastHeader
	if !header.isComplete || locationHash == 0 || locationHash != header.locationHash || !active.hasEndMarker {
		return false, nil
	}
	lastIdentity, err := l.fs.GetIdentity(l.getPath(last.file.sequence))
	if err != nil {
		return false, err
	}
	activeIdentity, err := l.fs.GetIdentity(l.getPath(active.file.sequence))
	if err != nil {
		return false, err
	}
	writeTime := time.Unix(0, int64(header.wallUnixNanos))
	matchesMarker := func(changeTime time.Time) bool { return changeTime.Sub(active.markerTime).Abs() <= ChangeTimeTolerance }
	isLastUnchanged := lastIdentity.ChangeTime.Sub(writeTime).Abs() <= ChangeTimeTolerance || matchesMarker(lastIdentity.ChangeTime)
	isActiveUnchanged := activeIdentity.ChangeTime.Sub(writeTime) <= ChangeTimeTolerance || matchesMarker(activeIdentity.ChangeTime)
	return isLastUnchanged && isActiveUnchanged && !moveTime.After(writeTime), nil
}

// isVerifiable reports whether the end marker may record a time. In a log that Open has not verified, a time would make the
// next Open verify a restored copy.
func (l *Log) isVerifiable() bool { return l.state.isComplete && l.state.locationHash != 0 }

// recordWriteTime precedes a write that completes no group, so that the change time which it sets matches the end marker
// if the process is killed. It does nothing for a log that cannot be verified, and never waits for space.
func (l *Log) recordWriteTime() error {
	if !l.isVerifiable() || l.writeOffset+timedMarkerBytes > max(l.activeFile.sizeBytes, l.reservedBytes) {
		return nil
	}
	marker := appendTimedMarker(nil, l.activeFile.sequence, l.writeOffset, l.options.Clock.ReadWall())
	_, err := l.activeFile.WriteAt(marker, l.writeOffset)
	return err
}

// RewriteEndMarker makes one durable write that does not grow the log, so it blocks if the disk is stalled.
// It must not be concurrent with Append or Sync.
func (l *Log) RewriteEndMarker() error {
	if l.failure != nil {
		return l.failure
	}
	var err error
	if l.isVerifiable() {
		err = l.recordWriteTime()
	} else {
		_, err = l.activeFile.WriteAt(appendTag(nil, endMagic, l.activeFile.sequence, l.writeOffset), l.writeOffset)
	}
	if err == nil {
		err = l.activeFile.Sync()
	}
	if err != nil {
		l.failure = fmt.Errorf("rewrite end marker: %w", err)
	}
	return l.failure
}

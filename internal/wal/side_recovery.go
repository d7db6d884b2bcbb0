package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// sideGroup is the content of one SideFile.Write.
type sideGroup struct {
	commitIndex uint64
	entries     []*raftpb.Entry
}

// scanSideFiles sets o.sideGroups, and withdraws the results of verifyFiles and checkOrigin that a side file contradicts.
func (o *opener) scanSideFiles(last, active *fileScan) error {
	if !last.lastHeader.hasSideFiles {
		return nil
	}
	logWriteTime := getLatestTime(time.Unix(0, int64(last.lastHeader.wallUnixNanos)), active.markerTime)
	for index := range sideFileCount {
		path := o.getSidePath(index)
		writeTime, isIntact, err := o.scanSideFile(path)
		if err != nil {
			return fmt.Errorf("file %s: %w", path, err)
		}
		inode, err := o.fs.GetInode(path)
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		isUnchanged := inode.ChangeTime.Sub(getLatestTime(writeTime, logWriteTime)) <= ChangeTimeTolerance
		o.isVerified = o.isVerified && isUnchanged && isIntact
		o.state.isOriginal = o.state.isOriginal && isUnchanged
		o.state.mayLackSyncedData = o.state.mayLackSyncedData || !isIntact
	}
	return nil
}

// scanSideFile returns the wall time that the file at path records, and whether it starts with an intact group or an end marker.
func (o *opener) scanSideFile(path string) (writeTime time.Time, isIntact bool, err error) {
	content, err := vfs.ReadFile(o.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		return writeTime, false, fmt.Errorf("it is missing: %w", ErrCorrupt)
	} else if err != nil {
		return writeTime, false, vfs.WrapDamage(err, ErrCorrupt)
	}
	header, err := decodeGroupHeader(content, sideSequence, 0)
	if header == nil {
		writeTime = decodeMarkerTime(content, sideSequence, 0)
		return writeTime, !writeTime.IsZero(), err
	}
	entries, isIntact, err := header.decodePayload(content[groupHeaderBytes:])
	if len(entries) > 0 {
		o.sideGroups = append(o.sideGroups, sideGroup{header.commit, entries})
	}
	return time.Unix(0, int64(header.wallUnixNanos)), isIntact, err
}

// appendSideGroups appends the entries of o.sideGroups that continue the log. Two entries with one term and index are
// equal and follow equal logs, so this needs no other link between the files.
func (o *opener) appendSideGroups() error {
	slices.SortFunc(o.sideGroups, func(a, b sideGroup) int { return cmp.Compare(a.entries[0].GetIndex(), b.entries[0].GetIndex()) })
	for _, group := range o.sideGroups {
		lastIndex, first := o.getLastIndex(), group.entries[0]
		lastTerm, _ := o.Term(lastIndex)
		if first.GetTerm() != o.state.term || lastTerm != o.state.term ||
			first.GetIndex() > lastIndex+1 || first.GetIndex()+uint64(len(group.entries)) <= lastIndex+1 {
			continue
		}
		hardState := o.GetHardState()
		hardState.Commit = new(max(o.state.commit, group.commitIndex))
		if err := o.Append(hardState, group.entries[lastIndex+1-first.GetIndex():]); err != nil {
			return err
		}
	}
	// This comes last, because Append can write a group in order to free space.
	o.state.hasSideFiles = false
	return nil
}

package wal_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// snapshotFS has no identity that a return to a snapshot would change.
type snapshotFS struct{ vfs.FS }

func (snapshotFS) GetIdentity(string) (vfs.Identity, error) {
	return vfs.Identity{}, errors.ErrUnsupported
}

func TestStopRecordVerifiesOnlyTheLastCleanStop(t *testing.T) {
	f := newFixture(t, 0)
	f.options.StopRecords = wal.StopRecords{FS: memfs.New(0), Path: "/record", Mount: "first"}
	var term uint64
	// runProcess votes in a new term, and reports whether the log was verified.
	runProcess := func(stopsCleanly bool) bool {
		log, err := wal.Open(snapshotFS{f.fs.NewProcessHandle()}, directory, f.options)
		require.NoError(t, err)
		log.AllowStopRecord(true)
		term++
		require.NoError(t, log.Append(&raftpb.HardState{Term: new(term)}, nil))
		require.NoError(t, log.SetComplete(true))
		if stopsCleanly {
			require.NoError(t, log.Close())
		}
		return log.IsVerified()
	}
	require.False(t, runProcess(true), "a new log")
	snapshot := f.fs.CopyImage()
	require.True(t, runProcess(false), "after a clean stop")
	f.fs.RestoreImage(snapshot)
	require.False(t, runProcess(true), "after a kill, and a return to the snapshot of a clean stop")
	f.fs.RestoreImage(snapshot)
	require.False(t, runProcess(true), "after a clean stop, and a return to an earlier one")
	snapshot = f.fs.CopyImage()
	require.NoError(t, f.fs.NewProcessHandle().Remove(directory))
	require.False(t, runProcess(false), "after a wipe")
	f.fs.RestoreImage(snapshot)
	require.False(t, runProcess(true), "after a run on a new log, and a return to the snapshot of a clean stop")
	f.options.StopRecords.Mount = "second"
	require.False(t, runProcess(false), "after a remount")
	require.False(t, runProcess(true), "after a kill")
	require.True(t, runProcess(true), "after a clean stop")
}

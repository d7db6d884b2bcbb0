package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// A checkpoint can record a term that the log has not synced, at an index below the log's commit index.
func TestCheckpointRaisesTermAndKeepsCommitIndex(t *testing.T) {
	log, err := wal.Open(memfs.New(0), "/log", wal.Options{})
	require.NoError(t, err)
	defer log.Close()
	var entries []*raftpb.Entry
	for index := range uint64(4) {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(index + 1)})
	}
	require.NoError(t, log.Append(&raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(3))}, entries))
	require.NoError(t, log.Sync())

	loaded, err := alignLog(log, State{Index: 1, Term: 2, MinTerm: 5})
	require.NoError(t, err)
	require.Equal(t, logentry.Position{Term: 2, Index: 4}, loaded.last)
	require.Equal(t, uint64(5), log.GetHardState().GetTerm())
	require.Equal(t, uint64(3), log.GetHardState().GetCommit())
}

// Entries are applied without waiting for the local log, so a full disk can leave the checkpoint ahead of it.
func TestLogBehindCheckpointIsResetOnFullDisk(t *testing.T) {
	disk := memfs.New(0)
	log, err := wal.Open(disk, "/log", wal.Options{SegmentBytes: 4 << 10})
	require.NoError(t, err)
	for index := range uint64(20) {
		require.NoError(t, log.Maintain())
		require.NoError(t, log.Append(nil, []*raftpb.Entry{{Term: new(uint64(2)), Index: new(index + 1), Data: make([]byte, 1<<10)}}))
		require.NoError(t, log.Sync())
	}
	require.NoError(t, log.Close())
	log, err = wal.Open(disk, "/log", wal.Options{SegmentBytes: 4 << 10})
	require.NoError(t, err)
	defer log.Close()
	disk.SetFreeBytes(0)

	loaded, err := alignLog(log, State{Index: 30, Term: 2})
	require.NoError(t, err)
	require.Equal(t, logentry.Position{Term: 2, Index: 30}, loaded.last)
}

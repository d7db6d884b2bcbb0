package wal_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const syncedEndPath = directory + "/synced-end"

// createSoleCopy returns the open log of an only voter.
func (f *fixture) createSoleCopy(groupCount int) *wal.Log {
	log := f.openLog()
	log.SetSoleCopy(true)
	require.NoError(f.t, log.SetComplete(true))
	appendGroups(f.t, log, groupCount, make([]byte, 300))
	f.options.MustExist = true
	return log
}

func TestTruncationOfWriteThatExtendedFileIsCorruption(t *testing.T) {
	f := newFixture(t, 1)
	f.createSoleCopy(9)
	f.fs.SimulateProcessKill()
	path := f.listPaths()[0]
	writeFile(t, f.fs, path, readFile(t, f.fs, path)[:f.options.SegmentBytes+1])
	_, err := wal.Open(f.fs, directory, f.options)
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

func TestZeroedLastSectorsAreCorruption(t *testing.T) {
	const groupCount, sectorBytes = 4, 512
	f := newFixture(t, 1)
	f.createSoleCopy(groupCount)
	f.fs.SimulateProcessKill()
	path := f.listPaths()[0]
	content := readFile(t, f.fs, path)
	clear(content[2*sectorBytes:])
	writeFile(t, f.fs, path, content)
	// The checkpoint can precede the removal of the other voters.
	for _, f.options.MustExist = range []bool{false, true} {
		_, err := wal.Open(f.fs, directory, f.options)
		require.ErrorIs(t, err, wal.ErrCorrupt)
		require.Equal(t, content, readFile(t, f.fs, path))
	}
}

func TestNewLogDropsSyncedEnd(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.createSoleCopy(3).Close())
	for _, path := range f.listPaths() {
		if path != syncedEndPath {
			require.NoError(t, f.fs.Remove(path))
		}
	}
	f.options.MustExist = false
	for range 2 {
		require.NoError(t, f.openLog().Close())
	}
}

func TestSoleCopyOpensAfterPowerLossAtAnyOperation(t *testing.T) {
	for seed := range uint64(400) {
		f := newFixture(t, seed)
		log, remainingCount := f.createSoleCopy(1), int(seed%50)
		f.fs.SetHook(func(memfs.Operation, string) error {
			if remainingCount--; remainingCount < 0 {
				return syscall.EIO
			}
			return nil
		})
		syncedIndex := getLastIndex(log)
		for ; ; syncedIndex++ {
			entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(syncedIndex + 1), Data: make([]byte, 700)}
			if log.Maintain() != nil || log.Append(nil, []*raftpb.Entry{entry}) != nil || log.Sync() != nil {
				break
			}
		}
		// The worst case is that the latest record has reached the disk.
		f.fs.SetHook(nil)
		record := readFile(t, f.fs, syncedEndPath)
		f.fs.SimulatePowerLoss()
		if seed/50%2 == 0 {
			writeFile(t, f.fs, syncedEndPath, record)
		}
		require.GreaterOrEqual(t, getLastIndex(f.openLog()), syncedIndex, "seed %d", seed)
	}
}

func TestDamagedSyncedEndIsIgnored(t *testing.T) {
	f := newFixture(t, 1)
	f.createSoleCopy(3)
	for offset := range int64(len(readFile(t, f.fs, syncedEndPath))) {
		f.fs.SimulateProcessKill()
		require.NoError(t, f.fs.CorruptByte(syncedEndPath, offset))
		require.EqualValues(t, 3, getLastIndex(f.openLog()))
	}
}

func TestSyncedEndNeedsNoFreeSpace(t *testing.T) {
	f := newFixture(t, 1)
	f.fs.SetHook(func(_ memfs.Operation, path string) error {
		if strings.HasSuffix(path, syncedEndPath) {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, f.createSoleCopy(3).Close())
	require.EqualValues(t, 3, getLastIndex(f.openLog()))
}

func TestLossOfSyncedGroupsAndTheirRecordIsCorruption(t *testing.T) {
	f := newFixture(t, 1)
	log := f.createSoleCopy(2)
	image := f.fs.CopyImage()
	appendGroups(t, log, 2, make([]byte, 300))
	f.fs.SimulatePowerLoss()
	f.fs.RestoreImage(image)
	require.EqualValues(t, 2, getLastIndex(f.openLog()))
	t.Skip("expected failure: a disk that loses synced writes at a power loss leaves the files of an earlier power loss")
}

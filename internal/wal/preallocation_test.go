package wal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

func TestSyncThatNeedsNextFileWaitsForFewSyncs(t *testing.T) {
	const maxSyncCount = 6
	f := newFixture(t, 1)
	f.options.SegmentBytes = 4 << 20
	log := f.openLog()
	syncCount := 0
	f.fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			syncCount++
		}
		return nil
	})
	// Without calls of Maintain, each file grows to its bound.
	for range 80 {
		syncCount = 0
		require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(getLastIndex(log)+1, 1, make([]byte, 1<<20))}))
		require.NoError(t, log.Sync())
		require.LessOrEqual(t, syncCount, maxSyncCount)
	}
	require.Greater(t, len(f.listPaths()), 5)
}

func TestOnlySlowLogWritesZeroes(t *testing.T) {
	for interval, expectsZeroes := range map[time.Duration]bool{10 * time.Millisecond: false, 100 * time.Millisecond: true} {
		f := newFixture(t, 1)
		f.options.SegmentBytes = 4 << 20
		log := f.openLog()
		require.NoError(t, log.Maintain())
		syncCount := 0
		f.fs.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				syncCount++
			}
			return nil
		})
		const groupCount = 20
		for range groupCount {
			f.clock.monotonic += interval
			appendGroups(t, log, 1, make([]byte, 1<<20))
		}
		require.Equal(t, expectsZeroes, syncCount > 2*groupCount, "%d syncs with 1 MiB in each %v", syncCount, interval)
		f.fs.SimulatePowerLoss()
		require.EqualValues(t, groupCount, getLastIndex(f.openLog()))
	}
}

// pageEndFS records the offsets at which writes of more than a header end.
type pageEndFS struct {
	*memfs.FS
	endOffsets *[]int64
}

type pageEndFile struct {
	vfs.File
	endOffsets *[]int64
}

func (f pageEndFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return pageEndFile{file, f.endOffsets}, err
}

func (f pageEndFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > groupHeaderBytes {
		*f.endOffsets = append(*f.endOffsets, offset+int64(len(data)))
	}
	return f.File.WriteAt(data, offset)
}

func TestGroupsEndWithWholePages(t *testing.T) {
	var endOffsets []int64
	log, err := wal.Open(pageEndFS{memfs.New(1), &endOffsets}, directory, wal.Options{})
	require.NoError(t, err)
	appendGroups(t, log, 2, make([]byte, 3000))
	require.Equal(t, []int64{pageBytes, pageBytes, 2 * pageBytes}, endOffsets)
}

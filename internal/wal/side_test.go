package wal_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const firstSidePath = directory + "/side-0"

// sideData spans several pages.
var sideData = bytes.Repeat([]byte("side"), 2500)

func newSideFixture(t testing.TB, seed uint64) *fixture {
	f := newFixture(t, seed)
	f.options.SegmentBytes = 64 << 10
	return f
}

// openWithSideFiles returns a complete log with usable side files, which has synced entry 1 in term 1.
func (f *fixture) openWithSideFiles() *wal.Log {
	log := f.openLog()
	require.NoError(f.t, log.SetComplete(true))
	require.Nil(f.t, log.AcquireSideFile(0, 0))
	require.NoError(f.t, log.Maintain())
	require.Nil(f.t, log.AcquireSideFile(0, 0), "no synced group refers to the files")
	require.NoError(f.t, log.Append(&raftpb.HardState{Term: new(uint64(1))}, []*raftpb.Entry{newEntry(1, 1, nil)}))
	require.NoError(f.t, log.Sync())
	return log
}

// writeSideFile writes the entries with indexes in term 1, and commits all before the first.
func writeSideFile(log *wal.Log, indexes ...uint64) (isDurable bool, err error) {
	var entries []*raftpb.Entry
	for _, index := range indexes {
		entries = append(entries, newEntry(index, 1, sideData))
	}
	return log.AcquireSideFile(1, 1).Write(indexes[0]-1, entries)
}

func requireSideWrite(t *testing.T, log *wal.Log, indexes ...uint64) {
	isDurable, err := writeSideFile(log, indexes...)
	require.NoError(t, err)
	require.True(t, isDurable)
}

func (f *fixture) hasSideFiles() bool {
	return slices.ContainsFunc(f.listPaths(), func(path string) bool { return strings.Contains(path, "/side-") })
}

func TestOpenRestoresOnlySideEntriesThatContinueTheLog(t *testing.T) {
	for name, test := range map[string]struct {
		sideIndexes                       [][]uint64
		term                              uint64
		entries                           []*raftpb.Entry
		expectedLastIndex, expectedCommit uint64
	}{
		"in any order":        {[][]uint64{{4}, {2, 3}, {5}}, 1, nil, 5, 4},
		"up to a gap":         {[][]uint64{{2}, {4}}, 1, nil, 2, 1},
		"partly in the log":   {[][]uint64{{2, 3}}, 1, []*raftpb.Entry{newEntry(2, 1, sideData)}, 3, 1},
		"after a later term":  {[][]uint64{{2}}, 2, nil, 1, 0},
		"after a later entry": {[][]uint64{{2, 3}}, 2, []*raftpb.Entry{newEntry(2, 2, sideData)}, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSideFixture(t, 1)
			log := f.openWithSideFiles()
			for _, indexes := range test.sideIndexes {
				requireSideWrite(t, log, indexes...)
			}
			require.NoError(t, log.Append(&raftpb.HardState{Term: &test.term}, test.entries))
			require.NoError(t, log.Sync())
			for range 2 {
				f.fs.SimulatePowerLoss()
				log = f.openLog()
				require.Equal(t, test.expectedLastIndex, getLastIndex(log))
				require.Equal(t, test.expectedCommit, log.GetHardState().GetCommit())
				entries, err := log.Entries(2, test.expectedLastIndex+1, math.MaxUint64)
				require.NoError(t, err)
				for _, entry := range entries {
					require.Equal(t, sideData, entry.GetData())
				}
				require.False(t, f.hasSideFiles())
				require.False(t, log.MayLackSyncedData())
			}
		})
	}
}

func TestSideEntriesSurvivePowerLossInsideOpen(t *testing.T) {
	for seed := range uint64(8) {
		for mutationCount, hasCrashed := 0, true; hasCrashed; mutationCount++ {
			f := newSideFixture(t, seed)
			log := f.openWithSideFiles()
			// These entries outgrow the active file.
			requireSideWrite(t, log, 2, 3, 4, 5)
			requireSideWrite(t, log, 6, 7, 8, 9)
			f.fs.SimulatePowerLoss()
			f.fs.CrashAfter(mutationCount)
			_, _ = wal.Open(f.fs, directory, f.options)
			hasCrashed = f.fs.HasCrashed()
			f.fs.SimulatePowerLoss()
			require.EqualValues(t, 9, getLastIndex(f.openLog()), "seed %d, crash after %d mutations", seed, mutationCount)
		}
	}
}

func TestSideFileIsReusedOnlyWhenSuperseded(t *testing.T) {
	f := newSideFixture(t, 1)
	log := f.openWithSideFiles()
	for index := range uint64(8) {
		requireSideWrite(t, log, 2+index)
	}
	require.Nil(t, log.AcquireSideFile(1, 1))
	require.NotNil(t, log.AcquireSideFile(1, 2))
	require.Nil(t, log.AcquireSideFile(1, 2))
	require.NotNil(t, log.AcquireSideFile(2, 2))
}

func TestFailedSideSyncIsNotHiddenByLaterSyncs(t *testing.T) {
	f := newSideFixture(t, 1)
	log := f.openWithSideFiles()
	f.fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationSync && path == firstSidePath {
			return syscall.EIO
		}
		return nil
	})
	isDurable, err := writeSideFile(log, 2)
	require.ErrorIs(t, err, syscall.EIO)
	require.False(t, isDurable)
	// The failed file would be the first choice again.
	requireSideWrite(t, log, 3)
}

func TestKillInsideSideWriteLeavesLogVerified(t *testing.T) {
	for mutationCount, hasCrashed := 0, true; hasCrashed; mutationCount++ {
		f := newSideFixture(t, 1)
		f.options.PreallocationFS = pagedFS{f.fs, f.clock}
		log := f.openWithSideFiles()
		requireSideWrite(t, log, 2)
		f.clock.now = f.clock.now.Add(time.Second)
		f.fs.CrashAfter(mutationCount)
		_, _ = log.AcquireSideFile(1, 2).Write(0, []*raftpb.Entry{newEntry(3, 1, bytes.ToUpper(sideData[:pageBytes]))})
		hasCrashed = f.fs.HasCrashed()
		f.fs.SimulateProcessKill()
		require.True(t, f.openLog().IsVerified(), "kill after %d mutations", mutationCount)
	}
}

func TestLossOfSideEntriesIsDetected(t *testing.T) {
	f := newSideFixture(t, 1)
	log := f.openWithSideFiles()
	unusedContent := readFile(t, f.fs, firstSidePath)
	requireSideWrite(t, log, 2)
	image := f.fs.CopyImage()

	for offset := int64(0); offset < int64(len(sideData)); offset += 1 + offset/100 {
		f.fs.RestoreFiles(image) // The clock stands still, so this alone leaves the log verified.
		require.NoError(t, f.fs.CorruptByte(firstSidePath, offset))
		log = f.openLog()
		require.False(t, log.IsVerified(), "offset %d", offset)
		require.True(t, log.MayLackSyncedData(), "offset %d", offset)
	}

	f.fs.RestoreFiles(image)
	require.NoError(t, f.fs.Remove(firstSidePath))
	_, err := wal.Open(f.fs, directory, f.options)
	require.ErrorIs(t, err, wal.ErrCorrupt)

	f = newSideFixture(t, 1)
	requireSideWrite(t, f.openWithSideFiles(), 2)
	f.fs.SimulateProcessKill()
	f.clock.now = f.clock.now.Add(2 * wal.ChangeTimeTolerance)
	writeFile(t, f.fs, firstSidePath, unusedContent)
	require.False(t, f.openLog().IsOriginal(), "an old copy of one side file")
}

func TestRotateErasesSideFiles(t *testing.T) {
	for seed := range uint64(4) {
		for mutationCount, hasCrashed := 0, true; hasCrashed; mutationCount++ {
			f := newSideFixture(t, seed)
			log := f.openWithSideFiles()
			requireSideWrite(t, log, 2)
			late := log.AcquireSideFile(1, 1)
			f.fs.CrashAfter(mutationCount)
			if log.Rotate() == nil && log.TruncatePrefix(1) == nil && log.Maintain() == nil && !f.fs.HasCrashed() {
				isDurable, err := late.Write(0, []*raftpb.Entry{newEntry(3, 1, sideData)})
				require.NoError(t, err)
				require.False(t, isDurable)
				require.False(t, log.HasFilesToErase())
				require.False(t, !f.fs.HasCrashed() && f.hasSideFiles())
			}
			hasCrashed = f.fs.HasCrashed()
			f.fs.SimulatePowerLoss()
			f.openLog()
			require.False(t, f.hasSideFiles())
		}
	}
}

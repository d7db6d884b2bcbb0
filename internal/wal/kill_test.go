package wal_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const pageBytes = 4 << 10

// pagedFS writes one page per operation, so that a crash can end a write between two pages, as SIGKILL does. The clock
// advances after each write and each sync.
type pagedFS struct {
	*memfs.FS
	clock *manualClock
}

type pagedFile struct {
	vfs.File
	clock *manualClock
}

func (f pagedFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return pagedFile{file, f.clock}, err
}

func (f pagedFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	if strings.Contains(path, "/side-") {
		file = pagedFile{file, f.clock}
	}
	return file, err
}

func (f pagedFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	for byteCount < len(data) && err == nil {
		var writtenCount int
		pageOffset := offset + int64(byteCount)
		writtenCount, err = f.File.WriteAt(data[byteCount:min(len(data), byteCount+int(pageBytes-pageOffset%pageBytes))], pageOffset)
		byteCount += writtenCount
	}
	f.clock.now = f.clock.now.Add(wal.ChangeTimeTolerance * 3 / 4)
	return byteCount, err
}

func (f pagedFile) Sync() error {
	f.clock.now = f.clock.now.Add(time.Second)
	return f.File.Sync()
}

// visitKilledLogs kills a process at each mutation while it opens a complete log, extends its file and writes a group
// of many pages. syncedIndex is the last index that the process has synced.
func visitKilledLogs(t *testing.T, visit func(f *fixture, syncedIndex uint64)) {
	// The counts put the last group before, at and after the end of the first file.
	for _, groupCount := range []int{8, 9, 10} {
		for mutationCount, hasCrashed := 0, true; hasCrashed; mutationCount++ {
			f := newFixture(t, 1)
			f.createCompleteLog(groupCount)
			f.clock.now = f.clock.now.Add(time.Second)
			f.fs.CrashAfter(mutationCount)
			syncedIndex := uint64(groupCount)
			log, err := wal.Open(pagedFS{f.fs, f.clock}, directory, f.options)
			if err == nil {
				err = log.Append(nil, []*raftpb.Entry{newEntry(syncedIndex+1, 1, bytes.Repeat([]byte{1}, 150<<10))})
			}
			if err == nil && log.Sync() == nil {
				syncedIndex++
			}
			hasCrashed = f.fs.HasCrashed()
			f.fs.SimulateProcessKill()
			f.clock.now = f.clock.now.Add(time.Second)
			visit(f, syncedIndex)
		}
	}
}

func TestKillInsideAnyWriteLeavesLogVerified(t *testing.T) {
	killCount, unverifiedCount := 0, 0
	visitKilledLogs(t, func(f *fixture, syncedIndex uint64) {
		log := f.openLog()
		require.GreaterOrEqual(t, getLastIndex(log), syncedIndex)
		killCount++
		if !log.IsVerified() {
			unverifiedCount++
		}
	})
	require.Zero(t, unverifiedCount, "unverified starts after %d kills", killCount)
}

func TestCopyFromInsideWriteIsNeverVerified(t *testing.T) {
	visitKilledLogs(t, func(f *fixture, _ uint64) {
		f.fs.RestoreFiles(f.fs.CopyImage())
		require.False(t, f.openLog().IsVerified())
	})
}

func TestKilledStartDoesNotVerifyRestoredCopy(t *testing.T) {
	// With some of these entries, the empty group that Open adds spans two pages.
	for dataBytes := pageBytes - 700; dataBytes < pageBytes-400; dataBytes += 50 {
		for mutationCount := range 10 {
			f := newFixture(t, 1)
			f.options.SegmentBytes = 4 * pageBytes
			f.createCompleteLog(0)
			appendGroups(t, f.openLog(), 1, make([]byte, dataBytes))
			f.clock.now = f.clock.now.Add(time.Second)
			f.fs.RestoreFiles(f.fs.CopyImage())
			f.fs.CrashAfter(mutationCount)
			_, _ = wal.Open(f.fs, directory, f.options)
			f.fs.SimulateProcessKill()
			require.False(t, f.openLog().IsVerified(), "%d bytes of data, kill after %d mutations", dataBytes, mutationCount)
		}
	}
}

// Zeroes at the end of a synced group are the bytes that a write would leave if it began with the header and was killed.
func TestLossOfLastPagesOfSyncedGroupIsNotVerified(t *testing.T) {
	f := newFixture(t, 1)
	f.createCompleteLog(0)
	log := f.openLog()
	require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(1, 1, bytes.Repeat([]byte{1}, 3*pageBytes))}))
	require.NoError(t, log.Sync())
	f.fs.SimulateProcessKill()
	path := f.listPaths()[0]
	content := readFile(t, f.fs, path)
	clear(content[2*pageBytes:])
	writeFile(t, f.fs, path, content) // The clock stands still, so the change time still matches.
	require.False(t, f.openLog().IsVerified())
}

func TestKillDuringWaitForSpaceLeavesLogVerified(t *testing.T) {
	f := newFixture(t, 1)
	f.createCompleteLog(1)
	f.options.RetryWhileFull = func(operation func() error) error {
		// The first attempt continues in the spare file, with a group.
		f.fs.SetFreeBytes(pageBytes)
		require.ErrorIs(t, operation(), syscall.ENOSPC)
		f.clock.now = f.clock.now.Add(time.Second)
		f.fs.SetFreeBytes(pageBytes / 2)
		return operation()
	}
	log := f.openLog()
	f.fs.SetFreeBytes(0)
	require.ErrorIs(t, log.Append(nil, []*raftpb.Entry{newEntry(2, 1, make([]byte, 150<<10))}), syscall.ENOSPC)
	f.fs.SimulateProcessKill()
	require.True(t, f.openLog().IsVerified())
}

func TestRewriteEndMarkerPreservesVerification(t *testing.T) {
	for _, isComplete := range []bool{true, false} {
		f := newFixture(t, 1)
		f.createCompleteLog(1)
		log := f.openLog()
		require.NoError(t, log.SetComplete(isComplete))
		expectedBytes := log.GetDiskBytes()
		f.clock.now = f.clock.now.Add(time.Second)
		require.NoError(t, log.RewriteEndMarker())
		require.Equal(t, expectedBytes, log.GetDiskBytes())
		f.fs.SimulateProcessKill()
		require.Equal(t, isComplete, f.openLog().IsVerified())
	}
}

// This test is expected to fail: see journal/bugs/kill-inside-log-write-unverified.md.
func TestKillBeforeFirstPageOfWriteLeavesLogVerified(t *testing.T) {
	f := newFixture(t, 1)
	f.createCompleteLog(1)
	f.clock.now = f.clock.now.Add(time.Second)
	// The kernel sets the change time before it checks for SIGKILL and copies the first page.
	path := f.listPaths()[0]
	writeFile(t, f.fs, path, readFile(t, f.fs, path))
	require.False(t, f.openLog().IsVerified(), "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: the file has the same bytes and change time as a restored copy")
}

// Without a spare file, the end marker lies in space that only an earlier extension has allocated.
func TestKillDuringSecondExtensionLeavesLogVerified(t *testing.T) {
	f := newFixture(t, 1)
	f.createCompleteLog(0)
	log, data := f.openLog(), make([]byte, f.options.SegmentBytes)
	require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(1, 1, data)}))
	require.NoError(t, log.Sync())
	f.clock.now = f.clock.now.Add(time.Second)
	require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(2, 1, data)}))
	f.fs.SimulateProcessKill()
	require.True(t, f.openLog().IsVerified())
}

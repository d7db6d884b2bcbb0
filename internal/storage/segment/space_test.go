package segment_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func (s *testStore) generateBytes(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	for offset := range content {
		content[offset] = byte(s.random.Uint32())
	}
	return content
}

// createKeys returns keyCount new keys of 200 incompressible bytes, which have empty values.
func (s *testStore) createKeys(keyCount int) (keys [][]byte) {
	for range keyCount {
		keys = append(keys, s.generateBytes(200))
		s.writeKey(keys[len(keys)-1], []byte{})
	}
	return keys
}

func (s *testStore) deleteKeys(keys [][]byte) {
	for _, position := range s.random.Perm(len(keys)) {
		s.writeKey(keys[position], nil)
	}
}

// writeDeltas leaves keyCount expired values of 4 KiB, and roundCount small changes of each in the window.
func (s *testStore) writeDeltas(keyCount, roundCount int) {
	values := make([][]byte, keyCount)
	for number := range values {
		values[number] = s.generateBytes(4 << 10)
		s.writeKey(formatKey(number), values[number])
	}
	s.retainRevisions(0, false)
	for range roundCount {
		for _, number := range s.random.Perm(keyCount) {
			s.writeKey(formatKey(number), append(s.generateBytes(4), values[number][4:]...))
		}
	}
	require.NoError(s.t, s.finishMaintenance())
}

// countOperations returns the number of later operations of one kind on disk, by the suffix of the file name.
func countOperations(disk *memfs.FS, counted memfs.Operation) map[string]int {
	counts := map[string]int{}
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == counted {
			counts[filepath.Ext(path)]++
		}
		return nil
	})
	return counts
}

func (s *testStore) sumFileBytes(suffix string) (sizeBytes int64) {
	for _, file := range s.listSnapshotFiles() {
		if filepath.Ext(file.Name) == suffix {
			sizeBytes += file.SizeBytes
		}
	}
	return sizeBytes
}

// requireExpired requires that all but the newest 100 revisions, which may be in the active file, have expired.
func (s *testStore) requireExpired() {
	require.NoError(s.t, s.Publish())
	_, err := s.Count(kv.Range{}, s.GetRevision()-100)
	require.ErrorContains(s.t, err, "outside the stored revisions")
	require.NoError(s.t, s.reopenEngine())
	require.NoError(s.t, s.compareContent())
}

func TestDeltasExpireWithinReserveInLinearWrites(t *testing.T) {
	t.Parallel()
	for _, erase := range []bool{false, true} {
		countWrites := func(keyCount int) int {
			disk := memfs.New(1)
			s := newTestStore(t, disk, "/data")
			s.writeDeltas(keyCount, 1)
			disk.SetFreeBytes(s.GetStats().ReserveBytes)
			require.Less(t, s.GetStats().ReserveBytes, s.GetStats().DiskBytes/3)
			writeCounts := countOperations(disk, memfs.OperationWrite)
			s.retainRevisions(0, erase)
			require.NoError(t, s.finishMaintenance())
			s.requireExpired()
			return writeCounts[".packed"]
		}
		smallCount, largeCount := countWrites(150), countWrites(600)
		t.Logf("erase=%t: %d and %d writes", erase, smallCount, largeCount)
		require.Less(t, largeCount, 6*smallCount, "erase=%t", erase)
	}
}

func TestDeltasOfFewKeysExpireWithoutSplitting(t *testing.T) {
	t.Parallel()
	countFiles := func(isDiskFull bool) int {
		disk := memfs.New(1)
		s := newTestStore(t, disk, "/data")
		s.writeDeltas(2, 500)
		if isDiskFull {
			disk.SetFreeBytes(s.GetStats().ReserveBytes)
		}
		createCounts := countOperations(disk, memfs.OperationCreate)
		s.retainRevisions(0, false)
		require.NoError(t, s.finishMaintenance())
		s.requireExpired()
		return createCounts[".packed"]
	}
	require.LessOrEqual(t, countFiles(true), countFiles(false))
}

func TestDeletionOfAllKeysFitsReserve(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{1000, 10_000} {
		for _, erase := range []bool{false, true} {
			t.Run(fmt.Sprintf("keys=%d,erase=%t", keyCount, erase), func(t *testing.T) {
				disk := memfs.New(1)
				s := newTestStore(t, disk, "/data")
				keys := s.createKeys(keyCount)
				if erase {
					require.NoError(t, s.Checkpoint(nil)())
					require.NoError(t, s.reopenEngine())
				}
				disk.SetFreeBytes(s.GetStats().ReserveBytes)
				s.deleteKeys(keys)
				require.NoError(t, s.finishMaintenance())
				require.NoError(t, s.reopenEngine())
				logBytes, writeCounts := s.sumFileBytes(".segment"), countOperations(disk, memfs.OperationWrite)
				s.retainRevisions(0, erase)
				require.NoError(t, s.finishMaintenance())
				s.requireExpired()
				require.Less(t, s.GetStats().DiskBytes+s.GetStats().ReserveBytes, int64(smallOptions.FileBytes))
				require.Less(t, int64(writeCounts[".packed"]*smallOptions.StepBytes), 3*logBytes, "bytes that expiry wrote")
			})
		}
	}
}

func TestJobThatDoesNotFitLeavesSpaceAndWaitsForMore(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.createKeys(1000)
	require.NoError(t, s.finishMaintenance())
	disk.SetFreeBytes(int64(smallOptions.FileBytes / 2))
	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())

	createCounts := countOperations(disk, memfs.OperationCreate)
	s.createKeys(10)
	require.NoError(t, s.finishMaintenance())
	require.Zero(t, createCounts[".packed"], "attempts without more space")

	disk.SetFreeBytes(s.GetStats().ReserveBytes)
	require.NoError(t, s.finishMaintenance())
	s.requireExpired()
}

func TestJobsLeaveReserveWhileViewHoldsReplacedFiles(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeDeltas(150, 1)
	disk.SetFreeBytes(s.GetStats().ReserveBytes - int64(smallOptions.StepBytes))
	view, createCounts := s.AcquireView(), countOperations(disk, memfs.OperationCreate)
	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())
	require.LessOrEqual(t, createCounts[".packed"], 2, "outputs, whose inputs a real disk does not free")
	view.Release()
	require.NoError(t, s.finishMaintenance())
	s.requireExpired()
}

// Maintain gets fewer steps between two checkpoints than an index file takes.
func TestExpiryContinuesWhileIndexFileIsAlwaysDue(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, memfs.New(1), "/data")
	s.createKeys(1000)
	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())
	for range 100 {
		s.deleteKeys(s.createKeys(100))
		s.retainRevisions(0, false)
		require.NoError(t, s.Checkpoint(nil)())
		for range 20 {
			_, err := s.Maintain()
			require.NoError(t, err)
		}
	}
	require.Less(t, s.sumFileBytes(".segment"), int64(10*smallOptions.FileBytes))
}

func TestTombstonesDelayNextIndexFile(t *testing.T) {
	t.Parallel()
	countIndexWrites := func(windowRevisionCount kv.Revision) int {
		disk := memfs.New(1)
		s := newTestStore(t, disk, "/data")
		writeCounts := countOperations(disk, memfs.OperationWrite)
		for s.GetRevision() < 2*windowRevisionCount {
			s.deleteKeys(s.createKeys(60))
			s.retainRevisions(windowRevisionCount, false)
			require.NoError(t, s.finishMaintenance())
		}
		return writeCounts[".index"]
	}
	require.Less(t, countIndexWrites(12_000), 20*countIndexWrites(1200))
}

func TestFrequentCompactionSealsFewFiles(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, memfs.New(1), "/data")
	for number := range 1000 {
		s.writeKey(formatKey(number%10), []byte("value"))
		s.retainRevisions(0, false)
	}
	require.NoError(t, s.Checkpoint(nil)())
	require.Less(t, len(s.listSnapshotFiles()), 30)
}

// writeSmallFiles persists fileCount log files with one record each.
func (s *testStore) writeSmallFiles(fileCount int) {
	for number := range fileCount {
		s.writeKey(formatKey(number%10), bytes.Repeat([]byte{byte(number)}, 8))
		segment.SealLogFile(s.Engine)
	}
	require.NoError(s.t, s.Checkpoint(nil)())
}

func TestSmallFilesExpireTogether(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeSmallFiles(500)
	renameCounts := countOperations(disk, memfs.OperationRename)
	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())
	s.requireExpired()
	require.Less(t, renameCounts[".tmp"], 10, "number of manifests written")
}

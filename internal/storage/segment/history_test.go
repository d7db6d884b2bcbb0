package segment_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestLongChainIsSearchedCorrectly(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, memfs.New(1), "/data")
	s.writeEvents(14_000, 1) // Several intervals of the highest skip level.
	for _, revisionCount := range []kv.Revision{13_990, 6000} {
		s.retainRevisions(revisionCount, false)
		require.NoError(t, s.finishMaintenance())
		for round := range 200 {
			revision := s.baseRevision + kv.Revision(s.random.Int64N(int64(revisionCount)))
			expected, err := s.reference.Get(formatKey(0), revision, true)
			require.NoError(t, err)
			actual, err := s.Get(formatKey(0), revision, true)
			require.NoError(t, err)
			require.Equal(t, formatVersion(&expected), formatVersion(&actual))
			if round >= 4 {
				continue
			}
			query := storage.EventQuery{
				Keys: kv.NewKeyRange(formatKey(0)), MinRevision: revision + 1, MaxRevision: min(revision+2500, s.GetRevision()),
				Descending: round%2 == 0,
			}
			expectedEvents, err := formatEvents(s.reference, query)
			require.NoError(t, err)
			actualEvents, err := formatEvents(s.Engine, query)
			require.NoError(t, err)
			require.Equal(t, expectedEvents, actualEvents)
		}
	}
}

func TestRangeEventsDoNotDependOnScanStrategy(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	s.writeEvents(6000, 1000)
	s.retainRevisions(5000, false)
	require.NoError(t, s.finishMaintenance())
	for range 100 {
		// The chains of a few keys are followed, and more keys make the engine give up or read the log at once.
		firstKey := s.random.IntN(1000)
		query := storage.EventQuery{
			Keys:        kv.Range{Start: formatKey(firstKey), End: formatKey(firstKey + 1<<s.random.IntN(8))},
			MinRevision: s.baseRevision + 1 + kv.Revision(s.random.IntN(500)), MaxRevision: s.GetRevision() - kv.Revision(s.random.IntN(500)),
			Descending: s.random.IntN(2) == 0, WithPrevious: true, ReadAheadBytes: max(0, s.random.IntN(90_000)-60_000),
		}
		expected, err := formatEvents(s.reference, query)
		require.NoError(t, err)
		actual, err := formatEvents(s.Engine, query)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestDataFilesDoNotDependOnTimingOrRestarts(t *testing.T) {
	t.Parallel()
	t.Run("compressible", func(t *testing.T) {
		requireEqualDataFiles(t, 1500, func(s *testStore) { s.writeEvents(100, 400) })
	})
	t.Run("encrypted", func(t *testing.T) {
		requireEqualDataFiles(t, 4000, func(s *testStore) { s.writeEncryptedEvents(100, 1000) })
	})
}

// listDataFiles returns the files that depend only on the log.
func listDataFiles(s *testStore) []storage.SnapshotFile {
	return slices.DeleteFunc(s.listSnapshotFiles(), func(file storage.SnapshotFile) bool {
		return file.Digest == "" || filepath.Ext(file.Name) == ".index"
	})
}

func requireEqualDataFiles(t *testing.T, windowRevisionCount kv.Revision, writeEvents func(*testStore)) {
	eager, lazy := newTestStore(t, memfs.New(1), "/data"), newTestStore(t, memfs.New(2), "/data")
	for round := range 70 {
		for _, s := range []*testStore{eager, lazy} {
			writeEvents(s)
			s.retainRevisions(windowRevisionCount, false)
		}
		require.NoError(t, eager.finishMaintenance())
		if round%7 == 0 {
			require.NoError(t, eager.reopenEngine())
		}
	}
	require.NoError(t, lazy.finishMaintenance())
	require.Greater(t, len(listDataFiles(eager)), 4)
	require.Equal(t, listDataFiles(eager), listDataFiles(lazy))
}

func TestDiskUseLevelsOffAndShrinksWhenIdle(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, memfs.New(1), "/data")
	var sizes []int64
	for range 12 {
		s.writeEvents(1500, 200)
		s.retainRevisions(3000, false)
		require.NoError(t, s.finishMaintenance())
		sizes = append(sizes, s.GetStats().DiskBytes)
	}
	require.Less(t, slices.Max(sizes), sizes[3]*5/4)
	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())
	require.Less(t, s.GetStats().DiskBytes, sizes[3]/4)
	require.NoError(t, s.compareContent())
}

func TestUpdateOfExpiredVersionIsAlwaysDelta(t *testing.T) {
	t.Parallel()
	store := newTestStore(t, vfs.OS{}, t.TempDir())
	for range 40 {
		store.SetBaseRevision(store.GetRevision(), false)
		previous, err := store.Get(formatKey(0), store.GetRevision(), false)
		require.NoError(t, err)
		diskBytes := store.GetStats().DiskBytes
		store.writeEvents(1, 1)
		if previous.Exists() {
			require.Less(t, store.GetStats().DiskBytes-diskBytes, int64(100), "bytes of revision %d", store.GetRevision())
		}
	}
}

func TestErasureRemovesDeletedKeysAndSampledValues(t *testing.T) {
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	findFiles := func(text string) (suffixes []string) {
		for _, file := range s.listSnapshotFiles() {
			content, err := os.ReadFile(filepath.Join(s.path, file.Name))
			require.NoError(t, err)
			if bytes.Contains(content, []byte(text)) {
				suffixes = append(suffixes, filepath.Ext(file.Name))
			}
		}
		return suffixes
	}
	s.writeEvents(1000, 100)
	require.NoError(t, s.BeginRevision(kv.RevisionHeader{Revision: s.GetRevision() + 1}))
	for number := range 100 {
		previous, err := s.Get(formatKey(number), s.GetRevision(), false)
		require.NoError(t, err)
		if previous.Exists() {
			require.NoError(t, s.Append(&kv.Event{Previous: previous, Current: kv.KeyValue{Key: previous.Key, ModRevision: s.GetRevision()}}))
		}
	}
	require.NoError(t, s.Publish())
	require.NoError(t, s.finishMaintenance())
	require.Subset(t, findFiles("/registry/pods"), []string{".dictionary", ".index", ".segment"})
	require.Contains(t, findFiles("managedFields"), ".dictionary")

	s.retainRevisions(0, true)
	require.NoError(t, s.finishMaintenance())
	require.Equal(t, s.GetRevision(), s.GetStats().ErasedRevision)
	require.Empty(t, append(findFiles("/registry/pods"), findFiles("managedFields")...))
}

func TestExpiryPausesOnlyWhileWriterIsActive(t *testing.T) {
	t.Parallel()
	// countPauses returns how often Maintain reports no work before the last log file of the first writes is gone.
	countPauses := func(isWriterActive bool) (pauseCount int) {
		disk := memfs.New(1)
		s := newTestStore(t, disk, "/data")
		s.writeEvents(1000, 1000)
		s.retainRevisions(0, false)
		require.NoError(t, s.Checkpoint(nil)())
		disk.SetHook(func(operation memfs.Operation, path string) error {
			if isWriterActive && operation == memfs.OperationWrite && filepath.Ext(path) == ".packed" {
				s.writeEvents(1, 1000)
			}
			return nil
		})
		isLogFile := func(file storage.SnapshotFile) bool { return filepath.Ext(file.Name) == ".segment" }
		for slices.ContainsFunc(s.listSnapshotFiles(), isLogFile) {
			hasMore, err := s.Maintain()
			require.NoError(t, err)
			if !hasMore {
				pauseCount++
			}
			require.Less(t, pauseCount, 1000, "expiry does not finish")
		}
		require.NoError(t, s.compareContent())
		require.Equal(t, isWriterActive, s.GetStats().PauseCount > 0)
		return pauseCount
	}
	require.Zero(t, countPauses(false))
	require.Greater(t, countPauses(true), 5)
}

func TestErasureOfManyFilesPacksEachVersionOnce(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeEvents(12_000, 1000)
	require.NoError(t, s.finishMaintenance())
	createdNames := map[string]bool{}
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && filepath.Ext(path) == ".packed" {
			createdNames[filepath.Base(path)] = true
		}
		return nil
	})
	s.retainRevisions(0, true)
	require.NoError(t, s.finishMaintenance())
	require.Equal(t, s.GetRevision(), s.GetStats().ErasedRevision)
	require.NoError(t, s.compareContent())
	for _, file := range s.listSnapshotFiles() {
		delete(createdNames, file.Name)
	}
	// The first file is rewritten with the dictionary that was sampled from it, and the last one may be merged.
	require.LessOrEqual(t, len(createdNames), 3, "packed files that were replaced again")
}

func TestPastListReadsNoRecordOfLaterKeys(t *testing.T) {
	t.Parallel()
	for version, expectedFormat := range map[clusterversion.Version]string{
		clusterversion.Previous: "revstore segment\x01", clusterversion.V5: "revstore segment\x02",
		clusterversion.Max: "revstore segment\x03",
	} {
		disk := memfs.New(1)
		s := newTestStore(t, disk, "/data")
		s.SetClusterVersion(version)
		s.writeKey(formatKey(0), []byte("stays"))
		s.writeKey(formatKey(9999), []byte("is deleted"))
		revision := s.GetRevision()
		for number := 1; number < 3000; number++ {
			if s.writeKey(formatKey(number), []byte("value")); number%10 > 0 {
				s.writeKey(formatKey(number), nil)
			}
			if number == 2980 {
				require.NoError(t, s.finishMaintenance()) // The remaining keys are not in the index file.
			}
		}
		s.writeKey(formatKey(9999), nil)
		require.NoError(t, s.finishMaintenance())
		countReads := func() int {
			readCounts := countOperations(disk, memfs.OperationRead)
			keyCount, err := s.Count(kv.Range{}, revision)
			require.NoError(t, err)
			require.EqualValues(t, 2, keyCount)
			var values []string
			query := storage.KeyQuery{Revision: revision, WithValues: true}
			require.NoError(t, s.ScanKeys(query, func(version *kv.KeyValue) bool {
				values = append(values, string(version.Value))
				return true
			}))
			require.Equal(t, []string{"stays", "is deleted"}, values)
			return readCounts[".segment"]
		}
		require.Less(t, countReads(), 10)
		require.NoError(t, s.reopenEngine())
		require.Equal(t, version >= clusterversion.V5, countReads() < 10)
		manifest, err := vfs.ReadFile(disk, "/data/MANIFEST")
		require.NoError(t, err)
		require.Contains(t, string(manifest), expectedFormat)
	}
}

func TestLeasedKeysAreScannedInSeveralBatches(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	s.useOptions(filterOptions)
	require.NoError(t, s.BeginRevision(kv.RevisionHeader{Revision: 2}))
	expected := map[string]kv.LeaseID{}
	for number := range 70_000 {
		version := kv.KeyValue{Key: formatKey(number), CreateRevision: 2, ModRevision: 2, Version: 1}
		if version.Lease = kv.LeaseID(number % 5); version.Lease != 0 {
			expected[string(version.Key)] = version.Lease
		}
		require.NoError(t, s.Append(&kv.Event{Current: version}))
	}
	require.NoError(t, s.Publish())
	require.NoError(t, s.Checkpoint(nil)())
	require.NoError(t, s.reopenEngine())
	actual := map[string]kv.LeaseID{}
	require.NoError(t, s.ScanLeasedKeys(func(key []byte, lease kv.LeaseID) { actual[string(key)] += lease }))
	require.Equal(t, expected, actual)

	require.NoError(t, os.Truncate(filepath.Join(s.path, "0000000000000001.segment"), 0))
	require.ErrorIs(t, s.ScanLeasedKeys(func([]byte, kv.LeaseID) {}), storage.ErrCorrupt)
}

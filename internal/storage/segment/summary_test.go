package segment_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const summaryKeyCount = 1000

// newUnindexedStore returns a store of encrypted values, all of whose records Open replays.
func newUnindexedStore(t *testing.T, disk vfs.FS, version clusterversion.Version) *testStore {
	s := newTestStore(t, disk, "/data")
	s.SetClusterVersion(version)
	for number := range summaryKeyCount {
		s.writeKey(formatKey(number), s.generateBytes(encryptedValueBytes))
	}
	s.writeKey(formatKey(1), nil)
	s.writeKey(formatKey(2), s.generateBytes(encryptedValueBytes))
	require.NoError(t, s.Checkpoint([]byte("metadata"))())
	return s
}

func TestStartAndExpiryReadEncryptedValuesOnlyBeforeFileSummaries(t *testing.T) {
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.Max} {
		disk := memfs.New(1)
		s := newUnindexedStore(t, disk, version)
		for index, runOperation := range []func() error{s.reopenEngine, func() error {
			s.retainRevisions(0, false)
			return s.finishMaintenance()
		}} {
			readCounts := countOperations(disk, memfs.OperationRead)
			require.NoError(t, runOperation())
			require.Equal(t, version.Has(clusterversion.FileSummaries), readCounts[".segment"] < summaryKeyCount/2,
				"version %d, operation %d: %d reads", version, index, readCounts[".segment"])
			require.NoError(t, s.compareContent())
		}
	}
}

func TestDamagedSummaryFailsStart(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newUnindexedStore(t, disk, clusterversion.Max)
	first := s.listSnapshotFiles()[1]
	file, err := disk.Open(filepath.Join(s.path, first.Name))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), first.SizeBytes-20)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.ErrorIs(t, s.reopenEngine(), storage.ErrCorrupt)
}

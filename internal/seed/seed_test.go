package seed

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// writeBackup returns the path of a backup of a store that has applied batches.
func writeBackup(t *testing.T, createTime time.Time, batches ...mvcc.Batch) string {
	engine, err := segment.Open(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	defer engine.Close()
	store, err := mvcc.Open(engine, nil, nil)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Apply(batches)
	require.NoError(t, err)
	require.NoError(t, engine.Checkpoint(replica.Metadata{ConsensusState: consensus.EncodeFoundingState(nil)}.Encode())())
	snapshot, err := engine.AcquireSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()

	var archive bytes.Buffer
	manifest := backup.Manifest{FormatVersion: backup.CheckpointFormat, CreateTime: createTime, StoreState: store.MarshalState()}
	require.NoError(t, backup.Write(&archive, manifest, func(func([]byte) error) error { return nil }, snapshot))
	require.EqualValues(t, archive.Len(), backup.ComputeSize(manifest, snapshot))
	path, checksum := filepath.Join(t.TempDir(), "backup"), sha256.Sum256(archive.Bytes())
	require.NoError(t, os.WriteFile(path, append(archive.Bytes(), checksum[:]...), 0o600))
	return path
}

func TestBackupFromBeforeCutoverIsRefused(t *testing.T) {
	path := writeBackup(t, time.Now(), mvcc.Batch{Commands: [][]byte{
		mvcc.EncodeClusterVersion(clusterversion.V2),
		mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{}}),
	}})
	_, err := RestoreBackup(t.Context(), backup.File{Path: path}, Target{DataDirectory: t.TempDir()}, nil)
	require.ErrorContains(t, err, "before the cutover of a migration")
}

func TestFastClockOfSavingMemberDoesNotDateRewind(t *testing.T) {
	firstTime, dataDirectory := time.Now().Add(-time.Minute), t.TempDir()
	lastTime := firstTime.Add(time.Second)
	path := writeBackup(t, time.Now().Add(24*time.Hour),
		mvcc.Batch{UnixNanos: firstTime.UnixNano(), Commands: [][]byte{encodePut(t, "key", "first", 0)}},
		mvcc.Batch{UnixNanos: lastTime.UnixNano(), Commands: [][]byte{encodePut(t, "key", "last", 0)}})
	restored, err := RestoreBackup(t.Context(), backup.File{Path: path}, Target{DataDirectory: dataDirectory}, &firstTime)
	require.NoError(t, err)
	engine, err := segment.Open(vfs.OS{}, replica.GetEnginePath(filepath.Join(dataDirectory, "replica")))
	require.NoError(t, err)
	defer engine.Close()
	header, err := engine.GetHeader(restored.Revision)
	require.NoError(t, err)
	require.Equal(t, lastTime.Add(rewindTimeOffset).UnixNano(), header.CommitUnixNanos)
}

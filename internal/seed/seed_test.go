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
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func TestBackupFromBeforeCutoverIsRefused(t *testing.T) {
	engine, err := segment.Open(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	defer engine.Close()
	store, err := mvcc.Open(engine, nil, nil)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Apply([]mvcc.Batch{{Commands: [][]byte{
		mvcc.EncodeClusterVersion(mvcc.ClusterVersion2), mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{}}),
	}}})
	require.NoError(t, err)
	require.NoError(t, engine.Checkpoint([]byte("metadata"))())
	snapshot, err := engine.AcquireSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()

	var archive bytes.Buffer
	manifest := backup.Manifest{FormatVersion: backup.CheckpointFormat, CreateTime: time.Now(), StoreState: store.MarshalState()}
	require.NoError(t, backup.Write(&archive, manifest, func(func([]byte) error) error { return nil }, snapshot))
	path, checksum := filepath.Join(t.TempDir(), "backup"), sha256.Sum256(archive.Bytes())
	require.NoError(t, os.WriteFile(path, append(archive.Bytes(), checksum[:]...), 0o600))

	_, err = RestoreBackup(path, t.TempDir(), 0, nil)
	require.ErrorContains(t, err, "before the cutover of a migration")
}

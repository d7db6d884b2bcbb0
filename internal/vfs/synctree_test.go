package vfs_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestSyncTreeMakesUnsyncedCopySurvivePowerLoss(t *testing.T) {
	paths := []string{"/data/identity", "/data/log/first", "/data/storage/live/first", "/data/storage/live/second"}
	expected := bytes.Repeat([]byte("content"), 4096)
	for seed := range uint64(20) {
		disk := memfs.New(seed)
		require.NoError(t, disk.MakeDirectory("/data/log"))
		require.NoError(t, disk.MakeDirectory("/data/storage/live"))
		for _, path := range paths {
			file, err := disk.Create(path)
			require.NoError(t, err)
			_, err = file.WriteAt(expected, 0)
			require.NoError(t, err)
		}
		require.NoError(t, vfs.SyncTree(disk, "/data"))
		disk.SimulatePowerLoss()
		for _, path := range paths {
			actual, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "seed %d: %s has other content", seed, path)
		}
	}
}

func TestSyncTreeAcceptsFileDirectoryAndMissingPath(t *testing.T) {
	directory := t.TempDir()
	filePath := filepath.Join(directory, "file")
	require.NoError(t, vfs.WriteFile(vfs.OS{}, filePath, []byte("content")))
	for _, path := range []string{filePath, directory, filepath.Join(directory, "missing")} {
		require.NoError(t, vfs.SyncTree(vfs.OS{}, path))
	}
}

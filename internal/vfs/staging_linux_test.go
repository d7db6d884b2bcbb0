package vfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

func TestStagedFileHasNoNameUntilPublish(t *testing.T) {
	var staging vfs.Staging
	// Closing a handle of a removed file of this size reclaims its blocks.
	directory, content := t.TempDir(), make([]byte, 5<<20)
	temporaryPath, path := filepath.Join(directory, "temporary"), filepath.Join(directory, "final")
	file, err := staging.Create(temporaryPath)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, staging.Rename(temporaryPath, path))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	require.NoError(t, staging.Publish(directory))
	require.NoError(t, staging.Close())
	published, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Len(t, published, len(content))
	require.NoFileExists(t, temporaryPath)
}

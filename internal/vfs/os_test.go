package vfs_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

func TestRemovalKeepsContentForOtherLinksAndHandles(t *testing.T) {
	disk, root := vfs.OS{}, t.TempDir()
	directory, linkPath := filepath.Join(root, "removed"), filepath.Join(root, "link")
	expected := bytes.Repeat([]byte("content "), 1<<19)
	require.NoError(t, disk.MakeDirectory(directory))
	for _, name := range []string{"linked", "open", "unused"} {
		require.NoError(t, vfs.WriteFile(disk, filepath.Join(directory, name), expected))
	}
	require.NoError(t, disk.Link(filepath.Join(directory, "linked"), linkPath))
	reader, err := os.Open(filepath.Join(directory, "open"))
	require.NoError(t, err)
	defer reader.Close()
	closedFirst, err := disk.Open(filepath.Join(directory, "open"))
	require.NoError(t, err)

	require.NoError(t, disk.Remove(directory))
	require.NoError(t, closedFirst.Close())

	require.NoDirExists(t, directory)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the content of the open file changed")
	actual, err = os.ReadFile(linkPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the content of the linked file changed")
}

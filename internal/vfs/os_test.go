package vfs_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// waitUntilReclaimed waits until the process has one handle left of a file in directory. It needs Linux to tell.
func waitUntilReclaimed(t *testing.T, directory string) {
	require.Eventually(t, func() bool {
		handles, _ := filepath.Glob("/proc/self/fd/*")
		return len(slices.DeleteFunc(handles, func(handle string) bool {
			target, _ := os.Readlink(handle)
			return !strings.HasPrefix(target, directory)
		})) <= 1
	}, 20*time.Second, time.Millisecond)
}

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
	waitUntilReclaimed(t, directory)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the content of the open file changed")
	actual, err = os.ReadFile(linkPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the content of the linked file changed")
}

package vfs

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnnamedFileOfKilledProcessWithoutTmpfile(t *testing.T) {
	directory := t.TempDir()
	file, err := createUnnamedFile(directory, func(string) (*os.File, error) { return nil, syscall.EOPNOTSUPP })
	require.NoError(t, err)
	// The kernel closes the descriptors of a killed process, which runs no cleanup.
	require.NoError(t, file.File.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "revctl-*.part"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	t.Skip("expected failure: a file needs a name until it is published, unless its file system has O_TMPFILE")
}

package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

func TestNextProcessRemovesFileOfEndedProcess(t *testing.T) {
	const endedProcessID = 1<<31 - 1 // It exceeds every limit of the kernel.
	running, err := createNamedFile(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, running.Close())
	directory, runningName := t.TempDir(), filepath.Base(running.Name())
	endedName := strings.Replace(runningName, fmt.Sprint("-", os.Getpid(), "-"), fmt.Sprint("-", endedProcessID, "-"), 1)
	otherHostName := fmt.Sprint("revctl-other-", endedProcessID, "-1.part")
	for _, name := range []string{runningName, endedName, otherHostName} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, fileMode))
	}
	file, err := createUnnamedFile(directory, func(string) (*os.File, error) { return nil, syscall.EOPNOTSUPP })
	require.NoError(t, err)
	require.NoError(t, file.Close())
	names, err := OS{}.List(directory)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{runningName, otherHostName}, names)
}

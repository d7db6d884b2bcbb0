package vfs_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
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

func TestStagingNamesTheRemedyForItsDescriptors(t *testing.T) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	if os.Getenv("STAGING_DIRECTORY") == "" { // The limit would fail the other tests of this process.
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "STAGING_DIRECTORY="+t.TempDir())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	limit.Cur = 32
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	var staging vfs.Staging
	var err error
	for index := 0; err == nil; index++ {
		_, err = staging.Create(filepath.Join(os.Getenv("STAGING_DIRECTORY"), fmt.Sprint(index)))
	}
	require.NoError(t, staging.Close())
	require.ErrorContains(t, err, "ulimit -n")
}

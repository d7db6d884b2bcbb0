package revctl_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func TestDoctorFindsDataDirectoryOnTmpfs(t *testing.T) {
	directory, err := os.MkdirTemp(vfs.VolatileDirectory, "revstore-doctor-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	result := startTerminal(t, localcluster.Config{MemberCount: 1, Directory: directory}).executeCommand(nil, "doctor")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stdout, "node1 (file system): Its --data-dir is in memory")
	require.False(t, vfs.IsInMemory("/proc"))
}

package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFailedSystemCallIdentifiesNoMount(t *testing.T) {
	_, err := describeMount(filepath.Join(t.TempDir(), "missing"), 0)
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

func TestOnlyUniqueMountIDOfLocalFileSystemIdentifiesMount(t *testing.T) {
	unique := unix.Statx_t{Mask: unix.STATX_BASIC_STATS | unix.STATX_MNT_ID_UNIQUE, Mnt_id: 1 << 32}
	description, err := describeMountID(&unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}, &unique)
	require.NoError(t, err)
	require.Equal(t, "mount 4294967296", description)

	for name, test := range map[string]struct {
		fileSystem unix.Statfs_t
		status     unix.Statx_t
	}{
		"before Linux 5.8": {unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}, unix.Statx_t{Mask: unix.STATX_BASIC_STATS}},
		"before Linux 6.8": {unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}, unix.Statx_t{Mask: unix.STATX_MNT_ID, Mnt_id: 25}},
		"NFS":              {unix.Statfs_t{Type: unix.NFS_SUPER_MAGIC}, unique},
		"FUSE":             {unix.Statfs_t{Type: unix.FUSE_SUPER_MAGIC}, unique},
		"ZFS":              {unix.Statfs_t{Type: 0x2fc12fc1}, unique},
	} {
		_, err := describeMountID(&test.fileSystem, &test.status)
		require.ErrorIs(t, err, errors.ErrUnsupported, name)
	}
}

func TestMissingOrMaskedBootIDIdentifiesNoBoot(t *testing.T) {
	for _, path := range []string{filepath.Join(t.TempDir(), "missing"), os.DevNull} {
		_, err := readBootID(path)
		require.ErrorIs(t, err, errors.ErrUnsupported, path)
	}
}

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	require.EqualValues(t, 10*4096, getAvailableBytes(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}))
}

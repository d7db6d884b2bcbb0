package vfs_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

func countCachedBytes(t *testing.T, mapping []byte) (cachedBytes int) {
	pages := make([]byte, len(mapping)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0])))
	require.Zero(t, errno)
	for _, page := range pages {
		cachedBytes += int(page&1) * os.Getpagesize()
	}
	return cachedBytes
}

func TestMappingLoadsOnlyPagesThatAreReadOrAnnounced(t *testing.T) {
	const sizeBytes = 4 << 20
	path := filepath.Join(t.TempDir(), "file")
	// The file is sparse, so nothing of it is in the page cache.
	file, err := vfs.OS{}.Create(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(sizeBytes))
	var statistics unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &statistics))
	if statistics.Type != unix.EXT4_SUPER_MAGIC && statistics.Type != unix.XFS_SUPER_MAGIC {
		t.Skipf("file system type %#x has its own read-ahead", statistics.Type)
	}
	mapping, unmap, err := file.Map(sizeBytes)
	require.NoError(t, err)
	defer func() { require.NoError(t, unmap()) }()

	require.Zero(t, mapping[sizeBytes/2])
	require.LessOrEqual(t, countCachedBytes(t, mapping), os.Getpagesize())
	vfs.StartReadAhead(mapping, 100, 1<<20)
	require.Eventually(t, func() bool { return countCachedBytes(t, mapping) >= 1<<20 }, time.Minute, time.Millisecond)
}

package segment

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// The second frame has its header in two pages, and the last one ends the file.
func TestUncachedFramesAreRequestedUntilStoreIsWarm(t *testing.T) {
	t.Parallel()
	bodySizes := []int{os.Getpagesize() - 9, 2000, 0, 10_000, 1 << 20, 100}
	parent, file := &directory{fileSystem: vfs.OS{}, path: t.TempDir()}, &storedFile{name: "frames"}
	defer file.closeFile()
	var offsets []int64
	for index, bodyBytes := range bodySizes {
		offsets = append(offsets, file.sizeBytes.Load())
		require.NoError(t, file.appendDurably(parent, record.AppendFrame(nil, 0, bytes.Repeat([]byte{byte(index)}, bodyBytes))))
	}
	file.completeFile()
	mapping := *file.mapping.Load()
	handle, err := os.Open(parent.getPath(file.name))
	require.NoError(t, err)
	defer handle.Close()

	parent.pageCache.recordCheck(true)
	for index, offset := range offsets {
		require.NoError(t, unix.Madvise(mapping, unix.MADV_DONTNEED))
		require.NoError(t, unix.Fadvise(int(handle.Fd()), 0, 0, unix.FADV_DONTNEED))
		// A file system in memory evicts nothing.
		if vfs.FindUncachedOffset(mapping, offset, offset+1) == offset {
			require.Greater(t, file.requestFrame(offset), offset)
		}
		body, _, err := file.readFrameBody(offset, 0)
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, bodySizes[index]), body)
	}
	require.Zero(t, file.requestFrame(int64(len(mapping))))
	require.True(t, parent.pageCache.isCold())
	for range warmHitCount {
		require.Zero(t, file.requestFrame(offsets[len(offsets)-1]))
	}
	require.False(t, parent.pageCache.isCold())
}

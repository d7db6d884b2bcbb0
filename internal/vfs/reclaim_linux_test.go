package vfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pauseReclaim waits until no file is being reclaimed, and holds back later ones until the test ends.
func pauseReclaim(t *testing.T) {
	require.Eventually(t, func() bool { return len(reclaimSlots) == 0 }, 20*time.Second, time.Millisecond)
	reclaimQueue.mutex.Lock()
	t.Cleanup(reclaimQueue.mutex.Unlock)
}

func TestMappedFileIsReclaimedAfterLastUnmap(t *testing.T) {
	pauseReclaim(t)
	path, expected := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("ab"), reclaimStepBytes)
	require.NoError(t, WriteFile(OS{}, path, expected))
	file, err := OS{}.Open(path)
	require.NoError(t, err)
	_, unmapFirst, firstErr := file.Map(1)
	content, unmapLast, lastErr := file.Map(int64(len(expected)))
	require.NoError(t, errors.Join(firstErr, lastErr))

	require.NoError(t, errors.Join(file.Close(), OS{}.Remove(path), unmapFirst()))
	require.Zero(t, reclaimQueue.fileCount.Load())
	require.True(t, bytes.Equal(expected, content), "the mapped content changed")
	require.NoError(t, unmapLast())
	require.EqualValues(t, 1, reclaimQueue.fileCount.Load())
}

func TestRemovalOfManyFilesHoldsBoundedDescriptors(t *testing.T) {
	pauseReclaim(t)
	directory := t.TempDir()
	for number := range 2 * maxReclaimCount {
		file, err := OS{}.Create(filepath.Join(directory, strconv.Itoa(number)))
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Truncate(2*reclaimStepBytes), file.Close()))
	}
	before, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, errors.Join(err, OS{}.Remove(directory)))
	after, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	require.Len(t, after, len(before)+maxReclaimCount)
}

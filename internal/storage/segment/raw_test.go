package segment_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const encryptedValueBytes = 2000

// writeEncryptedEvents is writeEvents with incompressible values. A further key gets a small delta now and then.
func (s *testStore) writeEncryptedEvents(eventCount, keyCount int) {
	for range eventCount {
		key, value := formatKey(s.random.IntN(keyCount)), s.generateBytes(encryptedValueBytes)
		previous, err := s.reference.Get(key, s.GetRevision(), false)
		require.NoError(s.t, err)
		switch percentile := s.random.IntN(100); {
		case percentile == 0:
			key, value = []byte("plain"), fmt.Appendf(nil, "a value that is not encrypted, %d", s.GetRevision())
		case percentile < 5 && previous.Exists():
			value = nil
		}
		s.writeKey(key, value)
	}
}

// packedCountingFS adds up the bytes that are written to packed files.
type packedCountingFS struct {
	vfs.FS
	packedBytes int
}

type packedCountingFile struct {
	vfs.File
	fileSystem *packedCountingFS
}

func (c *packedCountingFS) Create(path string) (vfs.File, error) {
	file, err := c.FS.Create(path)
	if err == nil && filepath.Ext(path) == ".packed" {
		file = packedCountingFile{file, c}
	}
	return file, err
}

func (c packedCountingFile) WriteAt(data []byte, offset int64) (int, error) {
	c.fileSystem.packedBytes += len(data)
	return c.File.WriteAt(data, offset)
}

func TestEncryptedValuesAreRarelyCopiedAndTakeBoundedSpace(t *testing.T) {
	t.Parallel()
	const keyCount, windowRevisionCount, roundEventCount = 200, 3000, 100
	disk := &packedCountingFS{FS: memfs.New(1)}
	s := newTestStore(t, disk, "/data")
	for round := range 4 * windowRevisionCount / roundEventCount {
		s.writeEncryptedEvents(roundEventCount, keyCount)
		s.retainRevisions(windowRevisionCount, round%(windowRevisionCount/roundEventCount) == 0)
		require.NoError(t, s.finishMaintenance())
		require.Less(t, s.GetStats().DiskBytes, int64((keyCount+windowRevisionCount)*encryptedValueBytes*13/10))
	}
	require.Less(t, disk.packedBytes, 3*windowRevisionCount*encryptedValueBytes*4/10, "bytes that jobs copied")
	require.NoError(t, s.reopenEngine())
	require.NoError(t, s.compareContent())
}

func TestEncryptedValuesOfShortWindowAreRarelyCopied(t *testing.T) {
	t.Parallel()
	const keyCount, windowRevisionCount, roundEventCount = 1000, 700, 100
	disk := &packedCountingFS{FS: memfs.New(1)}
	s := newTestStore(t, disk, "/data")
	for number := range keyCount {
		s.writeKey(formatKey(number), s.generateBytes(encryptedValueBytes))
	}
	// Only the last window is counted, when expiry has reached its steady state.
	for range 4 {
		disk.packedBytes = 0
		for range windowRevisionCount / roundEventCount {
			s.writeEncryptedEvents(roundEventCount, keyCount)
			s.retainRevisions(windowRevisionCount, false)
			require.NoError(t, s.finishMaintenance())
		}
	}
	require.NoError(t, s.compareContent())
	amplification := 1 + float64(disk.packedBytes)/(windowRevisionCount*encryptedValueBytes)
	require.Greater(t, amplification, 1.5, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: expiry copies files that are mostly live, so each byte is written about twice")
}

func TestErasureRewritesOnlyEncryptedFilesWithDiscardedValues(t *testing.T) {
	t.Parallel()
	const keyCount = 1000
	memoryDisk := memfs.New(1)
	disk := &packedCountingFS{FS: memoryDisk}
	s := newTestStore(t, disk, "/data")
	for number := range keyCount {
		s.writeKey(formatKey(number), s.generateBytes(encryptedValueBytes))
	}
	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())
	require.Zero(t, disk.packedBytes, "bytes that expiry copied")

	for _, number := range []int{17, 500, 18} {
		deleted, err := s.Get(formatKey(number), s.GetRevision(), true)
		require.NoError(t, err)
		s.writeKey(deleted.Key, nil)
		disk.packedBytes = 0
		s.retainRevisions(0, true)
		require.NoError(t, s.finishMaintenance())
		s.requireErased()
		require.Less(t, disk.packedBytes, 2*smallOptions.FileBytes)
		for _, path := range memoryDisk.ListFiles() {
			content, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			require.False(t, bytes.Contains(content, deleted.Key) || bytes.Contains(content, deleted.Value[:32]), path)
		}
	}
	require.NoError(t, s.reopenEngine())
	require.NoError(t, s.compareContent())
}

func TestDeadEncryptedValuesYieldToShortageOfSpaceAndToQuota(t *testing.T) {
	t.Parallel()
	for _, hasQuota := range []bool{false, true} {
		disk := memfs.New(1)
		s := newTestStore(t, disk, "/data")
		writeRounds := func(roundCount int) {
			for range roundCount {
				s.writeEncryptedEvents(50, 500)
				s.retainRevisions(3000, false)
				require.NoError(t, s.finishMaintenance())
			}
		}
		writeRounds(100)
		ampleBytes := s.GetStats().DiskBytes
		if hasQuota {
			s.SetQuota(ampleBytes)
		} else {
			disk.SetFreeBytes(s.GetStats().ReserveBytes)
		}
		writeRounds(20)
		require.Less(t, s.GetStats().DiskBytes, ampleBytes*19/20, "hasQuota=%t", hasQuota)
		require.Greater(t, s.getFreeBytes(), s.GetStats().ReserveBytes)
		require.NoError(t, s.compareContent())
	}
}

// The window is long enough for a job to expire several files together.
func TestCrashDuringExpiryOfEncryptedValuesLosesNothing(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeEncryptedEvents(5000, 300)
	for mutationCount := range 80 {
		s.retainRevisions(kv.Revision(5000-60*mutationCount), mutationCount%20 == 19)
		require.NoError(t, s.Checkpoint(nil)())
		disk.CrashAfter(mutationCount)
		if err := s.finishMaintenance(); !disk.HasCrashed() {
			require.NoError(t, err)
		}
		disk.CrashAfter(0)
		_ = s.Close() // The disk refuses every write.
		disk.SimulatePowerLoss()
		require.NoError(t, s.reopenEngine())
		query := storage.KeyQuery{Revision: s.baseRevision, WithValues: true}
		require.NoError(t, s.ScanKeys(query, func(actual *kv.KeyValue) bool {
			expected, err := s.reference.Get(actual.Key, s.baseRevision, true)
			require.NoError(t, err)
			require.Equal(t, expected, *actual)
			return true
		}))
		if mutationCount%20 == 0 {
			require.NoError(t, s.compareContent())
		}
	}
	require.NoError(t, s.finishMaintenance())
	require.NoError(t, s.compareContent())
}

func TestDeadRecordsDoNotKeepQuotaExhausted(t *testing.T) {
	t.Parallel()
	const keyCount = 1000
	for name, newValue := range map[string]func(*testStore) []byte{
		"encrypted":  func(s *testStore) []byte { return s.generateBytes(encryptedValueBytes) },
		"compressed": func(s *testStore) []byte { return append(s.generateBytes(encryptedValueBytes), make([]byte, 2000)...) },
	} {
		s := newTestStore(t, memfs.New(1), "/data")
		writeKeys := func(stride int) {
			for number := 0; number < keyCount; number += stride {
				s.writeKey(formatKey(number), nil)
				s.writeKey(formatKey(number), newValue(s))
			}
			s.SealDeletions()
			s.retainRevisions(0, false)
			require.NoError(t, s.finishMaintenance())
		}
		for number := range keyCount {
			s.writeKey(formatKey(number), newValue(s))
		}
		s.retainRevisions(0, false)
		require.NoError(t, s.finishMaintenance())
		liveBytes := s.GetStats().DiskBytes
		writeKeys(7)
		require.Greater(t, s.GetStats().DiskBytes, liveBytes*110/100, name)

		s.SetQuota(liveBytes * 108 / 100)
		require.NoError(t, s.finishMaintenance())
		require.Less(t, s.GetStats().DiskBytes, liveBytes*108/100, name)
		s.SetOutOfSpace(true)
		require.NoError(t, s.finishMaintenance())
		require.Less(t, s.GetStats().DiskBytes, liveBytes*108/100*19/20, name)
		require.NoError(t, s.compareContent())
	}
}

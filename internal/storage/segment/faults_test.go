package segment_test

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// writeEveryFileKind leaves log, packed, index and dictionary files.
func (s *testStore) writeEveryFileKind() {
	s.writeEvents(1200, 150)
	s.retainRevisions(700, false)
	require.NoError(s.t, s.finishMaintenance())
	suffixes := map[string]bool{}
	for _, file := range s.listSnapshotFiles() {
		suffixes[filepath.Ext(file.Name)] = true
	}
	require.Len(s.t, suffixes, 5)
}

func TestDamageIsReportedOrHarmless(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	s.writeEveryFileKind()
	for _, file := range s.listSnapshotFiles() {
		path := filepath.Join(s.path, file.Name)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		readDamagedStore := func(damage func() error) error {
			require.NoError(t, s.Close())
			require.NoError(t, damage())
			defer func() { require.NoError(t, os.WriteFile(path, original, 0o600)) }()
			if err := s.reopenEngine(); err != nil {
				return err
			}
			return s.compareContent()
		}
		require.ErrorIs(t, readDamagedStore(func() error { return os.Remove(path) }), storage.ErrCorrupt, file.Name)
		require.ErrorIs(t, readDamagedStore(func() error { return os.Truncate(path, file.SizeBytes-1) }), storage.ErrCorrupt, file.Name)
		detectedCount := 0
		for _, offset := range []int64{0, 4, file.SizeBytes / 2, file.SizeBytes - 1} {
			damaged := append([]byte{}, original...)
			damaged[offset] ^= 0x10
			// A record that no retained version depends on is not read.
			if err := readDamagedStore(func() error { return os.WriteFile(path, damaged, 0o600) }); err != nil {
				require.ErrorIs(t, err, storage.ErrCorrupt, file.Name)
				detectedCount++
			}
		}
		require.Positive(t, detectedCount, file.Name)
	}
}

func TestTruncationOfMappedFileIsCorruption(t *testing.T) {
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	s.writeEveryFileKind()
	paths, err := filepath.Glob(filepath.Join(s.path, "*.packed"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 0))
	}
	require.ErrorIs(t, s.compareContent(), storage.ErrCorrupt)
	_, err = s.Maintain()
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestForeignDirectoryIsRefusedUntouched(t *testing.T) {
	for name, content := range map[string][]byte{
		"db":       []byte("another program's data"),
		"MANIFEST": record.AppendFrame(nil, 0, []byte("revstore segment\x04")),
	} {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(path, name), content, 0o600))
		_, err := segment.Open(vfs.OS{}, path)
		require.ErrorIs(t, err, storage.ErrUnknownFormat)
		names, err := vfs.OS{}.List(path)
		require.NoError(t, err)
		require.Equal(t, []string{name}, names)
	}
}

// quotaFS does not report its limit as free space, like a file system with a user quota.
type quotaFS struct{ vfs.FS }

func (quotaFS) GetFreeBytes(string) (int64, error) { return math.MaxInt32, nil }

func TestFullDiskIsRetryable(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, quotaFS{disk}, "/data")
	failureCount := 0
	for round := range 40 {
		s.writeEvents(100, 200)
		s.retainRevisions(500, round%10 == 9)
		disk.SetFreeBytes(s.random.Int64N(60 << 10))
		if err := s.finishMaintenance(); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			failureCount++
		}
		require.NoError(t, s.compareContent())
		disk.SetFreeBytes(math.MaxInt32)
		require.NoError(t, s.finishMaintenance())
		names, err := disk.List(s.path)
		require.NoError(t, err)
		require.Len(t, names, len(s.listSnapshotFiles()), "a failed job left a file")
	}
	require.Greater(t, failureCount, 5)
	disk.SimulatePowerLoss()
	require.NoError(t, s.reopenEngine())
	require.NoError(t, s.compareContent())
}

func TestDigestOmitsFailedWrite(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, quotaFS{disk}, "/data")
	s.writeEncryptedEvents(30, 200)
	disk.SetFreeBytes(10 << 10)
	require.ErrorIs(t, s.finishMaintenance(), syscall.ENOSPC)
	disk.SetFreeBytes(math.MaxInt32)
	require.NoError(t, s.finishMaintenance())
	snapshot, err := s.AcquireSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()
	for _, file := range snapshot.ListFiles() {
		_, err := snapshot.GetReader(file.Name)
		require.NoError(t, err)
	}
}

func TestFailedSyncIsPermanent(t *testing.T) {
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeEvents(10, 10)
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, s.finishMaintenance(), syscall.EIO)
	disk.SetHook(nil)
	require.ErrorIs(t, s.finishMaintenance(), syscall.EIO)
	require.NoError(t, s.reopenEngine())
	require.Nil(t, s.GetMetadata())
}

func TestDamageDoesNotLeaveThroughSnapshot(t *testing.T) {
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	s.writeEveryFileKind()
	for _, file := range s.listSnapshotFiles() {
		path := filepath.Join(s.path, file.Name)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte{original[0] + 1}, original[1:]...), 0o600))
		snapshot, err := s.AcquireSnapshot()
		require.NoError(t, err)
		var content []byte
		reader, err := snapshot.GetReader(file.Name)
		if err == nil {
			content, err = io.ReadAll(io.NewSectionReader(reader, 0, file.SizeBytes))
		}
		if err == nil { // The file is served from memory.
			require.Equal(t, original, content, file.Name)
		} else {
			require.Empty(t, content, file.Name)
			require.ErrorIs(t, err, storage.ErrCorrupt)
			_, err = s.Maintain()
			require.ErrorIs(t, err, storage.ErrCorrupt)
		}
		snapshot.Release()
		require.NoError(t, os.WriteFile(path, original, 0o600))
		require.NoError(t, s.reopenEngine())
	}
}

func TestReadErrorIsCorruption(t *testing.T) {
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeEveryFileKind()
	for _, file := range s.listSnapshotFiles() {
		disk.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationRead && filepath.Base(path) == file.Name {
				return syscall.EIO
			}
			return nil
		})
		snapshot, err := s.AcquireSnapshot()
		require.NoError(t, err)
		if _, err = snapshot.GetReader(file.Name); err != nil {
			_, err = s.Maintain()
			require.ErrorIs(t, err, storage.ErrCorrupt, file.Name)
		}
		snapshot.Release()
		require.ErrorIs(t, s.reopenEngine(), storage.ErrCorrupt, file.Name)
		disk.SetHook(nil)
		require.NoError(t, s.reopenEngine())
	}
}

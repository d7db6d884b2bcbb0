package segment_test

import (
	"io"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const maxOpenFileCount = 5

// limitedFS refuses to open more than maxOpenFileCount files at once.
type limitedFS struct {
	vfs.OS
	openCount atomic.Int64
}

type limitedFile struct {
	vfs.File
	fileSystem *limitedFS
}

func (l *limitedFS) openFile(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	if l.openCount.Load() >= maxOpenFileCount {
		return nil, syscall.EMFILE
	}
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	l.openCount.Add(1)
	return limitedFile{file, l}, nil
}

func (l *limitedFS) Create(path string) (vfs.File, error) { return l.openFile(l.OS.Create, path) }

func (l *limitedFS) Open(path string) (vfs.File, error) { return l.openFile(l.OS.Open, path) }

func (f limitedFile) Close() error {
	f.fileSystem.openCount.Add(-1)
	return f.File.Close()
}

func TestManyFilesNeedFewDescriptors(t *testing.T) {
	t.Parallel()
	disk := new(limitedFS)
	s := newTestStore(t, disk, t.TempDir())
	s.writeSmallFiles(120)
	require.NoError(t, s.reopenEngine())
	require.NoError(t, s.compareContent())
	snapshot, err := s.AcquireSnapshot()
	require.NoError(t, err)
	readSnapshot := func() (contents [][]byte) {
		for _, file := range snapshot.ListFiles() {
			reader, err := snapshot.GetReader(file.Name)
			require.NoError(t, err)
			content, err := io.ReadAll(io.NewSectionReader(reader, 0, file.SizeBytes))
			require.NoError(t, err)
			contents = append(contents, content)
		}
		return contents
	}
	expected := readSnapshot()
	require.Greater(t, len(expected), 120)

	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())
	require.Equal(t, expected, readSnapshot(), "after the removal of the files")
	s.requireExpired()
	require.Equal(t, expected, readSnapshot(), "after Close")
	snapshot.Release()
	require.NoError(t, s.Close())
	require.Zero(t, disk.openCount.Load())
}

func TestLongWindowHasLargerFiles(t *testing.T) {
	t.Parallel()
	const filesPerSize = 10
	restarting, steady := newTestStore(t, memfs.New(1), "/data"), newTestStore(t, memfs.New(1), "/data")
	for _, s := range []*testStore{restarting, steady} {
		s.useOptions(segment.SetFilesPerSize(smallOptions, filesPerSize))
		for range 40 {
			s.writeEncryptedEvents(100, 1000)
			require.NoError(t, s.finishMaintenance())
			if s == restarting {
				require.NoError(t, s.reopenEngine())
			}
		}
	}
	require.Equal(t, listDataFiles(steady), listDataFiles(restarting))
	require.Greater(t, steady.sumFileBytes(".segment"), int64(14*filesPerSize*smallOptions.FileBytes))
	require.Less(t, len(listDataFiles(steady)), 5*filesPerSize)
	require.NoError(t, restarting.compareContent())

	steady.retainRevisions(0, false)
	steady.writeEncryptedEvents(100, 1000)
	require.NoError(t, steady.Checkpoint(nil)())
	files := slices.DeleteFunc(listDataFiles(steady), func(file storage.SnapshotFile) bool {
		return filepath.Ext(file.Name) != ".segment"
	})
	require.Less(t, files[len(files)-1].SizeBytes, int64(2*smallOptions.FileBytes), "size after the window has shrunk")
}

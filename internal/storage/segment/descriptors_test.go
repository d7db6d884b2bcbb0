package segment_test

import (
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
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

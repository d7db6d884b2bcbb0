package segment_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// indexReadCounter counts the bytes that system calls read from index files.
type indexReadCounter struct {
	vfs.OS
	readBytes atomic.Int64
}

func (c *indexReadCounter) Open(path string) (vfs.File, error) {
	file, err := c.OS.Open(path)
	if err != nil || filepath.Ext(path) != ".index" {
		return file, err
	}
	return countedIndexFile{file, c}, nil
}

type countedIndexFile struct {
	vfs.File
	counter *indexReadCounter
}

func (f countedIndexFile) ReadAt(buffer []byte, offset int64) (int, error) {
	readBytes, err := f.File.ReadAt(buffer, offset)
	f.counter.readBytes.Add(int64(readBytes))
	return readBytes, err
}

// writeLargeIndexFile returns the name and content of an index file of more than 20 blocks.
func (s *testStore) writeLargeIndexFile() (name string, content []byte) {
	for number := range 1000 {
		s.writeKey(append(formatKey(number), make([]byte, 100)...), []byte("value"))
	}
	require.NoError(s.t, s.finishMaintenance())
	files := s.listSnapshotFiles()
	name = files[slices.IndexFunc(files, func(file storage.SnapshotFile) bool { return filepath.Ext(file.Name) == ".index" })].Name
	content, err := os.ReadFile(filepath.Join(s.path, name))
	require.NoError(s.t, err)
	require.Greater(s.t, len(content), 20*smallOptions.StepBytes)
	return name, content
}

func (s *testStore) openSnapshotFile(name string) io.ReaderAt {
	snapshot, err := s.AcquireSnapshot()
	require.NoError(s.t, err)
	s.t.Cleanup(snapshot.Release)
	reader, err := snapshot.GetReader(name)
	require.NoError(s.t, err)
	return reader
}

func TestSnapshotReadsOnlyTheRequestedIndexBlocks(t *testing.T) {
	disk := &indexReadCounter{}
	s := newTestStore(t, disk, t.TempDir())
	name, content := s.writeLargeIndexFile()
	require.NoError(t, s.reopenEngine())
	for _, offset := range []int{0, len(content) / 2, len(content) - 100} {
		disk.readBytes.Store(0)
		buffer := make([]byte, 100)
		_, err := s.openSnapshotFile(name).ReadAt(buffer, int64(offset))
		require.NoError(t, err)
		require.Equal(t, content[offset:offset+len(buffer)], buffer)
		require.Less(t, int(disk.readBytes.Load()), 3*smallOptions.StepBytes, "offset %d", offset)
	}
}

// A receiver keeps the bytes before an error, and can complete the file from another source.
func TestSnapshotReturnsNoByteOfDamagedIndexBlock(t *testing.T) {
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	name, content := s.writeLargeIndexFile()
	damaged, damageOffset := slices.Clone(content), len(content)/2
	damaged[damageOffset]++
	require.NoError(t, os.WriteFile(filepath.Join(s.path, name), damaged, 0o600))

	received, err := io.ReadAll(io.NewSectionReader(s.openSnapshotFile(name), 0, int64(len(content))))
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.NotEmpty(t, received)
	require.Equal(t, content[:len(received)], received)
	_, err = s.Maintain()
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

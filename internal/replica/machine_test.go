package replica

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// interruptedRemovalFS crashes in the removal of a directory that holds a manifest, after it has cut that file.
type interruptedRemovalFS struct{ vfs.FS }

func (f interruptedRemovalFS) Remove(path string) error {
	file, err := f.Open(filepath.Join(path, "MANIFEST"))
	if err != nil {
		return f.FS.Remove(path)
	}
	defer file.Close()
	_ = file.Truncate(1)
	return memfs.ErrCrashed
}

func TestDroppedStateSurvivesCrash(t *testing.T) {
	disk := memfs.New(1)
	openTestMachine := func(fileSystem vfs.FS) (*machine, []byte, error) {
		return openMachine(Config{Clock: clock.System{}, OpenEngine: segment.Open}, directory{fileSystem, "/data"}, watch.NewHub(watch.Config{}))
	}
	m, _, err := openTestMachine(interruptedRemovalFS{disk})
	require.NoError(t, err)
	require.NoError(t, m.Checkpoint([]byte("state"))())
	if m.dropState() == nil {
		_, _, err = openTestMachine(interruptedRemovalFS{disk})
		require.ErrorIs(t, err, memfs.ErrCrashed)
	}

	m, state, err := openTestMachine(disk)
	require.NoError(t, err)
	require.Nil(t, state)
	require.NoError(t, m.close())
	for _, path := range disk.ListFiles() {
		require.Equal(t, GetEnginePath("/data"), filepath.Dir(path))
	}
}

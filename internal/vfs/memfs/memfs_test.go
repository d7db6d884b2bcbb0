package memfs_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func writeFile(fileSystem vfs.FS, path string, content []byte) (vfs.File, error) {
	file, err := fileSystem.Create(path)
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	return file, err
}

func createDurableFile(t *testing.T, fileSystem vfs.FS, path string, content []byte) vfs.File {
	file, err := writeFile(fileSystem, path, content)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Sync(), fileSystem.SyncDirectory("/")))
	return file
}

// describeTree returns the names and contents under path.
func describeTree(t *testing.T, fileSystem vfs.FS, path string) (description string) {
	if names, err := fileSystem.List(path); err == nil {
		for _, name := range names {
			description += fmt.Sprintf("%s(%s)", name, describeTree(t, fileSystem, path+"/"+name))
		}
		return description
	}
	content, err := vfs.ReadFile(fileSystem, path)
	require.NoError(t, err)
	return string(slices.Compact(content))
}

func TestBehavesLikeOperatingSystem(t *testing.T) {
	random, root := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	simulated := memfs.New(1)
	require.NoError(t, simulated.MakeDirectory(root))
	for step := range 400 {
		path, otherPath := fmt.Sprintf("%s/d%d/f%d", root, random.IntN(2), random.IntN(3)), fmt.Sprintf("%s/d%d/g", root, random.IntN(2))
		operation := []func(vfs.FS) error{
			func(f vfs.FS) error { return f.MakeDirectory(path[:len(path)-3]) },
			func(f vfs.FS) error { return f.Rename(path, otherPath) },
			func(f vfs.FS) error { return f.Rename(root+"/d0", root+"/d1") },
			func(f vfs.FS) error { return f.Link(otherPath, path) },
			func(f vfs.FS) error { return f.Remove(path[:len(path)-3*(step%2)]) },
			func(f vfs.FS) error {
				file, err := writeFile(f, path, fmt.Append(nil, step))
				if err != nil {
					return err
				}
				return errors.Join(file.Truncate(int64(step%5)), file.Close())
			},
		}[min(5, random.IntN(8))]
		expectedErr, actualErr := operation(vfs.OS{}), operation(simulated)
		for _, class := range []error{nil, fs.ErrNotExist, fs.ErrExist} {
			require.Equal(t, errors.Is(expectedErr, class), errors.Is(actualErr, class), "step %d: %v, expected %v", step, actualErr, expectedErr)
		}
		require.Equal(t, describeTree(t, vfs.OS{}, root), describeTree(t, simulated, root), "step %d", step)
	}
}

func TestPowerLossOutcomes(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(disk *memfs.FS, file vfs.File) error
		expected []string
	}{
		"unsynced write": {func(_ *memfs.FS, file vfs.File) error {
			_, err := file.WriteAt(bytes.Repeat([]byte("n"), 1024), 0)
			return err
		}, []string{"a(n)", "a(no)", "a(o)", "a(on)"}},
		"sync after a failed sync": {func(disk *memfs.FS, file vfs.File) error {
			_, err := file.WriteAt(bytes.Repeat([]byte("n"), 512), 0)
			disk.SetHook(func(memfs.Operation, string) error { return syscall.EIO })
			require.ErrorIs(t, file.Sync(), syscall.EIO)
			disk.SetHook(nil)
			return errors.Join(err, file.Sync())
		}, []string{"a(no)", "a(o)"}},
		"unsynced renames": {func(disk *memfs.FS, _ vfs.File) error {
			return errors.Join(disk.Rename("/a", "/b"), disk.Rename("/b", "/c"))
		}, []string{"a(o)", "b(o)", "c(o)"}},
		"independent names": {func(disk *memfs.FS, _ vfs.File) error {
			return errors.Join(disk.Link("/a", "/b"), disk.Link("/a", "/c"))
		}, []string{"a(o)", "a(o)b(o)", "a(o)b(o)c(o)", "a(o)c(o)"}},
		"synced rename": {func(disk *memfs.FS, _ vfs.File) error {
			return errors.Join(disk.Rename("/a", "/b"), disk.SyncDirectory("/"))
		}, []string{"b(o)"}},
	} {
		t.Run(name, func(t *testing.T) {
			outcomes := map[string]bool{}
			for seed := range uint64(200) {
				disk := memfs.New(seed)
				require.NoError(t, testCase.change(disk, createDurableFile(t, disk, "/a", bytes.Repeat([]byte("o"), 1024))))
				disk.SimulatePowerLoss()
				outcomes[describeTree(t, disk, "/")] = true
			}
			require.Equal(t, testCase.expected, slices.Sorted(maps.Keys(outcomes)))
		})
	}
}

func TestCrashInvalidatesHandles(t *testing.T) {
	disk := memfs.New(1)
	process := disk.NewProcessHandle()
	file := createDurableFile(t, process, "/a", []byte("o"))
	disk.CrashAfter(1)
	require.NoError(t, process.Rename("/a", "/b"))
	require.ErrorIs(t, process.Rename("/b", "/c"), memfs.ErrCrashed)
	require.True(t, disk.HasCrashed())
	disk.SimulateProcessKill()
	require.ErrorIs(t, process.Remove("/b"), memfs.ErrCrashed)
	require.ErrorIs(t, file.Sync(), memfs.ErrCrashed)
	require.Equal(t, "b(o)", describeTree(t, disk, "/"))
}

func TestFullDiskWritesPartially(t *testing.T) {
	disk := memfs.New(1)
	disk.SetFreeBytes(2)
	_, err := writeFile(disk, "/a", []byte("xyz"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, "a(xy)", describeTree(t, disk, "/"))
}

package vfs

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

// SyncTree makes the file at path durable, or the directory at path with everything below it. It does not sync the
// name of path itself. A missing path is not an error.
// It skips what is too damaged to be listed or opened, which a reader reports in turn.
func SyncTree(fileSystem FS, path string) error {
	names, err := fileSystem.List(path)
	switch {
	case errors.Is(err, fs.ErrNotExist), IsUnreadable(err):
		return nil
	case errors.Is(err, syscall.ENOTDIR):
		return syncFile(fileSystem, path)
	case err != nil:
		return err
	}
	for _, name := range names {
		if err := SyncTree(fileSystem, filepath.Join(path, name)); err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory(path)
}

func syncFile(fileSystem FS, path string) error {
	file, err := fileSystem.Open(path)
	if IsUnreadable(err) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	fileMode      = 0o600
	directoryMode = 0o700
)

// OS is the operating system's file system.
type OS struct{}

// Create implements FS.
func (OS) Create(path string) (File, error) { return openFile(path, os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OS) Open(path string) (File, error) { return openFile(path, 0) }

// Remove implements FS.
func (OS) Remove(path string) error {
	// Files are removed while open, so that Close frees their blocks. RemoveAll reports any error again.
	_ = filepath.WalkDir(path, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := openFile(filePath, 0)
		if err != nil {
			return err
		}
		return errors.Join(os.Remove(filePath), file.Close())
	})
	return os.RemoveAll(path)
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Link implements FS.
func (OS) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

// MakeDirectory implements FS.
func (o OS) MakeDirectory(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := o.MakeDirectory(parent); err != nil {
			return err
		}
	}
	_, statErr := os.Stat(path)
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	// An existing directory is synced too, because its creator may have been killed before the sync. Its parent
	// need not be readable, though.
	if err := o.SyncDirectory(parent); statErr != nil || !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// List implements FS.
func (OS) List(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, nil
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GetFreeBytes implements FS.
func (OS) GetFreeBytes(path string) (int64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(path, &statistics)
	if err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return getAvailableBytes(&statistics), nil
}

type osFile struct{ *os.File }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, fileMode)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Map(sizeBytes int64) ([]byte, func() error, error) {
	release, err := f.trackMapping()
	if err != nil {
		return nil, nil, &fs.PathError{Op: "fstat", Path: f.Name(), Err: err}
	}
	content, err := unix.Mmap(int(f.Fd()), 0, int(sizeBytes), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		release()
		return nil, nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	_ = unix.Madvise(content, unix.MADV_RANDOM) // It affects only speed.
	return content, func() error {
		defer release()
		return unix.Munmap(content)
	}, nil
}

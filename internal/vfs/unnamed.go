package vfs

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

// UnnamedFile is a file that the kernel frees when its process ends, even by a kill, unless it was published. On a
// file system without O_TMPFILE, such as NFS, it has a temporary name until Close.
type UnnamedFile struct {
	// File.Name is a path by which this process can open the file again.
	*os.File
	hasTemporaryName bool
}

// CreateUnnamedFile returns an empty file on the file system of directory.
func CreateUnnamedFile(directory string) (*UnnamedFile, error) {
	return createUnnamedFile(directory, openUnnamedFile)
}

func createUnnamedFile(directory string, openFile func(directory string) (*os.File, error)) (*UnnamedFile, error) {
	file, err := openFile(directory)
	hasTemporaryName := errors.Is(err, errors.ErrUnsupported)
	if hasTemporaryName {
		file, err = os.CreateTemp(directory, "revctl-*.part")
	}
	if err != nil {
		return nil, err
	}
	return &UnnamedFile{file, hasTemporaryName}, nil
}

// Publish gives the file the name path, which must not exist. It syncs neither the file nor its directory.
func (f *UnnamedFile) Publish(path string) error {
	if f.hasTemporaryName {
		return os.Rename(f.Name(), path)
	}
	return linkUnnamedFile(f.File, path)
}

// Link durably gives the file the name path. It fails with fs.ErrExist if that exists, on every file system.
func (f *UnnamedFile) Link(path string) error {
	err := f.Sync()
	if err == nil && f.hasTemporaryName {
		err = os.Link(f.Name(), path)
	} else if err == nil {
		err = linkUnnamedFile(f.File, path)
	}
	if err != nil {
		return err
	}
	return f.syncName(path)
}

// Replace durably gives the file the name path, in place of any other file.
func (f *UnnamedFile) Replace(path string) error {
	err := f.Sync()
	if err == nil {
		err = f.Publish(path)
	}
	if errors.Is(err, os.ErrExist) {
		// No system call links over an existing name.
		temporaryPath := filepath.Join(filepath.Dir(path), "revctl-"+rand.Text()+".part")
		defer os.Remove(temporaryPath)
		if err = f.Publish(temporaryPath); err == nil {
			err = os.Rename(temporaryPath, path)
		}
	}
	if err != nil {
		return err
	}
	return f.syncName(path)
}

func (f *UnnamedFile) syncName(path string) error {
	// The link count belongs to the inode.
	return errors.Join(f.Sync(), OS{}.SyncDirectory(filepath.Dir(path)))
}

// Close frees the file unless it was published.
func (f *UnnamedFile) Close() error {
	if f.hasTemporaryName {
		return errors.Join(os.RemoveAll(f.Name()), f.File.Close())
	}
	return f.File.Close()
}

package vfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// UnnamedFile is a file that the kernel frees when its process ends, even by a kill, unless it was published. On a
// file system without O_TMPFILE, such as NFS, it has a temporary name until Close or, after a kill, until another
// process of this host creates such a file in its directory.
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
		file, err = createNamedFile(directory)
	}
	if err != nil {
		return nil, err
	}
	return &UnnamedFile{file, hasTemporaryName}, nil
}

// cleanedDirectories has the directories from which this process has removed abandoned files.
var cleanedDirectories sync.Map

// createNamedFile names the file after this process. A lock could not show that it runs, because bbolt locks the file too.
func createNamedFile(directory string) (*os.File, error) {
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	prefix := fmt.Sprintf("revctl-%08x-", crc32.ChecksumIEEE([]byte(host)))
	if _, isCleaned := cleanedDirectories.LoadOrStore(directory, true); !isCleaned {
		removeAbandonedFiles(directory, prefix)
	}
	return os.CreateTemp(directory, fmt.Sprint(prefix, os.Getpid(), "-*.part"))
}

// removeAbandonedFiles removes what it can of the files whose name has prefix and the id of a process that has ended.
func removeAbandonedFiles(directory, prefix string) {
	names, _ := fs.Glob(os.DirFS(directory), prefix+"*.part")
	for _, name := range names {
		var processID int
		if _, err := fmt.Sscanf(name, prefix+"%d-", &processID); err == nil && errors.Is(syscall.Kill(processID, 0), syscall.ESRCH) {
			_ = os.Remove(filepath.Join(directory, name))
		}
	}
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

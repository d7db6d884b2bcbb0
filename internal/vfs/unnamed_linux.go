package vfs

import (
	"io/fs"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

func openUnnamedFile(directory string) (*os.File, error) {
	descriptor, err := unix.Open(directory, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, fileMode)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: directory, Err: err}
	}
	return os.NewFile(uintptr(descriptor), "/proc/self/fd/"+strconv.Itoa(descriptor)), nil
}

func linkUnnamedFile(file *os.File, path string) error {
	err := unix.Linkat(unix.AT_FDCWD, file.Name(), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	if err != nil {
		return &fs.PathError{Op: "link", Path: path, Err: err}
	}
	return nil
}

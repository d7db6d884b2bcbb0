package vfs

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Mapper is a File that can be read without system calls. Callers fall back to ReadAt for other files.
type Mapper interface {
	// Map returns a read-only mapping of the first sizeBytes bytes of the file, and the function that releases it.
	// Reading the mapping faults if the file was truncated or the device fails; see debug.SetPanicOnFault.
	Map(sizeBytes int64) (content []byte, unmap func() error, err error)
}

// Map implements Mapper.
func (f osFile) Map(sizeBytes int64) ([]byte, func() error, error) {
	content, err := unix.Mmap(int(f.Fd()), 0, int(sizeBytes), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	return content, func() error { return unix.Munmap(content) }, nil
}

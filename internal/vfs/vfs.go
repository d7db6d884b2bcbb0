// Package vfs abstracts the file system, so that a simulation can inject errors and power loss.
//
// Durability follows POSIX: file content is durable after File.Sync, and the creation, renaming or removal of a
// name after FS.SyncDirectory. Files and directories are created private to the user. Errors match fs.ErrNotExist,
// fs.ErrExist and syscall.ENOSPC with errors.Is. All methods are safe for concurrent use.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"
)

// FS is a file system.
type FS interface {
	// Create opens path for reading and writing, creating or truncating it.
	Create(path string) (File, error)
	// Open opens the existing file at path for reading and writing.
	Open(path string) (File, error)
	// Remove removes a file, or a directory with its content. A missing path is not an error. Open files stay
	// readable. The space can take a moment to return.
	Remove(path string) error
	// Rename atomically moves a file or directory, replacing an existing file at newPath.
	Rename(oldPath, newPath string) error
	// Link creates newPath as a hard link to oldPath.
	Link(oldPath, newPath string) error
	// MakeDirectory durably creates path and any missing parents.
	MakeDirectory(path string) error
	// List returns the sorted names in the directory at path.
	List(path string) ([]string, error)
	// SyncDirectory makes the names in the directory at path durable.
	SyncDirectory(path string) error
	// GetFreeBytes returns the space available on the file system that holds path.
	GetFreeBytes(path string) (int64, error)
	// GetIdentity returns the evidence by which a caller detects that path was replaced or modified. It returns
	// errors.ErrUnsupported on a platform that has none.
	GetIdentity(path string) (Identity, error)
	// GetInode returns the weaker evidence that outlasts a reboot. It returns errors.ErrUnsupported on a platform that
	// has none.
	GetInode(path string) (Inode, error)
}

// Inode is metadata that copying a file cannot preserve, but a snapshot of its device or file system does.
type Inode struct {
	// ID is opaque. It differs for another absolute path, inode number or birth time.
	ID string
	// ChangeTime is as in Identity. After a power loss it can be older than the last durable write.
	ChangeTime time.Time
	// BirthTime is the wall time of the file's creation, or the Unix epoch if the file system has none.
	BirthTime time.Time
}

// Identity is metadata that the kernel maintains and that copying a file cannot preserve.
type Identity struct {
	// Location is opaque. It differs after a reboot or a remount, and for another absolute path or inode.
	Location string
	// ChangeTime is the wall time of the last write, rename or link.
	ChangeTime time.Time
	// MoveTime is the latest wall time at which a directory on the path is known to have been renamed, or zero.
	MoveTime time.Time
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and size durable. After an error, the state of unsynced writes is unknown, and a
	// later success does not cover them.
	Sync() error
	// WriteBack sends the unsynced writes to the device and waits for it, so that a later Sync has little to do. It makes
	// nothing durable, and does nothing on a platform without support. An error has the same meaning as one of Sync.
	WriteBack() error
	// Allocate extends an empty file to sizeBytes of zeroes without writing them, and reserves their space. The first
	// Sync of each part then has to write metadata. A file system that cannot do that returns errors.ErrUnsupported.
	Allocate(sizeBytes int64) error
	// Truncate sets the size of the file.
	Truncate(sizeBytes int64) error
	// GetSize returns the size of the file in bytes.
	GetSize() (int64, error)
	// Map returns a read-only memory mapping of the first sizeBytes bytes, and the function that releases it. Reading
	// it faults if the file was truncated or the device fails; see debug.SetPanicOnFault. It stays valid after Close and
	// Remove. A file system without mappings returns errors.ErrUnsupported. A read loads only its own pages from the disk;
	// see StartReadAhead.
	Map(sizeBytes int64) (content []byte, unmap func() error, err error)
}

// ErrUnreadable reports that the device or the file system has failed a read. Unlike a wrong checksum, that can be
// transient, and can affect several members at once.
var ErrUnreadable = errors.New("data is unreadable")

// WrapDamage returns err, which is that of a read, joined with ErrUnreadable and errCorrupt if the device or the file
// system has reported that the data is damaged.
func WrapDamage(err, errCorrupt error) error {
	if IsUnreadable(err) {
		return fmt.Errorf("%w: %w, or %w", err, ErrUnreadable, errCorrupt)
	}
	return err
}

// IsUnreadable reports whether err means that a sector or a structure of the file system may be damaged.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errDamagedStructure)
}

// IsDiskFull reports whether err means that the file system, or the user's quota on it, has no space left.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

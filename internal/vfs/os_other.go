//go:build !linux

package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// errDamagedStructure has no code of its own outside Linux.
const errDamagedStructure = unix.EIO

// GetIdentity implements FS. Only Linux identifies a mount.
func (OS) GetIdentity(string) (Identity, error) { return Identity{}, errors.ErrUnsupported }

// GetInode implements FS.
func (OS) GetInode(string) (Inode, error) { return Inode{}, errors.ErrUnsupported }

// VolatileDirectory is used only on Linux.
const VolatileDirectory = ""

// IsInMemory returns false, because it knows only the file systems of Linux.
func IsInMemory(string) bool { return false }

// DescribeBtrfsMounts returns the empty string, because Btrfs needs Linux.
func DescribeBtrfsMounts(string) string { return "" }

func (osFile) WriteBack() error { return nil }

func (osFile) Allocate(int64) error { return errors.ErrUnsupported }

func (osFile) trackMapping() (release func(), err error) { return func() {}, nil }

// getAvailableBytes uses Bsize, which on macOS is the unit of the block counts.
func getAvailableBytes(statistics *unix.Statfs_t) int64 {
	return int64(statistics.Bavail) * int64(statistics.Bsize)
}

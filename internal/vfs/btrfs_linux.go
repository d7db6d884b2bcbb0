package vfs

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// VolatileDirectory is emptied by a reboot, and is part of no disk's snapshot.
const VolatileDirectory = "/dev/shm"

// DescribeBtrfsMounts returns a value that changes when any Btrfs file system is mounted again. It returns the empty
// string if path is not on Btrfs, or if VolatileDirectory is not in memory.
func DescribeBtrfsMounts(path string) (description string) {
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil || uint32(fileSystem.Type) != unix.BTRFS_SUPER_MAGIC ||
		!IsInMemory(VolatileDirectory) {
		return ""
	}
	// Each mounted file system has a directory that is named after its UUID, and sysfs does not reuse inode numbers.
	directories, _ := filepath.Glob("/sys/fs/btrfs/*-*") // The pattern is valid.
	for _, directory := range directories {
		var status unix.Stat_t
		if unix.Stat(directory, &status) != nil {
			return ""
		}
		description += fmt.Sprintf("superblock %d\n", status.Ino)
	}
	return description
}

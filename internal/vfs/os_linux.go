package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// errDamagedStructure is how ext4 and XFS report damaged metadata.
const errDamagedStructure = unix.EUCLEAN

// Sync uses fdatasync, which needs no journal commit for a write into allocated blocks.
func (f osFile) Sync() error { return f.runSystemCall("fdatasync", unix.Fdatasync) }

// WriteBack writes no metadata and does not flush the device's cache.
func (f osFile) WriteBack() error {
	err := f.runSystemCall("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (f osFile) Allocate(sizeBytes int64) error {
	return f.runSystemCall("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, sizeBytes) })
}

// runSystemCall repeats call while a signal interrupts it.
func (f osFile) runSystemCall(name string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(descriptor uintptr) {
		for callErr = unix.EINTR; errors.Is(callErr, unix.EINTR); {
			callErr = call(int(descriptor))
		}
	})
	if err = errors.Join(err, callErr); err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}

// getAvailableBytes uses Frsize, the unit of the block counts. Bsize is the preferred size of a transfer.
func getAvailableBytes(statistics *unix.Statfs_t) int64 {
	return int64(statistics.Bavail * uint64(statistics.Frsize))
}

// GetIdentity implements FS.
func (OS) GetIdentity(path string) (Identity, error) {
	bootID, err := readBootID("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return Identity{}, err
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return Identity{}, err
	}
	resolvedPath, err := filepath.EvalSymlinks(absolutePath)
	if err != nil {
		return Identity{}, err
	}
	var status unix.Stat_t
	if err := unix.Stat(resolvedPath, &status); err != nil {
		return Identity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	mount, err := describeMount(resolvedPath, status.Dev)
	if err != nil {
		return Identity{}, err
	}
	moveTime, err := getMoveTime(absolutePath, resolvedPath)
	return Identity{
		Location:   fmt.Sprintf("boot %s, device %d, %s, path %s, inode %d", bootID, status.Dev, mount, resolvedPath, status.Ino),
		ChangeTime: time.Unix(status.Ctim.Unix()),
		MoveTime:   moveTime,
	}, err
}

// GetInode implements FS.
func (OS) GetInode(path string) (Inode, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return Inode{}, err
	}
	var status unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status)
	if err != nil {
		return Inode{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return Inode{
		ID:         fmt.Sprintf("path %s, inode %d, born %d.%09d", absolutePath, status.Ino, status.Btime.Sec, status.Btime.Nsec),
		ChangeTime: time.Unix(status.Ctime.Sec, int64(status.Ctime.Nsec)),
		BirthTime:  time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)),
	}, nil
}

// readBootID returns errors.ErrUnsupported also for an empty file, by which a container runtime masks a path.
func readBootID(path string) (string, error) {
	content, err := os.ReadFile(path)
	bootID := strings.TrimSpace(string(content))
	if err != nil || bootID == "" {
		return "", errors.Join(errors.ErrUnsupported, err)
	}
	return bootID, nil
}

// describeMount returns a value that changes when the file system that holds path is mounted again, or
// errors.ErrUnsupported if there is none.
func describeMount(path string, device uint64) (string, error) {
	// ext4 and XFS create a sysfs directory for each mount of a device, and sysfs does not reuse inode numbers.
	// Unlike a mount id, this also stays the same across the restarts of a container.
	target, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	if err == nil {
		for _, driver := range []string{"ext4", "xfs"} {
			var status unix.Stat_t
			if unix.Stat(filepath.Join("/sys/fs", driver, filepath.Base(target)), &status) == nil {
				return fmt.Sprintf("superblock %d", status.Ino), nil
			}
		}
	}
	var (
		fileSystem unix.Statfs_t
		status     unix.Statx_t
	)
	err = errors.Join(unix.Statfs(path, &fileSystem), unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID_UNIQUE, &status))
	if err != nil {
		return "", errors.Join(errors.ErrUnsupported, err)
	}
	return describeMountID(&fileSystem, &status)
}

// IsInMemory reports whether path is on tmpfs or ramfs, where no file survives a reboot.
func IsInMemory(path string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(path, &fileSystem) == nil &&
		(fileSystem.Type == unix.TMPFS_MAGIC || uint32(fileSystem.Type) == unix.RAMFS_MAGIC)
}

func describeMountID(fileSystem *unix.Statfs_t, status *unix.Statx_t) (string, error) {
	isEvidence := false
	// Other file systems may return to a snapshot, with its change times, while mounted: ZFS, Btrfs and remote ones do.
	switch fileSystem.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		// Before Linux 6.8, statx succeeds with no id, or with one that a later mount may reuse.
		isEvidence = status.Mask&unix.STATX_MNT_ID_UNIQUE != 0
	case unix.TMPFS_MAGIC:
		// It has no device that could be mounted again.
		isEvidence = true
	}
	if !isEvidence {
		return "", errors.ErrUnsupported
	}
	return fmt.Sprintf("mount %d", status.Mnt_id), nil
}

// getMoveTime returns the latest time at which a directory on one of paths was renamed, or a symbolic link on it was
// created. A rename sets only the change time of a directory, whereas a change to its names sets both of its times.
func getMoveTime(paths ...string) (time.Time, error) {
	var latest time.Time
	for _, path := range paths {
		for ; path != "/"; path = filepath.Dir(path) {
			var status unix.Stat_t
			if err := unix.Lstat(path, &status); err != nil {
				return time.Time{}, &fs.PathError{Op: "lstat", Path: path, Err: err}
			}
			fileType := status.Mode & unix.S_IFMT
			isMoved := fileType == unix.S_IFLNK || fileType == unix.S_IFDIR && status.Ctim != status.Mtim
			if changeTime := time.Unix(status.Ctim.Unix()); isMoved && changeTime.After(latest) {
				latest = changeTime
			}
		}
	}
	return latest, nil
}

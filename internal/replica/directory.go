package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// The names in the data directory. docs/formats/data-directory.md describes them.
const (
	logName          = "log"
	storageName      = "storage"
	quarantineName   = "damaged"
	damageMarkerName = "repair-needed"

	divergenceMarkerName = "hash-unconfirmed"
	lostLogMarkerName    = "log-lost"
)

// GetEnginePath returns the directory of the storage engine within a data directory.
func GetEnginePath(dataDirectory string) string {
	return filepath.Join(dataDirectory, storageName, "live")
}

// directory is the replica's part of a data directory.
type directory struct {
	fileSystem vfs.FS
	root       string
}

func (d directory) getPath(name string) string { return filepath.Join(d.root, name) }
func (d directory) getLogPath() string         { return d.getPath(logName) }
func (d directory) getEnginePath() string      { return GetEnginePath(d.root) }
func (d directory) getStagingPath() string     { return filepath.Join(d.root, storageName, "incoming") }

// getDroppedPath returns the name that the engine's directory has while it is removed.
func (d directory) getDroppedPath() string { return filepath.Join(d.root, storageName, "dropped") }

// removeDroppedDirectory reports whether there was one. After a crash, the storage counts as missing instead.
func (d directory) removeDroppedDirectory() (existed bool, err error) {
	_, err = d.fileSystem.List(d.getDroppedPath())
	return err == nil, d.fileSystem.Remove(d.getDroppedPath())
}

// MarkDamaged makes the next Open of the replica in dataDirectory set its data aside, or refuse if it is the only voter's.
func MarkDamaged(fileSystem vfs.FS, dataDirectory string) error {
	return directory{fileSystem, dataDirectory}.markDamaged()
}

// markDamaged makes the next Open set the data aside.
func (d directory) markDamaged() error { return d.createMarker(damageMarkerName) }

func (d directory) createMarker(name string) error {
	return errors.Join(vfs.WriteFile(d.fileSystem, d.getPath(name), nil), d.fileSystem.SyncDirectory(d.root))
}

func (d directory) checkDamageMarker() error {
	if err := d.fileSystem.MakeDirectory(d.root); err != nil {
		return err
	}
	names, err := d.fileSystem.List(d.root)
	if slices.Contains(names, damageMarkerName) {
		return fmt.Errorf("an earlier run created %s: %w", d.getPath(damageMarkerName), storage.ErrCorrupt)
	}
	return err
}

// quarantineFiles moves the log and the storage aside. The marker makes the next start finish an interrupted move.
func (d directory) quarantineFiles() error {
	quarantinePath := d.getPath(quarantineName)
	if err := errors.Join(d.markDamaged(), d.fileSystem.MakeDirectory(quarantinePath)); err != nil {
		return err
	}
	quarantined, err := d.fileSystem.List(quarantinePath)
	if err != nil {
		return err
	}
	for _, name := range []string{logName, storageName} {
		if slices.Contains(quarantined, name) {
			// This member has not caught up since it set that copy aside, so the older copy is the one to keep.
			err = d.fileSystem.Remove(d.getPath(name))
		} else {
			err = d.fileSystem.Rename(d.getPath(name), filepath.Join(quarantinePath, name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(d.fileSystem.SyncDirectory(quarantinePath), d.fileSystem.SyncDirectory(d.root)); err != nil {
		return err
	}
	return errors.Join(d.fileSystem.Remove(d.getPath(damageMarkerName)), d.fileSystem.SyncDirectory(d.root))
}

// releaseQuarantine removes the damaged storage if that frees missingBytes, or else all damaged data if that frees
// minBytes, and reports whether it has removed any. Another member must have offered a snapshot that replaces the data.
func (d directory) releaseQuarantine(missingBytes, minBytes int64) (isReleased bool, err error) {
	path := filepath.Join(d.getPath(quarantineName), storageName)
	if d.sumFileBytes(path) < missingBytes {
		path = d.getPath(quarantineName)
		if d.sumFileBytes(path) < max(1, minBytes) {
			return false, nil
		}
	}
	return true, d.fileSystem.Remove(path)
}

// sumFileBytes returns the size of the file or directory at path. What is missing or unreadable counts as empty.
func (d directory) sumFileBytes(path string) (sizeBytes int64) {
	if file, err := d.fileSystem.Open(path); err == nil {
		defer file.Close()
		sizeBytes, _ = file.GetSize()
		return sizeBytes
	}
	names, _ := d.fileSystem.List(path)
	for _, name := range names {
		sizeBytes += d.sumFileBytes(filepath.Join(path, name))
	}
	return sizeBytes
}

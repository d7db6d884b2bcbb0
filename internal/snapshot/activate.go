package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// Subdirectories of the staging directory. The last three are successive names of one directory.
const (
	partsName      = "parts"
	assemblingName = "assembling"
	readyName      = "ready"
	activatingName = "activating"
)

// Activate replaces liveDirectory with the snapshot of the last Fetch, which must have succeeded. The engine must be
// closed. After an error, Recover must succeed before either directory is used.
func Activate(fileSystem vfs.FS, stagingDirectory, liveDirectory string) error {
	if err := fileSystem.Rename(filepath.Join(stagingDirectory, readyName), filepath.Join(stagingDirectory, activatingName)); err != nil {
		return fmt.Errorf("activate snapshot: %w", err)
	}
	return Recover(fileSystem, stagingDirectory, liveDirectory)
}

// Recover finishes an interrupted Activate, if there was one. It keeps the progress of an interrupted Fetch.
func Recover(fileSystem vfs.FS, stagingDirectory, liveDirectory string) error {
	names, err := fileSystem.List(stagingDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && slices.Contains(names, activatingName) {
		err = replaceLiveDirectory(fileSystem, stagingDirectory, liveDirectory)
	}
	if err == nil {
		// Also after a process that was killed between its last rename and these syncs.
		err = errors.Join(fileSystem.SyncDirectory(filepath.Dir(liveDirectory)), fileSystem.SyncDirectory(stagingDirectory))
	}
	if err != nil {
		return fmt.Errorf("activate snapshot in %s: %w", liveDirectory, err)
	}
	return nil
}

func replaceLiveDirectory(fileSystem vfs.FS, stagingDirectory, liveDirectory string) error {
	// The parts are links to the future live files, and would keep their content after the engine erases it.
	if err := fileSystem.Remove(filepath.Join(stagingDirectory, partsName)); err != nil {
		return err
	}
	// This commits the activation. It must precede any damage to the old state.
	if err := fileSystem.SyncDirectory(stagingDirectory); err != nil {
		return err
	}
	if err := fileSystem.Remove(liveDirectory); err != nil {
		return err
	}
	return fileSystem.Rename(filepath.Join(stagingDirectory, activatingName), liveDirectory)
}

package mirror

import (
	"errors"

	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// volatileFS holds the files of a storage engine that is never reopened. It skips their syncs, and unlinks each while
// it is empty, so that a killed proxy leaves no value that a purge would miss. The engine reads through its handles
// and mappings.
type volatileFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (f volatileFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	if err != nil {
		return nil, err
	}
	if !segment.IsManifest(path) {
		err = f.Remove(path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return unsyncedFile{file}, nil
}

func (volatileFS) SyncDirectory(string) error { return nil }
func (unsyncedFile) Sync() error              { return nil }
func (unsyncedFile) WriteBack() error         { return nil }

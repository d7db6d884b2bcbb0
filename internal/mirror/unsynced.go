package mirror

import "github.com/voskar-cloud/revstore/internal/vfs"

// unsyncedFS skips the syncs of a storage engine whose files are never reopened.
type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (f unsyncedFS) Create(path string) (vfs.File, error) { return wrapFile(f.FS.Create(path)) }
func (f unsyncedFS) Open(path string) (vfs.File, error)   { return wrapFile(f.FS.Open(path)) }
func (unsyncedFS) SyncDirectory(string) error             { return nil }
func (unsyncedFile) Sync() error                          { return nil }
func (unsyncedFile) WriteBack() error                     { return nil }

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

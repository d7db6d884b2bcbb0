package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/voskar-cloud/revstore/internal/storage"
)

// snapshot holds open descriptors of files whose names are already removed, so a crash leaves nothing to clean up.
type snapshot struct {
	metadata []byte
	files    []storage.SnapshotFile
	handles  map[string]pebblevfs.File
}

func (e *engine) AcquireSnapshot() (result storage.Snapshot, err error) {
	err = e.useFiles(func() error {
		files, err := e.pinFiles()
		if err != nil {
			return fmt.Errorf("acquire snapshot of %s: %w", e.directory, err)
		}
		result = files
		return nil
	})
	return result, err
}

// pinFiles opens everything that Pebble has flushed. The caller holds fileMutex.
func (e *engine) pinFiles() (*snapshot, error) {
	directory := filepath.Join(e.directory, "snapshot.tmp")
	err := os.RemoveAll(directory)
	if err == nil {
		err = e.database.Checkpoint(directory)
	}
	if err != nil {
		return nil, err
	}
	pinned := &snapshot{metadata: e.persisted.Metadata, handles: map[string]pebblevfs.File{}}
	if err := errors.Join(pinned.openFiles(directory, e.instanceID), os.RemoveAll(directory)); err != nil {
		pinned.Release()
		return nil, err
	}
	return pinned, nil
}

func (s *snapshot) openFiles(directory, instanceID string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		handle, err := pebblevfs.Default.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			return err
		}
		s.handles[entry.Name()] = handle
		info, err := handle.Stat()
		if err != nil {
			return err
		}
		file := storage.SnapshotFile{Name: entry.Name(), SizeBytes: info.Size()}
		if extension := filepath.Ext(file.Name); extension == ".sst" || extension == ".blob" {
			file.Digest = instanceID + "-" + file.Name
		}
		s.files = append(s.files, file)
	}
	return nil
}

func (s *snapshot) GetMetadata() []byte { return s.metadata }

func (s *snapshot) ListFiles() []storage.SnapshotFile { return slices.Clone(s.files) }

func (s *snapshot) GetReader(name string) (io.ReaderAt, error) {
	if handle, found := s.handles[name]; found {
		return handle, nil
	}
	return nil, fmt.Errorf("snapshot file %q: %w", name, fs.ErrNotExist)
}

func (s *snapshot) Release() {
	for _, handle := range s.handles {
		_ = handle.Close() // The files were only read.
	}
}

// openReadOnlyCopy returns a database with the same content that does not depend on the engine's directory.
func (e *engine) openReadOnlyCopy() (*sharedDatabase, error) {
	if err := e.database.Flush(); err != nil {
		return nil, err
	}
	files, err := e.pinFiles()
	if err != nil {
		return nil, err
	}
	options := newOptions()
	options.ReadOnly, options.FS = true, snapshotFS{FS: pebblevfs.NewMem(), files: files}
	instance, err := pebble.Open("", options)
	if err != nil {
		files.Release()
		return nil, err
	}
	return &sharedDatabase{database: database{instance}, files: files}, nil
}

// snapshotFS presents the files of a snapshot as the content of every directory.
type snapshotFS struct {
	pebblevfs.FS
	files *snapshot
}

func (s snapshotFS) List(string) (names []string, _ error) {
	for _, file := range s.files.files {
		names = append(names, file.Name)
	}
	return names, nil
}

func (s snapshotFS) Open(name string, _ ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	if handle, found := s.files.handles[filepath.Base(name)]; found {
		return &borrowedFile{File: handle}, nil
	}
	return s.FS.Open(name)
}

func (s snapshotFS) Stat(name string) (pebblevfs.FileInfo, error) {
	if handle, found := s.files.handles[filepath.Base(name)]; found {
		return handle.Stat()
	}
	return s.FS.Stat(name)
}

// borrowedFile shares a descriptor that its snapshot closes.
type borrowedFile struct {
	pebblevfs.File
	offset int64
}

func (f *borrowedFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *borrowedFile) Close() error { return nil }

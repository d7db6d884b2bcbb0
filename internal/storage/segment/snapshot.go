package segment

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/voskar-cloud/revstore/internal/storage"
)

// snapshot implements storage.Snapshot. It reads through open handles, so expiry can remove the names meanwhile.
type snapshot struct {
	engine   *Engine
	manifest *manifest
	files    *fileSet
}

// AcquireSnapshot implements storage.Engine.
func (e *Engine) AcquireSnapshot() (storage.Snapshot, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return nil, errClosed
	}
	e.files.referenceCount++
	return &snapshot{engine: e, manifest: e.persisted, files: e.files}, nil
}

func (s *snapshot) GetMetadata() []byte { return s.manifest.Metadata }

func (s *snapshot) ListFiles() []storage.SnapshotFile { return s.manifest.listFiles() }

func (s *snapshot) GetReader(name string) (io.ReaderAt, error) {
	if name == manifestName {
		return bytes.NewReader(s.manifest.encoded), nil
	}
	for _, dictionary := range s.manifest.listDictionaries() {
		if name == dictionary.name {
			return bytes.NewReader(dictionary.encoded), nil
		}
	}
	listed := s.ListFiles()
	if position := slices.IndexFunc(listed, func(file storage.SnapshotFile) bool { return file.Name == name }); position >= 0 {
		for _, file := range s.files.listStoredFiles() {
			if file.name == name {
				return io.NewSectionReader(file.handle, 0, listed[position].SizeBytes), nil
			}
		}
	}
	return nil, fmt.Errorf("read snapshot file %q: %w", name, fs.ErrNotExist)
}

func (s *snapshot) Release() {
	s.engine.releaseFiles(s.files)
	s.files = nil
}

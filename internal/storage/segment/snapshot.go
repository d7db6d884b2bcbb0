package segment

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// snapshot implements storage.Snapshot. Its files stay mapped or open, so expiry can remove the names meanwhile.
type snapshot struct {
	engine   *Engine
	manifest *manifest
	// files are referenced one by one, because a fileSet also keeps every later file open.
	files []*storedFile
	// runRead is Engine.runRead until DisableRepair.
	runRead          func(func() error) error
	isRepairDisabled bool
}

// AcquireSnapshot implements storage.Engine.
func (e *Engine) AcquireSnapshot() (storage.Snapshot, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return nil, errClosed
	}
	files := e.files.listStoredFiles()
	for _, file := range files {
		file.snapshotCount++
	}
	return &snapshot{engine: e, manifest: e.persisted, files: files, runRead: e.runRead}, nil
}

func (s *snapshot) GetMetadata() []byte { return s.manifest.Metadata }

func (s *snapshot) DisableRepair() { s.runRead, s.isRepairDisabled = catchFault, true }

func (s *snapshot) ListFiles() []storage.SnapshotFile { return s.manifest.listFiles() }

// GetReader returns only verified bytes, so that damage on this disk does not spread to other members or backups. A
// log or packed file has a bounded size, and is verified as a whole first.
func (s *snapshot) GetReader(name string) (io.ReaderAt, error) {
	if name == manifestName {
		return bytes.NewReader(slices.Concat(s.manifest.encodedPrefix, s.manifest.Metadata)), nil
	}
	for _, dictionary := range s.manifest.listDictionaries() {
		if name == dictionary.name {
			return bytes.NewReader(dictionary.encoded), nil
		}
	}
	listed, stored := s.ListFiles(), s.files
	position := slices.IndexFunc(listed, func(file storage.SnapshotFile) bool { return file.Name == name })
	if position < 0 {
		return nil, fmt.Errorf("read snapshot file %q: %w", name, fs.ErrNotExist)
	}
	file := stored[slices.IndexFunc(stored, func(file *storedFile) bool { return file.name == name })]
	content := io.NewSectionReader(snapshotFileReader{s.engine, file}, 0, listed[position].SizeBytes)
	if name == s.manifest.Index.Name {
		return &indexReader{runRead: s.runRead, content: content, info: s.manifest.Index}, nil
	}
	verifyContent := func() error {
		if listed[position].Digest == "" {
			return verifyRecords(content, s.manifest.Active.Start)
		}
		return verifyDigest(content, listed[position].Digest)
	}
	err := s.runRead(verifyContent)
	if err != nil && s.isRepairDisabled {
		// The active file has a buffer, which damage on the disk does not reach.
		buffer := make([]byte, content.Size())
		content = io.NewSectionReader(bytes.NewReader(buffer), 0, content.Size())
		if s.copyFromMemory(file, buffer) && verifyContent() == nil {
			err = nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read snapshot file %s: %w", name, err)
	}
	return content, nil
}

// copyFromMemory reports whether it has filled buffer from the buffer or the mapping of file.
func (s *snapshot) copyFromMemory(file *storedFile, buffer []byte) (isFilled bool) {
	defer s.engine.releaseFiles(s.engine.acquireFiles())
	_ = catchFault(func() error { // A fault leaves isFilled false.
		content := file.content.Load()
		isFilled = content != nil && copy(buffer, *content) == len(buffer)
		return nil
	})
	return isFilled
}

// snapshotFileReader holds the current fileSet during each read, so that the buffer of an unwritten file is not reused.
type snapshotFileReader bulkReader

func (r snapshotFileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	defer r.engine.releaseFiles(r.engine.acquireFiles())
	return bulkReader(r).ReadAt(buffer, offset)
}

func verifyDigest(content *io.SectionReader, expectedDigest string) error {
	hasher := sha256.New()
	if _, err := io.CopyBuffer(hasher, io.NewSectionReader(content, 0, content.Size()), make([]byte, 128<<10)); err != nil {
		return vfs.WrapDamage(err, storage.ErrCorrupt)
	}
	if digest := formatDigest(hasher); digest != expectedDigest {
		return fmt.Errorf("digest is %s, expected %s: %w", digest, expectedDigest, storage.ErrCorrupt)
	}
	return nil
}

// verifyRecords checks the frames of an unsealed log file that begins at address start.
func verifyRecords(content *io.SectionReader, start record.Address) error {
	data := make([]byte, content.Size())
	err := readExactly(content, data, 0)
	for offset := 0; offset < len(data) && err == nil; {
		var frameBytes int
		_, frameBytes, err = record.DecodeFrame(data[offset:], uint32(start+record.Address(offset)))
		offset += frameBytes
	}
	return err
}

func (s *snapshot) Release() {
	s.engine.mutex.Lock()
	for _, file := range s.files {
		file.snapshotCount--
	}
	s.engine.mutex.Unlock()
	s.files = nil
	// Maintain would close them, but it may be waiting for their space.
	s.engine.closeUnusedFiles()
}

package memory

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	checkpointFileName = "checkpoint"
	formatVersion      = 1
)

// checkpoint is stored as the SHA-256 of its JSON encoding, followed by that encoding.
type checkpoint struct {
	FormatVersion  int
	Metadata       []byte
	Revision       kv.Revision
	BaseRevision   kv.Revision
	ErasedRevision kv.Revision
	Headers        []kv.RevisionHeader
	Events         []kv.KeyValue
}

// buildCheckpoint keeps the state at the base revision and everything after it.
func buildCheckpoint(source reader) checkpoint {
	h := source.history
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	state := checkpoint{FormatVersion: formatVersion, Revision: source.revision, BaseRevision: source.baseRevision}
	firstRevision := h.findHeader(source.baseRevision).Revision
	for _, header := range h.headers {
		if header.Revision >= firstRevision && header.Revision <= source.revision {
			state.Headers = append(state.Headers, header)
		}
	}
	for _, version := range h.events[:countVersionsThrough(h.events, source.revision)] {
		if version.ModRevision > source.baseRevision ||
			version.ModRevision == h.findVersion(string(version.Key), source.baseRevision).ModRevision {
			state.Events = append(state.Events, version)
		}
	}
	return state
}

func encodeCheckpoint(state checkpoint) ([]byte, error) {
	body, err := json.Marshal(state)
	checksum := sha256.Sum256(body)
	return append(checksum[:], body...), err
}

func writeCheckpoint(fileSystem vfs.FS, directory string, content []byte) error {
	return vfs.ReplaceFile(fileSystem, filepath.Join(directory, checkpointFileName), content)
}

// readCheckpoint returns zero values if directory has no checkpoint.
func readCheckpoint(fileSystem vfs.FS, directory string) (state checkpoint, content []byte, err error) {
	content, err = vfs.ReadFile(fileSystem, filepath.Join(directory, checkpointFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil, nil
	} else if err != nil {
		return state, nil, err
	}
	if len(content) < sha256.Size || sha256.Sum256(content[sha256.Size:]) != [sha256.Size]byte(content) {
		return state, nil, fmt.Errorf("checkpoint checksum mismatch: %w", storage.ErrCorrupt)
	}
	if err := json.Unmarshal(content[sha256.Size:], &state); err != nil || state.FormatVersion != formatVersion {
		return state, nil, fmt.Errorf("checkpoint format version %d: %w", state.FormatVersion, storage.ErrUnknownFormat)
	}
	return state, content, nil
}

// snapshot has no files if content is nil, which means that no checkpoint was persisted.
type snapshot struct {
	metadata       []byte
	erasedRevision kv.Revision
	content        []byte
}

func (s snapshot) GetMetadata() []byte { return s.metadata }

func (s snapshot) ListFiles() []storage.SnapshotFile {
	if s.content == nil {
		return nil
	}
	digest := fmt.Sprintf("%x", s.content[:sha256.Size])
	return []storage.SnapshotFile{{Name: checkpointFileName, SizeBytes: int64(len(s.content)), Digest: digest}}
}

func (snapshot) DisableRepair() {}

func (s snapshot) GetReader(name string) (io.ReaderAt, error) {
	if name != checkpointFileName || s.content == nil {
		return nil, fmt.Errorf("snapshot file %q: %w", name, fs.ErrNotExist)
	}
	return bytes.NewReader(s.content), nil
}

func (s snapshot) Release() {}

package segment

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.tmp"
	manifestMagic         = "revstore segment"
	formatVersion         = 1
)

// checkpoint is the state that the writer captures.
type checkpoint struct {
	// Metadata can be large, so it is stored as it is, after the JSON document.
	Metadata  []byte `json:"-"`
	Log       logState
	Retention retention
}

// manifest is the root of the state on disk. It is immutable once it is written.
type manifest struct {
	checkpoint
	HasMetadata    bool
	ErasedRevision kv.Revision
	Expired        expiredPrefix
	// Files are the sealed data files, in address order. The active log file holds the addresses from ActiveStart to
	// Log.End, and does not exist if there are none.
	Files       []dataFileInfo
	ActiveStart record.Address
	Index       indexFileInfo
	// PackedFileCount is the number of packed files ever written, and names the next one.
	PackedFileCount uint64

	encoded []byte
}

type dataFileInfo struct {
	storage.SnapshotFile
	Start, End  record.Address
	RecordBytes int64
	// In a file of the expired prefix, bit i of DeadRecords is set if a later expired record superseded record i.
	DeadRecords []byte `json:",omitempty"`
	DeadBytes   int64  `json:",omitempty"`
}

// indexFileInfo describes the index file. Its name is empty if there is none, and the index is then empty at Log.
type indexFileInfo struct {
	storage.SnapshotFile
	Log logState
	// BaseRevision is the revision at and below which the file has no tombstones.
	BaseRevision kv.Revision
}

func newManifest() *manifest {
	log := logState{Header: kv.RevisionHeader{Revision: kv.InitialRevision}, End: record.FirstAddress}
	return &manifest{
		checkpoint: checkpoint{Log: log}, Index: indexFileInfo{Log: log},
		Expired: expiredPrefix{End: log.End, LastHeader: log.Header}, ActiveStart: log.End,
	}
}

func (f *storedFile) describeFile() storage.SnapshotFile {
	return storage.SnapshotFile{Name: f.name, SizeBytes: f.sizeBytes.Load(), Digest: f.digest}
}

func (f *dataFile) describeDataFile() dataFileInfo {
	return dataFileInfo{SnapshotFile: f.describeFile(), Start: f.start, End: f.getEnd(), RecordBytes: f.getRecordBytes()}
}

// listFiles returns the files that the manifest names, and the manifest itself.
func (m *manifest) listFiles() []storage.SnapshotFile {
	files := []storage.SnapshotFile{{Name: manifestName, SizeBytes: int64(len(m.encoded))}}
	for _, file := range m.Files {
		files = append(files, file.SnapshotFile)
	}
	if m.Log.End > m.ActiveStart {
		files = append(files, storage.SnapshotFile{Name: getLogFileName(m.ActiveStart), SizeBytes: int64(m.Log.End - m.ActiveStart)})
	}
	if m.Index.Name != "" {
		files = append(files, m.Index.SnapshotFile)
	}
	return files
}

// writeManifest replaces the manifest on disk, after making the names of the files in it durable.
func (d *directory) writeManifest(m *manifest) error {
	m.HasMetadata = m.Metadata != nil
	document, err := json.Marshal(m)
	if err != nil {
		return err
	}
	m.encoded = record.AppendFrame(nil, 0, []byte(manifestMagic), binary.AppendUvarint(nil, formatVersion),
		binary.AppendUvarint(nil, uint64(len(document))), document, m.Metadata)
	temporary := storedFile{name: temporaryManifestName}
	defer temporary.closeFile()
	if err := temporary.appendDurably(d, m.encoded); err != nil {
		return err
	}
	if err := d.syncNames(); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(d.getPath(temporaryManifestName), d.getPath(manifestName)); err != nil {
		return err
	}
	return d.syncNames()
}

func decodeManifest(encoded []byte) (*manifest, error) {
	body, _, err := record.DecodeFrame(encoded, 0)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestName, err)
	}
	decoder := record.NewDecoder(body)
	magic, version := decoder.ReadBytes(uint64(len(manifestMagic))), decoder.ReadUvarint()
	if !bytes.Equal(magic, []byte(manifestMagic)) || version != formatVersion {
		return nil, fmt.Errorf("%s has format %q version %d, expected %q version %d: %w",
			manifestName, magic, version, manifestMagic, formatVersion, storage.ErrUnknownFormat)
	}
	m := &manifest{encoded: encoded}
	if err := json.Unmarshal(decoder.ReadBytes(decoder.ReadUvarint()), m); err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestName, errors.Join(err, storage.ErrCorrupt))
	}
	if m.HasMetadata {
		m.Metadata = decoder.ReadBytes(uint64(decoder.GetRemainingBytes()))
	}
	return m, nil
}

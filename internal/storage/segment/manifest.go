package segment

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.tmp"
	manifestMagic         = "revstore segment"
	// The format version names the features of the files, which earlier releases would misread.
	initialFormatVersion   = 1
	lifetimesFormatVersion = 2
	leasesFormatVersion    = 3
)

// checkpoint is the state that the writer captures.
type checkpoint struct {
	// Metadata can be large, so it is stored as it is, after the JSON document.
	Metadata  []byte `json:"-"`
	Log       logState
	Retention retention
	Active    activeFileInfo
}

// activeFileInfo describes the log file that holds the addresses from Start to the end of the checkpoint. The file
// does not exist if there are none.
type activeFileInfo struct {
	Start      record.Address
	Dictionary dictionaryReference
}

// dictionaryReference is stored as the dictionary's name. After decoding, only that is set.
type dictionaryReference struct{ *dictionary }

func (r dictionaryReference) MarshalText() ([]byte, error) { return []byte(r.name), nil }

func (r *dictionaryReference) UnmarshalText(name []byte) error {
	r.dictionary = &dictionary{name: string(name)}
	return nil
}

// manifest is the root of the state on disk. It is immutable once it is written.
type manifest struct {
	checkpoint
	HasMetadata    bool
	ErasedRevision kv.Revision
	Expired        expiredPrefix
	// Files are the sealed data files, in address order.
	Files []dataFileInfo
	Index indexFileInfo
	// PackedFileCount is the number of packed files ever written, and names the next one.
	PackedFileCount uint64

	// encodedPrefix is the content of the file before Metadata.
	encodedPrefix []byte
}

func (m *manifest) getSizeBytes() int64 { return int64(len(m.encodedPrefix) + len(m.Metadata)) }

type dataFileInfo struct {
	storage.SnapshotFile
	Start, End  record.Address
	RecordBytes int64
	Dictionary  dictionaryReference
	// In a file of the expired prefix, bit i of DeadRecords is set if a later expired record superseded record i,
	// or if that is no put.
	DeadRecords []byte `json:",omitempty"`
	DeadBytes   int64  `json:",omitempty"`
	// SummaryBytes is the size of the summary that ends the file, or zero.
	SummaryBytes int64 `json:",omitempty"`
	// The remaining fields only guide the planning of jobs. Release c534272 omits them. IsRaw is valueMix.isRaw.
	IsRaw bool `json:",omitempty"`
	// SealBaseRevision is the base revision at which a log file was sealed.
	SealBaseRevision kv.Revision `json:",omitempty"`
}

// indexFileInfo describes the index file. Its name is empty if there is none, and the index is then empty at Log.
type indexFileInfo struct {
	storage.SnapshotFile
	Log logState
	// BaseRevision is the revision at and below which the file has no tombstones.
	BaseRevision kv.Revision
	// HasLifetimes is index.BlockEncoder.HasLifetimes.
	HasLifetimes bool `json:",omitempty"`
	// HasLeases reports that each block of keys is followed by a frame with their leases.
	HasLeases bool `json:",omitempty"`

	// blockOffsets holds the offset of each frame. It is collected when the file is written or loaded.
	blockOffsets []int64
}

func newManifest() *manifest {
	log := logState{Header: kv.RevisionHeader{Revision: kv.InitialRevision}, End: record.FirstAddress}
	return &manifest{
		checkpoint: checkpoint{Log: log, Active: activeFileInfo{Start: log.End, Dictionary: dictionaryReference{emptyDictionary}}},
		Index:      indexFileInfo{Log: log}, Expired: expiredPrefix{End: log.End, LastHeader: log.Header},
	}
}

func (f *storedFile) describeFile() storage.SnapshotFile {
	return storage.SnapshotFile{Name: f.name, SizeBytes: f.sizeBytes.Load(), Digest: f.digest}
}

func (f *dataFile) describeDataFile() dataFileInfo {
	return dataFileInfo{
		SnapshotFile: f.describeFile(), Start: f.start, End: f.getEnd(), RecordBytes: f.getRecordBytes(), SummaryBytes: f.summaryBytes,
		Dictionary: dictionaryReference{f.dictionary}, IsRaw: f.mix.isRaw(), SealBaseRevision: f.sealBaseRevision,
	}
}

func describeDataFiles(files []*dataFile) []dataFileInfo {
	infos := make([]dataFileInfo, len(files))
	for position, file := range files {
		infos[position] = file.describeDataFile()
	}
	return infos
}

// listDictionaryReferences returns the references of the data files, in address order.
func (m *manifest) listDictionaryReferences() []*dictionaryReference {
	var references []*dictionaryReference
	for position := range m.Files {
		references = append(references, &m.Files[position].Dictionary)
	}
	return append(references, &m.Active.Dictionary)
}

// listDictionaries returns each dictionary that has a file, once.
func (m *manifest) listDictionaries() []*dictionary {
	var dictionaries []*dictionary
	isListed := map[string]bool{emptyDictionary.name: true}
	for _, reference := range m.listDictionaryReferences() {
		if !isListed[reference.name] {
			dictionaries, isListed[reference.name] = append(dictionaries, reference.dictionary), true
		}
	}
	return dictionaries
}

func (m *manifest) getFileNames() map[string]bool {
	names := make(map[string]bool)
	for _, file := range m.listFiles() {
		names[file.Name] = true
	}
	return names
}

// listFiles returns the files that the manifest names, and the manifest itself.
func (m *manifest) listFiles() []storage.SnapshotFile {
	files := []storage.SnapshotFile{{Name: manifestName, SizeBytes: m.getSizeBytes()}}
	for _, file := range m.Files {
		files = append(files, file.SnapshotFile)
	}
	if m.Log.End > m.Active.Start {
		files = append(files, storage.SnapshotFile{Name: getLogFileName(m.Active.Start), SizeBytes: int64(m.Log.End - m.Active.Start)})
	}
	if m.Index.Name != "" {
		files = append(files, m.Index.SnapshotFile)
	}
	for _, dictionary := range m.listDictionaries() {
		files = append(files, dictionary.describeFile())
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
	formatVersion := uint64(initialFormatVersion)
	if m.Index.HasLeases || slices.ContainsFunc(m.Files, func(file dataFileInfo) bool { return file.SummaryBytes > 0 }) {
		formatVersion = leasesFormatVersion
	} else if m.Index.HasLifetimes {
		formatVersion = lifetimesFormatVersion
	}
	m.encodedPrefix = record.AppendFrameHeader(nil, 0, m.Metadata, []byte(manifestMagic),
		binary.AppendUvarint(nil, formatVersion), binary.AppendUvarint(nil, uint64(len(document))), document)
	if err := d.writeWholeFile(temporaryManifestName, m.encodedPrefix, m.Metadata); err != nil {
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

// commitManifest persists updated with its new dictionaries, applies edit, which may be nil, to the file set, and
// schedules the removal of the files that only the previous manifest names.
func (e *Engine) commitManifest(updated *manifest, edit func(*fileSet) (obsoleteFiles []*storedFile)) error {
	previous := e.persisted
	previousNames := previous.getFileNames()
	for _, dictionary := range updated.listDictionaries() {
		if !previousNames[dictionary.name] {
			// Listed as garbage first, so that the file is removed if the commit fails.
			e.maintenance.garbageNames = append(e.maintenance.garbageNames, dictionary.name)
			if err := e.directory.writeWholeFile(dictionary.name, dictionary.encoded); err != nil {
				return err
			}
		}
	}
	if err := e.directory.writeManifest(updated); err != nil {
		return err
	}
	e.replaceFiles(func(set *fileSet) []*storedFile {
		e.persisted, set.expired = updated, updated.Expired
		if edit == nil {
			return nil
		}
		return edit(set)
	})
	for _, file := range previous.listFiles() {
		e.maintenance.garbageNames = append(e.maintenance.garbageNames, file.Name)
	}
	names := updated.getFileNames()
	e.maintenance.garbageNames = slices.DeleteFunc(e.maintenance.garbageNames, func(name string) bool { return names[name] })
	return nil
}

func decodeManifest(encoded []byte) (*manifest, error) {
	body, frameBytes, err := record.DecodeFrame(encoded, 0)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestName, err)
	}
	decoder := record.NewDecoder(body)
	magic, version := decoder.ReadBytes(uint64(len(manifestMagic))), decoder.ReadUvarint()
	if !bytes.Equal(magic, []byte(manifestMagic)) || version < initialFormatVersion || version > leasesFormatVersion {
		return nil, fmt.Errorf("%s has format %q version %d, expected %q version %d to %d: %w",
			manifestName, magic, version, manifestMagic, initialFormatVersion, leasesFormatVersion,
			storage.ErrUnknownFormat)
	}
	m := new(manifest)
	if err := json.Unmarshal(decoder.ReadBytes(decoder.ReadUvarint()), m); err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestName, errors.Join(err, storage.ErrCorrupt))
	}
	if m.HasMetadata {
		m.Metadata = decoder.ReadBytes(uint64(decoder.GetRemainingBytes()))
	}
	m.encodedPrefix = encoded[:frameBytes-len(m.Metadata)]
	return m, nil
}

// IsManifest reports whether path names the only file that a new engine opens after writing it. It holds no value.
func IsManifest(path string) bool {
	name := filepath.Base(path)
	return name == manifestName || name == temporaryManifestName
}

package segment

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	logSuffix        = ".segment"
	packedSuffix     = ".packed"
	indexSuffix      = ".index"
	dictionarySuffix = ".dictionary"
)

// openWorkerCount is the number of files whose inodes and footers Open reads at once.
const openWorkerCount = 4

func isEngineFile(name string) bool {
	return name == temporaryManifestName || slices.Contains([]string{logSuffix, packedSuffix, indexSuffix, dictionarySuffix}, filepath.Ext(name))
}

// Open is a storage.OpenFunc. A directory can be opened with other options than it was written with.
func (o Options) Open(fileSystem vfs.FS, path string) (storage.Engine, error) {
	// The engine and the writer each hold a reference to the first set.
	e := &Engine{options: o, directory: directory{fileSystem: fileSystem, path: path}, files: &fileSet{referenceCount: 2}}
	e.writer = writer{reader: reader{engine: e, files: e.files}}
	e.directory.latency.clock = o.Clock
	e.hotValues, e.eventValues = newValueCache(o.Memory), newValueCache(o.Memory)
	if err := catchFault(e.recoverState); err != nil {
		_ = e.Close()
		return nil, fmt.Errorf("open storage in %s: %w", path, err)
	}
	e.maintenance.pacer.pauseLogEnd = e.log.End
	if e.canReadInParallel {
		e.startWarmUp()
	}
	return e, nil
}

func (e *Engine) recoverState() error {
	d := &e.directory
	if err := d.fileSystem.MakeDirectory(d.path); err != nil {
		return err
	}
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return err
	}
	if !slices.Contains(names, manifestName) {
		if err := d.initializeManifest(names); err != nil {
			return err
		}
	}
	if err := e.loadManifest(); err != nil {
		return err
	}
	e.canReadInParallel, e.encoder.indexes = d.canMapFiles(), new(dictionaryIndexCache)
	if err := e.openSealedFiles(); err != nil {
		return err
	}
	if err := e.openActiveFile(); err != nil {
		return err
	}
	if err := e.rebuildIndex(); err != nil {
		return err
	}
	// The previous process may have been killed before it synced the rename of this manifest. The files of the
	// manifest before it must stay until then.
	if err := d.syncNames(); err != nil {
		return err
	}
	return e.discardUnpersistedData(names)
}

// initializeManifest writes the first manifest into a directory that holds names.
func (d *directory) initializeManifest(names []string) error {
	for _, name := range names {
		if name == temporaryManifestName {
			continue
		}
		if slices.ContainsFunc(names, isEngineFile) {
			return fmt.Errorf("%s is missing, but %q exists: %w", manifestName, name, storage.ErrCorrupt)
		}
		return fmt.Errorf("directory has no %s, but holds %q: %w", manifestName, name, storage.ErrUnknownFormat)
	}
	return d.writeManifest(newManifest())
}

func (e *Engine) loadManifest() error {
	encoded, err := e.directory.readWholeFile(manifestName)
	if err != nil {
		return err
	}
	if e.persisted, err = decodeManifest(encoded); err != nil {
		return err
	}
	dictionaries := make(map[string]*dictionary)
	for _, reference := range e.persisted.listDictionaryReferences() {
		if reference.dictionary, err = e.directory.loadDictionary(reference.name, dictionaries); err != nil {
			return err
		}
	}
	e.openedMetadata, e.files.expired = e.persisted.Metadata, e.persisted.Expired
	e.log, e.retention = e.persisted.Log, e.persisted.Retention
	return nil
}

func (e *Engine) openSealedFiles() error {
	openSealedFile := func(file *storedFile, info storage.SnapshotFile) error {
		file.name, file.digest = info.Name, info.Digest
		if err := file.openFile(&e.directory, info.SizeBytes); err != nil {
			return err
		}
		file.mapContent()
		return nil
	}
	infos, workerCount := e.persisted.Files, 1
	for _, info := range infos {
		file := newDataFile(info.Start, info.Dictionary.dictionary)
		file.end.Store(uint64(info.End))
		file.summaryBytes = info.SummaryBytes
		e.files.files = append(e.files.files, file)
	}
	if e.canReadInParallel {
		workerCount = openWorkerCount
	}
	err := runWorkers(workerCount, len(infos), func(position int) error {
		file := e.files.files[position]
		if err := openSealedFile(&file.storedFile, infos[position].SnapshotFile); err != nil {
			return err
		}
		return file.loadFooter(infos[position].RecordBytes)
	})
	if err != nil || e.persisted.Index.Name == "" {
		return err
	}
	e.files.indexFile = new(storedFile)
	return openSealedFile(e.files.indexFile, e.persisted.Index.SnapshotFile)
}

// openActiveFile restores the buffer and the marks of the active log file.
func (e *Engine) openActiveFile() error {
	active := newLogFile(e.persisted.Active.Start, e.persisted.Active.Dictionary.dictionary)
	e.files.files, e.unwrittenFiles = append(e.files.files, active), []*dataFile{active}
	sizeBytes := int(e.log.End - active.start)
	if sizeBytes == 0 {
		return nil
	}
	if err := active.openFile(&e.directory, int64(sizeBytes)); err != nil {
		return err
	}
	buffer := make([]byte, max(sizeBytes, min(4*sizeBytes, e.options.getBufferBytes())))
	if err := readExactly(active.handle, buffer[:sizeBytes], 0); err != nil {
		return err
	}
	active.content.Store(&buffer)
	active.end.Store(uint64(e.log.End))
	active.hasher = sha256.New()
	active.hasher.Write(buffer[:sizeBytes])
	return e.files.scanRecords(active.start, e.log.End, func(current *record.Record) bool {
		active.trackRecord(current)
		return true
	})
}

func (e *Engine) rebuildIndex() (err error) {
	e.tree, err = e.loadIndex(&e.persisted.Index)
	if err != nil {
		return err
	}
	keys := e.tree.Freeze()
	e.keys, e.publishedKeys, e.publishedLog, e.publishedUsage = keys, keys, e.log, e.usage
	e.maintenance.checkpointKeys = &checkpointKeys{
		Snapshot: keys, usage: e.usage, hasLifetimes: e.persisted.Index.HasLifetimes, hasLeases: e.persisted.Index.HasLeases,
	}
	return nil
}

// discardUnpersistedData removes what was written after the checkpoint, or was not removed before the crash.
func (e *Engine) discardUnpersistedData(names []string) error {
	if active := e.files.getActiveFile(); active.handle != nil {
		if err := active.handle.Truncate(active.sizeBytes.Load()); err != nil {
			return err
		}
	}
	isPersisted := e.persisted.getFileNames()
	for _, name := range names {
		if isEngineFile(name) && !isPersisted[name] {
			if err := e.directory.fileSystem.Remove(e.directory.getPath(name)); err != nil {
				return err
			}
		}
	}
	return nil
}

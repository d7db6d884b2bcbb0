package memory

import (
	"fmt"
	"sync"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

type engine struct {
	// reader and eraseRevision belong to the apply goroutine.
	reader
	eraseRevision kv.Revision

	fileSystem     vfs.FS
	directory      string
	openedMetadata []byte

	mutex                  sync.Mutex // guards the fields below
	published              reader
	publishedEraseRevision kv.Revision
	persisted              snapshot
}

// New returns an empty engine without a directory. Its checkpoints exist only as snapshots.
func New() storage.Engine { return newEngine(nil, "", checkpoint{}, nil) }

// Open is a storage.OpenFunc.
func Open(fileSystem vfs.FS, directory string) (storage.Engine, error) {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return nil, err
	}
	state, content, err := readCheckpoint(fileSystem, directory)
	if err == nil {
		// A killed process may have renamed the checkpoint without syncing the new name.
		err = fileSystem.SyncDirectory(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", directory, err)
	}
	return newEngine(fileSystem, directory, state, content), nil
}

func newEngine(fileSystem vfs.FS, directory string, state checkpoint, content []byte) *engine {
	restored := &history{headers: state.Headers, versions: map[string][]kv.KeyValue{}}
	for _, version := range state.Events {
		restored.appendVersion(version)
	}
	initial := reader{history: restored, baseRevision: state.BaseRevision, revision: max(state.Revision, kv.InitialRevision)}
	return &engine{
		reader:                 initial,
		eraseRevision:          state.ErasedRevision,
		fileSystem:             fileSystem,
		directory:              directory,
		openedMetadata:         state.Metadata,
		published:              initial,
		publishedEraseRevision: state.ErasedRevision,
		persisted:              snapshot{metadata: state.Metadata, erasedRevision: state.ErasedRevision, content: content},
	}
}

func (e *engine) Prefetch(storage.PrefetchQuery) {}

func (e *engine) AdoptKeys(storage.PreparedKeys) {}

func (e *engine) BeginRevision(header kv.RevisionHeader) error {
	if header.Revision <= e.revision {
		return fmt.Errorf("begin revision %d: not above current revision %d", header.Revision, e.revision)
	}
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	e.history.headers = append(e.history.headers, header)
	e.revision = header.Revision
	return nil
}

func (e *engine) Append(event *kv.Event) error {
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	key := string(event.Current.Key)
	if event.Current.ModRevision != e.revision {
		return fmt.Errorf("append %q: mod revision %d, expected %d", key, event.Current.ModRevision, e.revision)
	}
	if versions := e.history.versions[key]; len(versions) > 0 && versions[len(versions)-1].ModRevision == e.revision {
		return fmt.Errorf("append %q: second event in revision %d", key, e.revision)
	}
	if expected := e.history.findVersion(key, e.revision).ModRevision; event.Previous.ModRevision != expected {
		return fmt.Errorf("append %q: previous mod revision %d, expected %d", key, event.Previous.ModRevision, expected)
	}
	version := event.Current
	version.Key = []byte(key)
	e.history.appendVersion(version)
	return nil
}

func (e *engine) SetBaseRevision(revision kv.Revision, erase bool) {
	e.baseRevision = max(e.baseRevision, revision)
	if erase {
		e.eraseRevision = max(e.eraseRevision, revision)
	}
}

func (*engine) SetClusterVersion(clusterversion.Version) {}

func (*engine) SetQuota(int64) {}

func (*engine) SetOutOfSpace(bool) {}

func (*engine) PreloadKeys([][]byte) {}

func (*engine) IsCold() bool { return false }

func (*engine) SealDeletions() {}

func (e *engine) Publish() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.published, e.publishedEraseRevision = e.reader, e.eraseRevision
	return nil
}

func (e *engine) Checkpoint(metadata []byte) func() error {
	persistWith := e.CaptureCheckpoint()
	return func() error { return persistWith(metadata) }
}

func (e *engine) CaptureCheckpoint() func(metadata []byte) error {
	published, eraseRevision := e.published, e.publishedEraseRevision
	return func(metadata []byte) error {
		state := buildCheckpoint(published)
		state.Metadata, state.ErasedRevision = metadata, eraseRevision
		content, err := encodeCheckpoint(state)
		if err == nil && e.fileSystem != nil {
			err = writeCheckpoint(e.fileSystem, e.directory, content)
		}
		if err != nil {
			return fmt.Errorf("persist checkpoint at revision %d: %w", published.revision, err)
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.persisted = snapshot{metadata: metadata, erasedRevision: eraseRevision, content: content}
		return nil
	}
}

func (e *engine) ScanLeasedKeys(visit func(key []byte, lease kv.LeaseID)) error {
	return e.ScanKeys(storage.KeyQuery{Revision: e.revision}, func(version *kv.KeyValue) bool {
		if version.Lease != 0 {
			visit(version.Key, version.Lease)
		}
		return true
	})
}

func (e *engine) GetMetadata() []byte { return e.openedMetadata }

func (e *engine) AcquireView() storage.View {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.published
}

func (e *engine) AcquireSnapshot() (storage.Snapshot, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.persisted, nil
}

// Maintain has no work, because every checkpoint omits all discarded versions.
func (e *engine) Maintain() (bool, error) { return false, nil }

func (e *engine) GetStats() storage.Stats {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return storage.Stats{
		DiskBytes:      int64(len(e.persisted.content)),
		LiveKeyCount:   int64(len(e.published.listKeys(storage.KeyQuery{Revision: e.published.revision}))),
		ErasedRevision: e.persisted.erasedRevision,
	}
}

func (e *engine) Close() error { return nil }

package pebblestore

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

var errClosed = errors.New("storage engine is closed")

type engine struct {
	*writer
	directory      string
	openedMetadata []byte
	// instanceID makes the names of immutable files unique across members and restarts.
	instanceID string
	counts     countCache

	// fileMutex is held while the files must keep their checkpoint, and while the database must stay open.
	fileMutex sync.Mutex

	mutex          sync.Mutex // guards the fields below
	published      checkpoint
	persisted      checkpoint
	erasedRevision kv.Revision
	viewCounts     map[kv.Revision]int // by base revision
	isClosed       bool
	// viewDatabase is the writer's database until Close, and then a read-only copy that the last view closes.
	viewDatabase *sharedDatabase
}

// sharedDatabase counts the reads in progress.
type sharedDatabase struct {
	database
	reads sync.WaitGroup
	// files is nil unless the database is a read-only copy.
	files *snapshot
}

// Open is a storage.OpenFunc. It uses fileSystem only to create directory, which must be on the real file system.
func Open(fileSystem vfs.FS, directory string) (storage.Engine, error) {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return nil, err
	}
	instance, err := pebble.Open(directory, newOptions())
	if err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", directory, classifyError(err))
	}
	opened := database{instance}
	state, err := opened.readCheckpoint()
	if err == nil {
		err = opened.removeRevisionsAbove(state.Revision)
	}
	if err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", directory, errors.Join(err, instance.Close()))
	}
	return &engine{
		writer:         newWriter(opened, state),
		directory:      directory,
		openedMetadata: state.Metadata,
		instanceID:     rand.Text(),
		published:      state,
		persisted:      state,
		viewCounts:     map[kv.Revision]int{},
		viewDatabase:   &sharedDatabase{database: opened},
	}, nil
}

func (d database) readCheckpoint() (checkpoint, error) {
	state := checkpoint{FormatVersion: formatVersion, Revision: kv.InitialRevision}
	record, err := d.getRecord([]byte{checkpointPrefix})
	if err != nil || record == nil {
		return state, err
	}
	if err := json.Unmarshal(record, &state); err != nil || state.FormatVersion != formatVersion {
		return state, fmt.Errorf("checkpoint format version %d: %w", state.FormatVersion, storage.ErrUnknownFormat)
	}
	return state, nil
}

func (e *engine) Publish() error {
	state, err := e.finishBatch()
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.published = state
	return nil
}

func (e *engine) Checkpoint(metadata []byte) func() error {
	state := e.published
	state.Metadata = metadata
	return func() error {
		return e.useFiles(func() error {
			record, err := json.Marshal(state)
			if err != nil {
				return err
			}
			// Memtables are flushed in order, so this record is never durable before the events that it covers.
			if err := errors.Join(e.database.Set([]byte{checkpointPrefix}, record, pebble.NoSync), e.database.Flush()); err != nil {
				return fmt.Errorf("persist checkpoint at revision %d: %w", state.Revision, err)
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.persisted = state
			return nil
		})
	}
}

// useFiles calls use with fileMutex held. Close sets isClosed under both mutexes.
func (e *engine) useFiles(use func() error) error {
	e.fileMutex.Lock()
	defer e.fileMutex.Unlock()
	if e.isClosed {
		return errClosed
	}
	return use()
}

func (e *engine) GetMetadata() []byte { return e.openedMetadata }

func (e *engine) GetStats() storage.Stats {
	e.mutex.Lock()
	stats := storage.Stats{LiveKeyCount: e.published.LiveKeyCount, ErasedRevision: e.erasedRevision}
	e.mutex.Unlock()
	// A closed engine reports no disk use.
	_ = e.useViewDatabase(func(source database) error {
		stats.DiskBytes = int64(source.Metrics().DiskSpaceUsage())
		return nil
	})
	return stats
}

type view struct {
	reader
	engine       *engine
	baseRevision kv.Revision
}

func (e *engine) AcquireView() storage.View {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.viewCounts[e.published.BaseRevision]++
	return &view{
		reader:       reader{revision: e.published.Revision, counts: &e.counts, useDatabase: e.useViewDatabase},
		engine:       e,
		baseRevision: e.published.BaseRevision,
	}
}

func (e *engine) useViewDatabase(use func(database) error) error {
	e.mutex.Lock()
	shared := e.viewDatabase
	if shared == nil {
		e.mutex.Unlock()
		return errClosed
	}
	shared.reads.Add(1)
	e.mutex.Unlock()
	defer shared.reads.Done()
	return use(shared.database)
}

func (v *view) Release() {
	e := v.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.viewCounts[v.baseRevision]--; e.viewCounts[v.baseRevision] == 0 {
		delete(e.viewCounts, v.baseRevision)
	}
	if len(e.viewCounts) == 0 && e.isClosed && e.viewDatabase != nil {
		_ = e.viewDatabase.closeDatabase() // The copy is read-only, so a failure loses nothing.
		e.viewDatabase = nil
	}
}

func (s *sharedDatabase) closeDatabase() error {
	s.reads.Wait()
	if s.files != nil {
		defer s.files.Release()
	}
	return s.Close()
}

// Close moves the remaining views to a read-only copy, because an open Pebble instance keeps writing to its directory.
func (e *engine) Close() error {
	return e.useFiles(func() (err error) {
		e.mutex.Lock()
		original := e.viewDatabase
		e.isClosed, e.viewDatabase = true, nil
		if len(e.viewCounts) != 0 {
			e.viewDatabase, err = e.openReadOnlyCopy()
		}
		e.mutex.Unlock()
		return errors.Join(err, e.batch.Close(), original.closeDatabase())
	})
}

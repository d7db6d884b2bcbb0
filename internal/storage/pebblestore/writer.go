package pebblestore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	maxBatchBytes     = 4 << 20
	maxCachedKeyCount = 1 << 14
)

// writer holds the state of the apply goroutine. It may commit events to Pebble before they are published, because
// views ignore revisions above their own.
type writer struct {
	reader
	database      database
	batch         *pebble.Batch
	buffer        []byte
	encoder       delta.Encoder
	deltaBuffer   []byte
	lastEvent     eventRecord
	baseRevision  kv.Revision
	eraseRevision kv.Revision
	liveKeyCount  int64
	// currentVersions holds the newest version of keys that were prefetched or written since the last Publish.
	currentVersions map[string]decodedRecord
}

func newWriter(target database, state checkpoint) *writer {
	w := &writer{
		database:        target,
		batch:           target.NewBatch(),
		baseRevision:    state.BaseRevision,
		eraseRevision:   state.EraseRevision,
		liveKeyCount:    state.LiveKeyCount,
		currentVersions: map[string]decodedRecord{},
	}
	w.reader = reader{revision: state.Revision, useDatabase: func(use func(database) error) error {
		if err := w.commitBatch(); err != nil {
			return err
		}
		return use(target)
	}}
	return w
}

func (w *writer) commitBatch() error {
	if w.batch.Empty() {
		return nil
	}
	err := errors.Join(w.batch.Commit(pebble.NoSync), w.batch.Close())
	w.batch = w.database.NewBatch()
	return err
}

func (w *writer) Get(key []byte, revision kv.Revision, withValue bool) (kv.KeyValue, error) {
	record, found := w.currentVersions[string(key)]
	if !found || revision != w.revision {
		return w.reader.Get(key, revision, withValue)
	}
	if !withValue {
		record.version.Value = nil
	}
	return record.version, nil
}

func (w *writer) Prefetch(keys [][]byte) {
	versions := make([]decodedRecord, min(len(keys), maxCachedKeyCount))
	err := w.useDatabase(func(source database) error {
		return runInParallel(len(versions), func(index int) error {
			version, err := source.findVersion(keys[index], w.revision, false)
			if err == nil && version.Exists() {
				versions[index], err = source.loadRecord(version.Key, version.ModRevision, nil)
			}
			return err
		})
	})
	if err != nil {
		return // The read that needs the key reports the error.
	}
	for index, version := range versions {
		w.currentVersions[string(keys[index])] = version
	}
}

func (w *writer) BeginRevision(header kv.RevisionHeader) error {
	w.revision, w.lastEvent = header.Revision, eventRecord{header: header}
	return w.writeLastEvent()
}

func (w *writer) writeLastEvent() error {
	if w.batch.Len() > maxBatchBytes {
		if err := w.commitBatch(); err != nil {
			return err
		}
	}
	w.buffer = w.lastEvent.appendValue(w.buffer[:0])
	return w.batch.Set(encodeEventKey(w.revision, w.lastEvent.sequence), w.buffer, nil)
}

// Append puts the records of one event in the same batch, so that a flush holds all of them or none.
func (w *writer) Append(event *kv.Event) error {
	current := &event.Current
	var record decodedRecord
	if event.Previous.Exists() {
		w.liveKeyCount--
	}
	if !event.IsDelete() {
		w.liveKeyCount++
		previous, err := w.loadPrevious(event)
		if err != nil {
			return err
		}
		record = w.encodeVersion(current, &previous)
	}
	w.lastEvent = eventRecord{
		header: w.lastEvent.header, sequence: w.lastEvent.sequence + 1, previousRevision: event.Previous.ModRevision,
		version: current.Version, continuesGroup: record.decodedBytes != 0, key: current.Key,
	}
	if err := w.writeLastEvent(); err != nil {
		return err
	}
	if len(w.currentVersions) > maxCachedKeyCount {
		clear(w.currentVersions)
	}
	w.currentVersions[string(current.Key)] = record
	w.buffer = appendAttributes(w.buffer[:0], current)
	if err := w.batch.Set(encodeIndexKey(current.Key, w.revision), w.buffer, nil); err != nil || event.IsDelete() {
		return err
	}
	w.buffer = record.appendValue(w.buffer[:0])
	return w.batch.Set(encodeValueKey(current.Key, w.revision), w.buffer, nil)
}

func (w *writer) loadPrevious(event *kv.Event) (decodedRecord, error) {
	previous, found := w.currentVersions[string(event.Current.Key)]
	if found || !event.Previous.Exists() {
		return previous, nil
	}
	if err := w.commitBatch(); err != nil {
		return previous, err
	}
	return w.database.loadRecord(event.Current.Key, event.Previous.ModRevision, nil)
}

func (w *writer) SetBaseRevision(revision kv.Revision, erase bool) {
	w.baseRevision = max(w.baseRevision, revision)
	if erase {
		w.eraseRevision = max(w.eraseRevision, revision)
	}
}

func (w *writer) ScanLeasedKeys(visit func(key []byte, lease kv.LeaseID)) error {
	return w.useDatabase(func(source database) error {
		return source.scanIndex(kv.Range{}, w.revision, func(prefix []byte, version kv.KeyValue) bool {
			if version.Lease != 0 {
				visit(decodeIndexPrefix(prefix), version.Lease)
			}
			return true
		})
	})
}

// finishBatch commits the appended events and returns the state to publish.
func (w *writer) finishBatch() (checkpoint, error) {
	clear(w.currentVersions)
	return checkpoint{
		FormatVersion: formatVersion,
		Revision:      w.revision,
		BaseRevision:  w.baseRevision,
		EraseRevision: w.eraseRevision,
		LiveKeyCount:  w.liveKeyCount,
	}, w.commitBatch()
}

package segment

import (
	"bytes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// keyState holds what the next event of a key needs.
type keyState struct {
	// newest is the record that the event links to, or the zero value. Only the fields that are not slices may be used.
	newest record.Record
	// These can be zero.
	cursor    index.Cursor
	predicted predictedPut
}

// isLive reports whether newest, a record or the zero value, is a put.
func isLive(newest *record.Record) bool { return newest.Address != 0 && newest.IsPut() }

func allocateOnHeap(sizeBytes int) []byte { return make([]byte, sizeBytes) }

// getLinkAddress returns the address to which the next record of head's key links, or zero. A tombstone at or below the
// base revision is ignored, so the link does not depend on whether it is pruned yet.
func getLinkAddress(head index.Head, baseRevision kv.Revision) record.Address {
	if head.IsLive || head.Revision > baseRevision {
		return head.Address
	}
	return 0
}

// Get implements storage.Reader.
func (w *writer) Get(key []byte, revision kv.Revision, withValue bool) (kv.KeyValue, error) {
	if revision != w.GetRevision() {
		return w.reader.Get(key, revision, withValue)
	}
	entry := w.findPrefetchedKey(key)
	if entry == nil || withValue && len(entry.version.Value) != entry.newest.ValueBytes {
		return w.loadCurrent(key, withValue)
	}
	version := entry.version
	if !withValue {
		version.Value = nil
	}
	return version, nil
}

func (w *writer) loadCurrent(key []byte, withValue bool) (version kv.KeyValue, err error) {
	head := w.keys.GetHead(key)
	if head.IsLive {
		err = w.engine.runRead(func() (err error) {
			version, err = w.files.loadVersion(head.Address, head.Revision, withValue, &w.hotValues, allocateOnHeap, new(record.Record))
			return err
		})
	}
	return version, err
}

// ScanKeys implements storage.Reader. It reads a snapshot, so that workers can load later keys while visit appends.
func (w *writer) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	snapshot := &view{reader{engine: w.engine, files: w.engine.acquireFiles(), keys: w.tree.Freeze(), log: w.log}}
	defer snapshot.Release()
	defer func() { w.visitedTask = nil }()
	return snapshot.scanVersions(query, false, func(task *loadTask) bool {
		if query.Revision == snapshot.GetRevision() {
			w.visitedTask = task
		}
		return visit(&task.event.Current)
	})
}

// getKeyState returns the state of key, which is valid until the next call.
func (w *writer) getKeyState(key []byte) (state *keyState, err error) {
	entry := w.findPrefetchedKey(key)
	if entry != nil {
		return &entry.keyState, nil
	}
	w.loaded = keyState{}
	if w.visitedTask != nil && bytes.Equal(w.visitedTask.event.Current.Key, key) {
		w.loaded.newest, w.visitedTask = w.visitedTask.put, nil
		return &w.loaded, nil
	}
	w.tree.RefreshCursor(&w.loaded.cursor, key)
	address := getLinkAddress(w.loaded.cursor.GetHead(), w.retention.BaseRevision)
	if address != 0 {
		err = w.engine.runRead(func() error { return w.files.readRecord(address, &w.loaded.newest) })
	}
	return &w.loaded, err
}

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
	// These are zero unless the key was prefetched.
	cursor    index.Cursor
	predicted predictedPut
}

// isLive reports whether newest, a record or the zero value, is a put.
func isLive(newest *record.Record) bool { return newest.Address != 0 && newest.IsPut() }

func allocateOnHeap(sizeBytes int) []byte { return make([]byte, sizeBytes) }

// getLinkAddress returns the address to which the next record of head's key links, or zero. A tombstone at or below the
// base revision is ignored, so the link does not depend on whether it is pruned yet.
func (w *writer) getLinkAddress(head index.Head) record.Address {
	if head.IsLive || head.Revision > w.retention.BaseRevision {
		return head.Address
	}
	return 0
}

// loadCurrent decodes the record at address, unless that is zero, into newest. If it is a put, it returns its version.
func (w *writer) loadCurrent(address record.Address, withValue bool, newest *record.Record) (kv.KeyValue, error) {
	if address == 0 {
		return kv.KeyValue{}, nil
	}
	return w.files.loadVersion(address, w.GetRevision(), withValue, &w.hotValues, allocateOnHeap, newest)
}

// Get implements storage.Reader.
func (w *writer) Get(key []byte, revision kv.Revision, withValue bool) (kv.KeyValue, error) {
	if revision != w.GetRevision() {
		return w.reader.Get(key, revision, withValue)
	}
	entry := w.prefetched.findEntry(key)
	if entry == nil || withValue && len(entry.version.Value) != entry.newest.ValueBytes {
		var version kv.KeyValue
		err := w.engine.runRead(func() (err error) {
			version, err = w.loadCurrent(w.getLinkAddress(w.keys.GetHead(key)), withValue, new(record.Record))
			return err
		})
		return version, err
	}
	version := entry.version
	if !withValue {
		version.Value = nil
	}
	return version, nil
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

// takeKeyState returns the state of key, which is valid until the next call, and forgets what its next event outdates.
func (w *writer) takeKeyState(key []byte) (state *keyState, err error) {
	if entry := w.prefetched.findEntry(key); entry != nil {
		entry.key = nil
		// The base revision can pass a tombstone after Prefetch.
		if w.getLinkAddress(index.NewHead(&entry.newest)) != 0 || entry.newest.Address == 0 {
			return &entry.keyState, nil
		}
	}
	w.loaded = keyState{}
	if task := w.visitedTask; task != nil && bytes.Equal(task.event.Current.Key, key) {
		w.loaded.newest, w.visitedTask = task.put, nil
	} else if address := w.getLinkAddress(w.keys.GetHead(key)); address != 0 {
		err = w.engine.runRead(func() error { return w.files.readRecord(address, &w.loaded.newest) })
	}
	return &w.loaded, err
}

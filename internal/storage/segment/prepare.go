package segment

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxPreparedBytes bounds the values of one PrepareKeys call.
const maxPreparedBytes = 1 << 20

// encodingState is an immutable copy of what the writer last used to encode values.
type encodingState struct {
	owner        valueEncoder
	baseRevision kv.Revision
}

type preparedKey struct {
	engine *Engine
	prefetchedKey
}

// PrepareKeys implements storage.Preparer for live keys.
func (v *view) PrepareKeys(query storage.PrefetchQuery) []storage.PreparedKey {
	results, state := make([]storage.PreparedKey, len(query.Keys)), v.engine.encoding.Load()
	if state == nil {
		return results
	}
	encoder := prefetchEncoders.Get().(*valueEncoder)
	defer prefetchEncoders.Put(encoder)
	encoder.shareDictionary(&state.owner)
	entries := make([]preparedKey, len(query.Keys))
	_ = catchFault(func() error { // The writer repeats a failed read.
		var cursors [touchCount]index.Cursor
		var addresses [touchCount]record.Address
		for position, loadedBytes := 0, 0; position < len(entries) && loadedBytes < maxPreparedBytes; position++ {
			offset := position % touchCount
			if offset == 0 {
				count := min(len(entries)-position, touchCount)
				v.keys.FindCursors(query.Keys[position:position+count], cursors[:count])
				for i := range count {
					addresses[i] = cursors[i].GetHead().Address
				}
				v.files.touchRecords(addresses[:count])
			}
			if !cursors[offset].GetHead().IsLive {
				continue
			}
			entry := &entries[position]
			entry.engine, entry.key, entry.cursor = v.engine, query.Keys[position], cursors[offset]
			if err := v.files.readRecord(addresses[offset], &entry.newest); err != nil {
				return err
			}
			if _, err := v.loadPut(&entry.newest, true, &entry.version); err != nil {
				return err
			}
			if value, valueDelta := query.PredictPut(position, &entry.version); value != nil {
				entry.predicted = encoder.encodePrediction(&entry.prefetchedKey, value, valueDelta, state.baseRevision, state.owner.indexedDictionary)
			}
			loadedBytes += len(entry.version.Value) + len(entry.predicted.value)
			results[position] = entry
		}
		return nil
	})
	return results
}

// adoptPreparedKeys fills the entries whose keys have not changed since PrepareKeys, and returns their number.
func (w *writer) adoptPreparedKeys() (adoptedCount int) {
	if state := w.encoding.Load(); w.engine.canReadInParallel &&
		(state == nil || state.baseRevision != w.retention.BaseRevision || state.owner.indexedDictionary != w.getDictionary()) {
		w.encoder.indexDictionary(w.getDictionary())
		state = &encodingState{baseRevision: w.retention.BaseRevision}
		state.owner.shareDictionary(&w.encoder)
		w.encoding.Store(state)
	}
	for position, candidate := range w.prefetched.query.Prepared {
		if prepared, isSet := candidate.(*preparedKey); isSet && prepared.engine == w.engine &&
			w.tree.AdoptCursor(&prepared.cursor) && prepared.cursor.GetHead().Address == prepared.newest.Address {
			w.prefetched.entries[position] = prepared.prefetchedKey
			adoptedCount++
		}
	}
	return adoptedCount
}

// prefetchMissingKeys is prefetchKeys for the entries in [start, end) that were not adopted.
func (w *writer) prefetchMissingKeys(start, end int, encoder *valueEncoder) error {
	for position := start; position <= end; position++ {
		if position < end && w.prefetched.entries[position].key == nil {
			continue
		}
		if start < position {
			if err := w.prefetchKeys(start, position, encoder); err != nil {
				return err
			}
		}
		start = position + 1
	}
	return nil
}

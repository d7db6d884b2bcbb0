package segment

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// Prefetching a key takes this many times as long as loading a version in a scan.
	prefetchCostFactor = 3
	// maxRetainedPrefetchCount bounds the memory that a large Prefetch leaves for reuse.
	maxRetainedPrefetchCount = 1024
)

// prefetchedKey is the state of one key, with its current version if it is live.
type prefetchedKey struct {
	// key is nil if the rest was not loaded, or is outdated by an event.
	key []byte
	keyState
	version kv.KeyValue
}

// predictedPut is the encoding of the put that storage.PrefetchQuery.PredictPut returned.
type predictedPut struct {
	value, valueDelta []byte
	deltaDepth        uint64
	dictionary        *record.Dictionary
	encoded           encodedValue
}

// matchesEvent reports whether encoding event now would give the predicted result.
func (p *predictedPut) matchesEvent(event *kv.Event, deltaDepth uint64, dictionary *record.Dictionary) bool {
	return p.deltaDepth == deltaDepth && p.dictionary == dictionary &&
		bytes.Equal(p.value, event.Current.Value) && bytes.Equal(p.valueDelta, event.Delta)
}

// prefetchTable holds the result of the last Prefetch until the next Publish.
type prefetchTable struct {
	query storage.PrefetchQuery
	// entries has an element for each key of query.
	entries []prefetchedKey
	// positions maps the hash of a key to its entry. A key whose hash is taken is not prefetched.
	positions   map[uint64]int
	loadedBytes atomic.Int64
}

func (t *prefetchTable) resetTable() {
	if len(t.entries) > maxRetainedPrefetchCount || t.positions == nil {
		t.entries, t.positions = nil, map[uint64]int{}
	}
	clear(t.entries)
	clear(t.positions)
	t.query, t.entries = storage.PrefetchQuery{}, t.entries[:0]
	t.loadedBytes.Store(0)
}

// findEntry returns the entry of key, or nil.
func (t *prefetchTable) findEntry(key []byte) *prefetchedKey {
	if len(t.positions) == 0 || len(key) == 0 {
		return nil
	}
	if position, isFound := t.positions[xxh3.Hash(key)]; isFound && bytes.Equal(t.entries[position].key, key) {
		return &t.entries[position]
	}
	return nil
}

var prefetchEncoders = sync.Pool{New: func() any { return new(valueEncoder) }}

// Prefetch implements storage.Writer.
func (w *writer) Prefetch(query storage.PrefetchQuery) {
	table, keyCount := &w.prefetched, len(query.Keys)
	table.resetTable()
	table.query, table.entries = query, slices.Grow(table.entries, keyCount)[:keyCount]
	var err error
	if workerCount := w.countWorkers(prefetchCostFactor * keyCount); workerCount == 1 {
		err = catchFault(func() error { return w.prefetchKeys(0, keyCount, &w.encoder) })
	} else {
		w.encoder.indexDictionary(w.getDictionary())
		err = runClaims(workerCount, keyCount, func(start, end int) error {
			encoder := prefetchEncoders.Get().(*valueEncoder)
			defer prefetchEncoders.Put(encoder)
			encoder.shareDictionary(&w.encoder)
			return w.prefetchKeys(start, end, encoder)
		})
	}
	if err != nil {
		return // Get reports it.
	}
	for position, key := range slices.Backward(query.Keys) {
		table.positions[xxh3.Hash(key)] = position
	}
}

// prefetchKeys fills the entries in [start, end), until the current and predicted values use up membudget.ApplyValues.
func (w *writer) prefetchKeys(start, end int, encoder *valueEncoder) (err error) {
	table, maxBytes := &w.prefetched, int64(w.engine.options.Memory.GetBytes(membudget.ApplyValues))
	var cursors [touchCount]index.Cursor
	var addresses [touchCount]record.Address
	for position := start; position < end && table.loadedBytes.Load() < maxBytes; position++ {
		offset := (position - start) % touchCount
		if offset == 0 {
			count := min(end-position, touchCount)
			w.tree.FindCursors(table.query.Keys[position:position+count], cursors[:count])
			for i := range count {
				addresses[i] = w.getLinkAddress(cursors[i].GetHead())
			}
			w.files.touchRecords(addresses[:count])
		}
		entry := &table.entries[position]
		if entry.version, err = w.loadCurrent(addresses[offset], table.query.WithValues, &entry.newest); err != nil {
			return err
		}
		entry.key, entry.cursor = table.query.Keys[position], cursors[offset]
		if table.query.PredictPut != nil {
			if value, valueDelta := table.query.PredictPut(position, &entry.version); value != nil {
				entry.predicted = w.encodePrediction(entry, value, valueDelta, encoder)
			}
		}
		table.loadedBytes.Add(int64(len(entry.version.Value) + len(entry.predicted.value)))
	}
	return nil
}

func (w *writer) encodePrediction(entry *prefetchedKey, value, valueDelta []byte, encoder *valueEncoder) predictedPut {
	event := kv.Event{Current: kv.KeyValue{Value: value}, Previous: entry.version, Delta: valueDelta}
	deltaDepth, dictionary := computeDeltaDepth(&entry.newest, w.retention.BaseRevision), w.getDictionary()
	encoded := encoder.encodePut(&event, deltaDepth, dictionary)
	encoded.payload = encoder.detachPayload(encoded.payload)
	return predictedPut{value: value, valueDelta: valueDelta, deltaDepth: deltaDepth, dictionary: dictionary, encoded: encoded}
}

package segment

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// maxPrefetchBytes bounds the current and predicted values that Prefetch holds until the next Publish.
	maxPrefetchBytes = 64 << 20
	// maxRetainedPrefetchCount bounds the memory that a large Prefetch leaves for reuse.
	maxRetainedPrefetchCount = 1024
)

type prefetchedKey struct {
	// key is nil if the rest was not loaded, or is outdated by an event.
	key []byte
	keyState
	version kv.KeyValue
}

// predictedPut is the encoding of the put that storage.PrefetchQuery.PredictPut returned.
type predictedPut struct {
	value, valueDelta []byte
	dictionary        *record.Dictionary
	encoded           encodedValue
}

// matches reports whether encoding event now would give the predicted result.
func (p *predictedPut) matches(event *kv.Event, dictionary *record.Dictionary) bool {
	return p.dictionary == dictionary && bytes.Equal(p.value, event.Current.Value) && bytes.Equal(p.valueDelta, event.Delta)
}

// prefetchTable holds the result of the last Prefetch until the next Publish.
type prefetchTable struct {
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
	t.entries = t.entries[:0]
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
	table.entries = slices.Grow(table.entries, keyCount)[:keyCount]
	w.encoder.indexDictionary(w.getDictionary())
	load := func(start, end int) error {
		encoder := prefetchEncoders.Get().(*valueEncoder)
		defer prefetchEncoders.Put(encoder)
		encoder.shareDictionary(&w.encoder)
		for ; start < end && table.loadedBytes.Load() < maxPrefetchBytes; start += touchCount {
			if err := w.prefetchKeys(&query, start, min(start+touchCount, end), encoder); err != nil {
				return err
			}
		}
		return nil
	}
	if runClaims(w.countWorkers(keyCount), keyCount, load) != nil {
		return // Get reports it.
	}
	for position, key := range slices.Backward(query.Keys) {
		table.positions[xxh3.Hash(key)] = position
	}
}

// prefetchKeys fills the entries in [start, end), which are at most touchCount.
func (w *writer) prefetchKeys(query *storage.PrefetchQuery, start, end int, encoder *valueEncoder) error {
	var cursors [touchCount]index.Cursor
	var addresses [touchCount]record.Address
	w.tree.FindCursors(query.Keys[start:end], cursors[:end-start])
	for position := range end - start {
		addresses[position] = w.getLinkAddress(cursors[position].GetHead())
	}
	w.files.touchRecords(addresses[:end-start])
	for position := start; position < end && w.prefetched.loadedBytes.Load() < maxPrefetchBytes; position++ {
		entry := &w.prefetched.entries[position]
		if err := w.loadCurrent(addresses[position-start], query.WithValues, &entry.newest, &entry.version); err != nil {
			return err
		}
		entry.key, entry.cursor = query.Keys[position], cursors[position-start]
		if query.PredictPut != nil {
			if value, valueDelta := query.PredictPut(position, &entry.version); value != nil {
				entry.encodePrediction(value, valueDelta, w.getDictionary(), encoder)
			}
		}
		w.prefetched.loadedBytes.Add(int64(len(entry.version.Value) + len(entry.predicted.value)))
	}
	return nil
}

func (k *prefetchedKey) encodePrediction(value, valueDelta []byte, dictionary *record.Dictionary, encoder *valueEncoder) {
	event := kv.Event{Current: kv.KeyValue{Value: value}, Previous: k.version, Delta: valueDelta}
	encoded := encoder.encodePut(&k.newest, &event, dictionary)
	encoded.payload = encoder.detachPayload(encoded.payload)
	k.predicted = predictedPut{value: value, valueDelta: valueDelta, dictionary: dictionary, encoded: encoded}
}

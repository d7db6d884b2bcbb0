package segment

import (
	"bytes"
	"runtime"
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

// maxRetainedPrefetchCount bounds the memory that a large Prefetch leaves for reuse.
const maxRetainedPrefetchCount = 1024

// prefetchedKey is the state of one key, with its current version if it is live.
type prefetchedKey struct {
	isLoaded, omitsValue bool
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

// prefetchTable is the result of Prefetch or PrepareKeys.
type prefetchTable struct {
	engine       *Engine
	query        storage.PrefetchQuery
	baseRevision kv.Revision
	// entries has an element for each key of query.
	entries        []prefetchedKey
	remainingBytes atomic.Int64
	// lastPosition is that of the last key that findPosition found.
	lastPosition int
	// positions maps the hash of a key to its entry. It is built when a key is first used out of order.
	positions map[uint64]int
}

var (
	prefetchTables   = sync.Pool{New: func() any { return new(prefetchTable) }}
	prefetchEncoders = sync.Pool{New: func() any { return new(valueEncoder) }}
)

// findPosition returns an index of key in the query, or -1.
func (t *prefetchTable) findPosition(key []byte) int {
	keys := t.query.Keys
	for position := t.lastPosition; position < min(t.lastPosition+2, len(keys)); position++ {
		if bytes.Equal(keys[position], key) {
			t.lastPosition = position
			return position
		}
	}
	if t.positions == nil {
		t.positions = make(map[uint64]int, len(keys))
		for position, announced := range slices.Backward(keys) {
			t.positions[xxh3.Hash(announced)] = position
		}
	}
	position, isFound := t.positions[xxh3.Hash(key)]
	if !isFound || !bytes.Equal(keys[position], key) {
		return -1
	}
	t.lastPosition = position
	return position
}

// findPrefetchedKey returns nil unless key is prefetched and its next record still links to the prefetched one.
func (w *writer) findPrefetchedKey(key []byte) *prefetchedKey {
	if w.prefetched == nil {
		return nil
	}
	position := w.prefetched.findPosition(key)
	if position < 0 || !w.prefetched.entries[position].isLoaded {
		return nil
	}
	entry := &w.prefetched.entries[position]
	w.tree.RefreshCursor(&entry.cursor, key)
	if getLinkAddress(entry.cursor.GetHead(), w.retention.BaseRevision) != entry.newest.Address {
		return nil
	}
	return entry
}

func (w *writer) releasePrefetchTable() {
	table := w.prefetched
	w.prefetched = nil
	if table != nil && cap(table.entries) <= maxRetainedPrefetchCount {
		clear(table.entries)
		*table = prefetchTable{entries: table.entries[:0]}
		prefetchTables.Put(table)
	}
}

// Prefetch implements storage.Writer.
func (w *writer) Prefetch(query storage.PrefetchQuery) {
	w.releasePrefetchTable()
	w.prefetched = w.loadTable(query, w.engine.options.Memory.GetBytes(membudget.ApplyValues))
}

// PrepareKeys implements storage.KeyPreparer.
func (v *view) PrepareKeys(query storage.PrefetchQuery, maxValueBytes int) storage.PreparedKeys {
	return v.loadTable(query, maxValueBytes)
}

// AdoptKeys implements storage.Writer.
func (w *writer) AdoptKeys(prepared storage.PreparedKeys) {
	w.releasePrefetchTable()
	table, isTable := prepared.(*prefetchTable)
	if !isTable || table.engine != w.engine {
		return
	}
	w.prefetched = table
	// The index slots are in another core's cache. These loads overlap, whereas each would stall the write of its key.
	var sum record.Address
	for position := range table.entries {
		sum += table.entries[position].cursor.GetHead().Address
	}
	runtime.KeepAlive(sum)
}

// loadTable loads the newest versions of the keys of query, which can be newer than r.
func (r *reader) loadTable(query storage.PrefetchQuery, maxValueBytes int) *prefetchTable {
	table, keyCount := prefetchTables.Get().(*prefetchTable), len(query.Keys)
	table.engine, table.query, table.entries = r.engine, query, slices.Grow(table.entries, keyCount)[:keyCount]
	table.baseRevision = kv.Revision(r.engine.sharedBaseRevision.Load())
	table.remainingBytes.Store(int64(maxValueBytes))
	workerCount := r.countWorkers(keyCount)
	// The writer repeats a failed read, and reports its error.
	if workerCount == 1 {
		_ = catchFault(func() error { return r.loadEntries(table, 0, keyCount) })
	} else {
		_ = runClaims(workerCount, keyCount, func(start, end int) error { return r.loadEntries(table, start, end) })
	}
	return table
}

// loadEntries fills the entries in [start, end), until the current and predicted values use up table.remainingBytes.
func (r *reader) loadEntries(table *prefetchTable, start, end int) error {
	encoder := prefetchEncoders.Get().(*valueEncoder)
	defer prefetchEncoders.Put(encoder)
	encoder.indexes = r.engine.encoder.indexes
	var cursors [touchCount]index.Cursor
	var addresses [touchCount]record.Address
	for ; start < end && table.remainingBytes.Load() > 0; start += touchCount {
		count := min(end-start, touchCount)
		r.keys.FindCursors(table.query.Keys[start:start+count], cursors[:count])
		for offset := range count {
			table.entries[start+offset].cursor = cursors[offset]
			addresses[offset] = getLinkAddress(cursors[offset].GetHead(), table.baseRevision)
		}
		r.files.touchRecords(addresses[:count])
		for offset, address := range addresses[:count] {
			err := r.loadEntry(table, start+offset, address)
			if err != nil || !table.entries[start+offset].isLoaded {
				return err
			}
			r.predictPut(table, start+offset, encoder)
		}
	}
	return nil
}

// loadEntry loads the record at address, which can be zero, unless its value exceeds table.remainingBytes.
func (r *reader) loadEntry(table *prefetchTable, position int, address record.Address) (err error) {
	entry, withValue := &table.entries[position], table.query.WithValues
	if address != 0 {
		err = r.files.readRecord(address, &entry.newest)
	}
	if err == nil && table.canOmitValue(position) {
		entry.version, entry.isLoaded, entry.omitsValue = describeVersion(&entry.newest), true, true
		entry.version.Key = table.query.Keys[position]
		return nil
	}
	if err != nil || withValue && table.remainingBytes.Add(-int64(entry.newest.ValueBytes)) < 0 {
		return err
	}
	if isLive(&entry.newest) {
		entry.version, err = r.files.loadPut(&entry.newest, withValue, &r.engine.hotValues, allocateOnHeap)
	}
	entry.isLoaded = err == nil
	return err
}

// canOmitValue asks the query, if the next record of the key at position can be a delta.
func (t *prefetchTable) canOmitValue(position int) bool {
	entry := &t.entries[position]
	head := entry.cursor.GetHead()
	return t.query.OmitValues != nil && (head.ValueHash != 0 || t.query.OmitsUnhashed) &&
		head.Address == entry.newest.Address && computeDeltaDepth(&entry.newest, t.baseRevision) > 0 &&
		t.query.OmitValues(position, entry.newest.Revision, head.ValueHash)
}

func (r *reader) predictPut(table *prefetchTable, position int, encoder *valueEncoder) {
	entry := &table.entries[position]
	if table.query.PredictPut == nil || entry.omitsValue {
		return
	}
	value, valueDelta := table.query.PredictPut(position, &entry.version)
	if value == nil {
		return
	}
	table.remainingBytes.Add(-int64(len(value)))
	event := kv.Event{Current: kv.KeyValue{Value: value}, Previous: entry.version, Delta: valueDelta}
	deltaDepth, dictionary := computeDeltaDepth(&entry.newest, table.baseRevision), r.getDictionary()
	encoded := encoder.encodePut(&event, deltaDepth, dictionary)
	encoded.payload = encoder.detachPayload(encoded.payload)
	entry.predicted = predictedPut{value: value, valueDelta: valueDelta, deltaDepth: deltaDepth, dictionary: dictionary, encoded: encoded}
}

package segment

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// maxRetainedPrefetchCount bounds the memory that a large Prefetch leaves for reuse.
	maxRetainedPrefetchCount = 1024
	// maxRequestedRecordCount bounds the reads that one Prefetch queues on the disk ahead of its workers.
	maxRequestedRecordCount = 256
)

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
			if position > t.lastPosition {
				t.prefetchEntriesAfter(position)
			}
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

// prefetchEntriesAfter prefetches what the writer reads for the next two keys, which another processor has loaded.
func (t *prefetchTable) prefetchEntriesAfter(position int) {
	if position+2 < len(t.entries) {
		cpucache.PrefetchValue(&t.entries[position+2])
		cpucache.PrefetchSlice(t.query.Keys[position+2])
	}
	if position+1 < len(t.entries) {
		next := &t.entries[position+1]
		cpucache.PrefetchSlice(next.version.Key)
		cpucache.PrefetchBytes(next.predicted.encoded.payload, prefetchedRecordBytes)
	}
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
	if w.prefetched != nil {
		w.prefetched.releaseTable()
		w.prefetched = nil
	}
}

func (t *prefetchTable) releaseTable() {
	if cap(t.entries) <= maxRetainedPrefetchCount {
		clear(t.entries)
		*t = prefetchTable{entries: t.entries[:0]}
		prefetchTables.Put(t)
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
	if keyCount > prefetchGroupSize && r.engine.IsCold() {
		_ = catchFault(func() error { return r.requestRecords(query.Keys[:min(keyCount, maxRequestedRecordCount)]) })
	}
	// With overlapping cache misses, a key takes half the time of another task. Each worker takes whole groups.
	workerCount := r.countWorkers(keyCount / 2)
	// The writer repeats a failed read, and reports its error.
	if workerCount == 1 {
		_ = catchFault(func() error { return r.loadEntries(table, 0, keyCount) })
	} else {
		_ = runClaims(workerCount, (keyCount+prefetchGroupSize-1)/prefetchGroupSize, func(start, end int) error {
			return r.loadEntries(table, start*prefetchGroupSize, min(end*prefetchGroupSize, keyCount))
		})
	}
	return table
}

// requestRecords starts reading the newest records of keys from the disk.
func (r *reader) requestRecords(keys [][]byte) (err error) {
	for index := 0; index < len(keys) && err == nil; index++ {
		if head := r.keys.GetHead(keys[index]); head.IsLive {
			_, err = r.files.prefetchRecord(head.Address)
		}
	}
	return err
}

// loadEntries fills the entries in [start, end), until the current and predicted values use up table.remainingBytes.
// Each step takes a group of keys and prefetches for the next step, so that their cache misses overlap.
func (r *reader) loadEntries(table *prefetchTable, start, end int) (err error) {
	encoder, decoder := prefetchEncoders.Get().(*valueEncoder), valueDecoders.Get().(*valueDecoder)
	defer func() {
		decoder.resetChains(prefetchGroupSize)
		prefetchEncoders.Put(encoder)
		valueDecoders.Put(decoder)
	}()
	encoder.indexes = r.engine.encoder.indexes
	for ; start < end && err == nil && table.remainingBytes.Load() > 0; start += prefetchGroupSize {
		chains := decoder.chains[:min(end-start, prefetchGroupSize)]
		decoder.resetChains(len(chains))
		if err = r.readChains(table, start, chains); err != nil {
			break
		}
		chains[0].prefetchBase()
		for offset := range chains {
			if offset+1 < len(chains) {
				chains[offset+1].prefetchBase()
			}
			err = table.buildVersion(start+offset, decoder, &chains[offset])
			if err != nil || !table.entries[start+offset].isLoaded {
				return err
			}
			r.predictPut(table, start+offset, encoder)
		}
	}
	return err
}

// readChains finds the keys of the entries from start on, one for each of chains. It reads their newest records, and
// the chains of those whose values are needed.
func (r *reader) readChains(table *prefetchTable, start int, chains []deltaChain) (err error) {
	entries, cache := table.entries[start:start+len(chains)], &r.engine.hotValues
	var cursors [prefetchGroupSize]index.Cursor
	var locations [prefetchGroupSize]recordLocation
	cpucache.PrefetchSlice(entries)
	r.keys.FindCursors(table.query.Keys[start:start+len(entries)], cursors[:len(entries)])
	for offset := 0; offset < len(entries) && err == nil; offset++ {
		entries[offset].cursor = cursors[offset]
		if address := getLinkAddress(cursors[offset].GetHead(), table.baseRevision); address != 0 {
			locations[offset], err = r.files.prefetchRecord(address)
			cpucache.PrefetchValue(cache.getSlot(address))
		}
	}
	for offset := range entries {
		if location := &locations[offset]; location.requestedEnd != 0 {
			location.requestedEnd = location.file.continueFrame(location.offset, location.requestedEnd)
		}
	}
	for offset := 0; offset < len(entries) && err == nil; offset++ {
		entry := &entries[offset]
		if locations[offset].file != nil {
			err = locations[offset].readRecord(&entry.newest)
		}
		entry.omitsValue = err == nil && table.canOmitValue(start+offset)
		if err != nil || entry.omitsValue || !table.query.WithValues || !isLive(&entry.newest) {
			continue
		}
		if entry.version.Value = cache.getValue(entry.newest.Address); entry.version.Value != nil {
			chains[offset].base = entry.version.Value
		} else {
			err = r.files.extendChain(&chains[offset], &entry.newest, nil)
		}
	}
	if err != nil {
		return err
	}
	return r.files.completeChains(chains, nil)
}

// buildVersion completes the entry at position after readChains, unless its value exceeds t.remainingBytes.
func (t *prefetchTable) buildVersion(position int, decoder *valueDecoder, chain *deltaChain) (err error) {
	entry, withValue := &t.entries[position], t.query.WithValues
	switch cached := entry.version.Value; {
	case entry.omitsValue:
		entry.version = describeVersion(&entry.newest)
		entry.version.Key = t.query.Keys[position]
	case withValue && t.remainingBytes.Add(-int64(entry.newest.ValueBytes)) < 0:
		return nil
	case !isLive(&entry.newest):
	case withValue && cached == nil:
		entry.version = newKeyValue(&entry.newest, true, allocateOnHeap)
		err = decoder.applyChain(chain, entry.version.Value, entry.newest.Address)
	default:
		entry.version = newKeyValue(&entry.newest, false, allocateOnHeap)
		entry.version.Value = cached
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

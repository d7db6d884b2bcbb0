package segment

import (
	"bytes"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// maxPrefetchBytes bounds the values that Prefetch holds until the next Publish.
	maxPrefetchBytes = 32 << 20
	// These bound scannedRecords.
	maxScannedCount    = 1024
	maxScannedKeyBytes = 1 << 20
)

// currentVersion is the live version of a key, with its value, and its record.
type currentVersion struct {
	version kv.KeyValue
	put     record.Record
}

func allocateOnHeap(sizeBytes int) []byte { return make([]byte, sizeBytes) }

// loadCurrent fills output, unless key is not live.
func (w *writer) loadCurrent(key []byte, withValue bool, output *currentVersion) error {
	head := w.keys.GetHead(key)
	if !head.IsLive {
		return nil
	}
	if err := w.files.readRecord(head.Address, &output.put); err != nil {
		return err
	}
	if !withValue {
		output.version = newKeyValue(&output.put, false, allocateOnHeap)
		return nil
	}
	cached := w.hotValues.getValue(head.Address)
	output.version = newKeyValue(&output.put, cached == nil, allocateOnHeap)
	if cached != nil {
		output.version.Value = cached
		return nil
	}
	return w.files.decodeValue(&output.put, output.version.Value, nil)
}

// Prefetch implements storage.Writer.
func (w *writer) Prefetch(keys [][]byte, withValues bool) {
	workerCount := w.countWorkers(len(keys))
	if workerCount == 1 {
		return
	}
	versions := make([]currentVersion, len(keys))
	var loadedBytes atomic.Int64
	err := runWorkers(workerCount, len(keys), func(position int) error {
		if loadedBytes.Load() >= maxPrefetchBytes {
			return nil
		}
		err := w.loadCurrent(keys[position], withValues, &versions[position])
		loadedBytes.Add(int64(len(versions[position].version.Value)))
		return err
	})
	if err != nil {
		return // Get reports it.
	}
	w.prefetched = make(map[string]*currentVersion, len(keys))
	for position := range versions {
		if loaded := &versions[position]; loaded.version.Exists() {
			w.prefetched[string(loaded.version.Key)] = loaded
		}
	}
}

// Get implements storage.Reader.
func (w *writer) Get(key []byte, revision kv.Revision, withValue bool) (kv.KeyValue, error) {
	prefetched := w.prefetched[string(key)]
	if revision != w.GetRevision() || (prefetched == nil && !withValue) {
		return w.reader.Get(key, revision, withValue)
	}
	if prefetched == nil || withValue && len(prefetched.version.Value) != prefetched.put.ValueBytes {
		var loaded currentVersion
		err := w.engine.runRead(func() error { return w.loadCurrent(key, true, &loaded) })
		return loaded.version, err
	}
	version := prefetched.version
	if !withValue {
		version.Value = nil
	}
	return version, nil
}

// scannedRecords holds the current records that the writer's last scan visited, in key order. The deletion of a range
// appends their keys next, and would otherwise look up and read each one again.
type scannedRecords struct {
	puts []record.Record
	// keys holds the keys of puts, whose own slices may no longer be mapped. Those before nextIndex were taken.
	keys      []byte
	nextIndex int
	keyOffset int
}

func (s *scannedRecords) resetRecords() {
	clear(s.puts)
	*s = scannedRecords{puts: s.puts[:0], keys: s.keys[:0]}
}

// takeRecord returns the next record if it is that of key. Any other key may outdate a record, so it drops them all.
func (s *scannedRecords) takeRecord(key []byte) *record.Record {
	if s.nextIndex == len(s.puts) {
		return nil
	}
	put := &s.puts[s.nextIndex]
	keyEnd := s.keyOffset + put.GetKeyBytes()
	if !bytes.Equal(key, s.keys[s.keyOffset:keyEnd]) {
		s.resetRecords()
		return nil
	}
	s.nextIndex, s.keyOffset = s.nextIndex+1, keyEnd
	return put
}

// ScanKeys implements storage.Reader.
func (w *writer) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	scanned := &w.scanned
	scanned.resetRecords()
	return w.scanVersions(query, func(task *loadTask) bool {
		if query.Revision == w.GetRevision() && len(scanned.puts) < maxScannedCount && len(scanned.keys) < maxScannedKeyBytes {
			scanned.puts, scanned.keys = append(scanned.puts, task.put), append(scanned.keys, task.event.Current.Key...)
		}
		return visit(&task.event.Current)
	})
}

// takePrevious returns the record that the next event of key links to, or the zero value, and drops the key's
// prefetched version. Only the fields that are not slices may be used.
func (w *writer) takePrevious(key []byte) (previous record.Record, err error) {
	scanned := w.scanned.takeRecord(key)
	if prefetched := w.prefetched[string(key)]; prefetched != nil {
		delete(w.prefetched, string(key))
		return prefetched.put, nil
	}
	if scanned != nil {
		return *scanned, nil
	}
	// A tombstone at or below the base revision is ignored, so the link does not depend on whether it is pruned yet.
	if head := w.keys.GetHead(key); head.IsLive || head.Revision > w.retention.BaseRevision {
		err = w.engine.runRead(func() error { return w.files.readRecord(head.Address, &previous) })
	}
	return previous, err
}

package segment

import (
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxPrefetchBytes bounds the values that Prefetch holds until the next Publish.
const maxPrefetchBytes = 32 << 20

// currentVersion is the live version of a key, with its value, and its record.
type currentVersion struct {
	version kv.KeyValue
	put     record.Record
}

func allocateOnHeap(sizeBytes int) []byte { return make([]byte, sizeBytes) }

// loadCurrent fills output, unless key is not live.
func (w *writer) loadCurrent(key []byte, output *currentVersion) error {
	head := w.keys.GetHead(key)
	if !head.IsLive {
		return nil
	}
	if err := w.files.readRecord(head.Address, &output.put); err != nil {
		return err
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
func (w *writer) Prefetch(keys [][]byte) {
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
		err := w.loadCurrent(keys[position], &versions[position])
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
	if prefetched == nil {
		var loaded currentVersion
		err := w.engine.runRead(func() error { return w.loadCurrent(key, &loaded) })
		return loaded.version, err
	}
	version := prefetched.version
	if !withValue {
		version.Value = nil
	}
	return version, nil
}

// takePrevious returns the record that the next event of key links to, or the zero value, and drops the key's
// prefetched version. Only the fields that are not slices may be used.
func (w *writer) takePrevious(key []byte) (previous record.Record, err error) {
	if prefetched := w.prefetched[string(key)]; prefetched != nil {
		delete(w.prefetched, string(key))
		return prefetched.put, nil
	}
	// A tombstone at or below the base revision is ignored, so the link does not depend on whether it is pruned yet.
	if head := w.keys.GetHead(key); head.IsLive || head.Revision > w.retention.BaseRevision {
		err = w.engine.runRead(func() error { return w.files.readRecord(head.Address, &previous) })
	}
	return previous, err
}

package segment

import (
	"bytes"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// maxPrefetchBytes bounds the values that Prefetch holds until the next Publish.
	maxPrefetchBytes = 32 << 20
	// The cache holds at most 2^hotValueBits values of at most maxHotValueBytes.
	hotValueBits     = 12
	maxHotValueBytes = 16 << 10
	// A key is hot if it is updated again within this many revisions.
	hotRevisionCount = 2 << hotValueBits
)

// valueCache holds the current values of hot keys by address. They have the longest delta chains, and are the
// likeliest to be read by the next write.
type valueCache [1 << hotValueBits]cachedValue

type cachedValue struct {
	address record.Address
	value   []byte
}

func (c *valueCache) getEntry(address record.Address) *cachedValue {
	return &c[uint64(address)*0x9E3779B97F4A7C15>>(64-hotValueBits)]
}

// replaceValue forgets the value of previous, and remembers that of its successor if the key is hot. The value is
// copied, because the caller's slice can be part of a much larger buffer.
func (c *valueCache) replaceValue(previous, successor *record.Record, value []byte) {
	if entry := c.getEntry(previous.Address); entry.address == previous.Address {
		*entry = cachedValue{}
	}
	if successor.Revision-previous.Revision <= hotRevisionCount && len(value) <= maxHotValueBytes {
		*c.getEntry(successor.Address) = cachedValue{address: successor.Address, value: bytes.Clone(value)}
	}
}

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
	cached := w.hotValues.getEntry(head.Address)
	output.version = newKeyValue(&output.put, cached.address != head.Address, allocateOnHeap)
	if cached.address == head.Address {
		output.version.Value = cached.value
		return nil
	}
	return w.files.decodeValue(&output.put, output.version.Value)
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

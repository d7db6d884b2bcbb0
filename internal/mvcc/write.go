package mvcc

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// A revision is published without its events if they exceed maxChangeBytes, or if those of the same Apply call exceed
// changeBuffer.maxBufferedBytes. Watchers then read them from storage.
const maxChangeBytes = 8 << 20

// maxRetainedEventCount bounds the memory that a large Apply call leaves for reuse.
const maxRetainedEventCount = 8192

// changeBuffer collects the changes of one Apply call for the observer.
type changeBuffer struct {
	// observer may be nil.
	observer Observer
	changes  []kv.Change
	// events backs the Events of changes.
	events                          []kv.Event
	bufferedBytes, maxBufferedBytes int
	omittedValueCount               int64
	putCount, deleteCount           int64

	// The revision being written. isOversized is set in advance once the buffer is full: deletions then need no values.
	isOpen          bool
	isOversized     bool
	firstEventIndex int
	changeBytes     int
	// event is passed to the engine. As a local variable it would be allocated for each write.
	event kv.Event
}

func (b *changeBuffer) resetChanges() {
	if max(cap(b.changes), cap(b.events)) > maxRetainedEventCount {
		b.changes, b.events = nil, nil
	}
	clear(b.changes)
	clear(b.events)
	*b = changeBuffer{observer: b.observer, maxBufferedBytes: b.maxBufferedBytes, changes: b.changes[:0], events: b.events[:0]}
}

func (b *changeBuffer) openChange(header kv.RevisionHeader) {
	b.changes = append(b.changes, kv.Change{RevisionHeader: header})
	b.isOpen, b.firstEventIndex = true, len(b.events)
}

func (b *changeBuffer) bufferEvent() {
	if b.isOversized {
		b.omitEvent(&b.event)
		return
	}
	b.events = append(b.events, b.event)
	b.changeBytes += getSizeBytes(&b.event.Current) + getSizeBytes(&b.event.Previous)
	if b.changeBytes > maxChangeBytes || b.bufferedBytes+b.changeBytes > b.maxBufferedBytes {
		for index := b.firstEventIndex; index < len(b.events); index++ {
			b.omitEvent(&b.events[index])
		}
		if b.bufferedBytes+b.changeBytes > b.maxBufferedBytes {
			b.bufferedBytes = b.maxBufferedBytes
		}
		clear(b.events[b.firstEventIndex:])
		b.events, b.isOversized = b.events[:b.firstEventIndex], true
	}
}

func (b *changeBuffer) omitEvent(event *kv.Event) {
	if b.observer != nil {
		b.observer.OmitEvent(event.Current.Key, event.Current.ModRevision)
	}
}

// endRevision completes the revision being written, if there is one.
func (b *changeBuffer) endRevision() {
	if b.isOpen && !b.isOversized {
		b.changes[len(b.changes)-1].Events = b.events[b.firstEventIndex:len(b.events):len(b.events)]
		b.bufferedBytes += b.changeBytes
	}
	b.isOpen, b.isOversized, b.changeBytes = false, b.bufferedBytes == b.maxBufferedBytes, 0
}

// beginRevision starts the next revision, unless one is being written. It is called for each event, so that a
// command that changes nothing consumes no revision.
func (a *applier) beginRevision(restoredFrom kv.Revision) error {
	if a.isOpen {
		return nil
	}
	a.revision++
	a.commitUnixNanos = max(a.commitUnixNanos, a.batch.UnixNanos)
	header := kv.RevisionHeader{Revision: a.revision, CommitUnixNanos: a.commitUnixNanos, RestoredFrom: restoredFrom}
	a.hash = mixHash(a.hash, int64(a.revision), a.commitUnixNanos, int64(restoredFrom))
	a.openChange(header)
	return a.engine.BeginRevision(header)
}

// putKey writes a new version of key. previous is its current version.
func (a *applier) putKey(key []byte, value *putValue, lease kv.LeaseID, previous *kv.KeyValue) error {
	if err := a.beginRevision(0); err != nil {
		return err
	}
	current := kv.KeyValue{
		Key: key, Value: value.value, Lease: lease,
		CreateRevision: previous.CreateRevision, ModRevision: a.revision, Version: previous.Version + 1,
	}
	if !previous.Exists() {
		current.CreateRevision = a.revision
	}
	return a.appendEvent(&current, previous, value)
}

// deleteVersion deletes the key whose current version is previous.
func (a *applier) deleteVersion(previous *kv.KeyValue) error {
	if err := a.beginRevision(0); err != nil {
		return err
	}
	return a.appendEvent(&kv.KeyValue{Key: previous.Key, ModRevision: a.revision}, previous, &noValue)
}

func (a *applier) appendEvent(current, previous *kv.KeyValue, value *putValue) error {
	a.event = kv.Event{Current: *current, Previous: *previous, Delta: value.valueDelta}
	if current.Exists() {
		a.event.ValueHash = value.hash
		a.putCount++
	} else {
		a.deleteCount++
	}
	if a.event.OmitsValues() {
		a.omittedValueCount++
	}
	a.hash = hashVersion(a.hash, current, value.hash)
	if current.Lease != previous.Lease {
		a.leases.MoveKey(current.Key, previous.Lease, current.Lease, a.revision)
	}
	a.bufferEvent()
	return a.engine.Append(&a.event)
}

// deleteRange deletes the live keys of a range in key order, and returns their number.
func (a *applier) deleteRange(keys kv.Range) (deletedCount int64, err error) {
	var deleteErr error
	wasOversized := a.isOversized
	query := storage.KeyQuery{Keys: keys, Revision: a.revision, WithValues: !wasOversized}
	err = a.getReader().ScanKeys(query, func(version *kv.KeyValue) bool {
		if !wasOversized && !keys.IsSingleKey() {
			// The observer retains the event. A scan reuses its buffers, but the version of a single key is a result of Get.
			clone := cloneVersion(version)
			version = &clone
		}
		deletedCount++
		deleteErr = a.deleteVersion(version)
		return deleteErr == nil && a.isOversized == wasOversized
	})
	if err = cmp.Or(err, deleteErr); err != nil || a.isOversized == wasOversized {
		return deletedCount, err
	}
	// The revision has become too large for the observer, so the remaining keys need no values.
	remainingCount, err := a.deleteRange(keys)
	return deletedCount + remainingCount, err
}

func hashVersion(hash uint64, version *kv.KeyValue, valueHash uint64) uint64 {
	return mixHash(hash, int64(xxh3.Hash(version.Key)), int64(valueHash),
		int64(version.CreateRevision), int64(version.ModRevision), version.Version, int64(version.Lease))
}

// mixHash folds values into hash. Each step is a bijection, so hashes that differ stay different under equal input.
func mixHash(hash uint64, values ...int64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	for _, value := range values {
		hash = (hash^uint64(value))*oddMultiplier + 1
		hash ^= hash >> 32
	}
	return hash
}

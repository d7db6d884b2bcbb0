package lease

import (
	"bytes"
	"cmp"
	"container/heap"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Table holds the leases. LoadLeases must precede its first modification.
type Table struct {
	// mutex guards byID, memoryBytes, and the deadline and keys of each lease.
	mutex sync.RWMutex
	byID  map[kv.LeaseID]*Lease
	// memoryBytes is the sum of measureMemory.
	memoryBytes int
	// Each lease is in one of the queues.
	started, unstarted queue
	records            recordList
	// cursorMutex guards keySet.cursors among the readers of mutex.
	cursorMutex sync.Mutex
}

func (t *Table) getQueue(l *Lease) *queue {
	if l.Sequence == 0 {
		return &t.started
	}
	return &t.unstarted
}

// LoadLeases replaces the table with the leases of records, and attaches the leased keys of engine.
func (t *Table) LoadLeases(records []Record, engine storage.Engine) error {
	byID, leases := make(map[kv.LeaseID]*Lease, len(records)), make([]*Lease, len(records))
	for index, record := range records {
		leases[index] = &Lease{Record: record, ObservedRevision: engine.GetRevision(), recordIndex: index}
		byID[record.ID] = leases[index]
	}
	if len(byID) < len(records) {
		return fmt.Errorf("%d leases have only %d distinct ids: %w", len(records), len(byID), storage.ErrCorrupt)
	}
	var unknownErr error
	err := engine.ScanLeasedKeys(func(key []byte, id kv.LeaseID) {
		if l := byID[id]; l != nil {
			l.keys.addKey(key)
		} else {
			unknownErr = fmt.Errorf("key %q has unknown lease %x: %w", key, id, storage.ErrCorrupt)
		}
	})
	if err := cmp.Or(err, unknownErr); err != nil {
		return fmt.Errorf("load leased keys: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID, t.started, t.unstarted, t.memoryBytes = byID, nil, nil, 0
	t.records = recordList{Snapshot: NewSnapshot(records)}
	for _, l := range leases {
		t.memoryBytes += l.measureMemory()
		heap.Push(t.getQueue(l), l)
	}
	return nil
}

// HasLease reports whether a lease with id exists.
func (t *Table) HasLease(id kv.LeaseID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byID[id] != nil
}

// HasLeaseEnded reports whether version had a lease that no longer exists. A later lease can have the same id.
func (t *Table) HasLeaseEnded(version *kv.KeyValue) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	l := t.byID[version.Lease]
	return version.Lease != 0 && (l == nil || l.GrantRevision >= version.ModRevision)
}

// HasKeyIn reports whether a key of the range is attached to a lease.
func (t *Table) HasKeyIn(keys kv.Range) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, l := range t.byID {
		for _, key := range l.keys.iterateEntries() {
			if keys.Contains(key) {
				return true
			}
		}
	}
	return false
}

// AddLease adds l, whose id is not in the table.
func (t *Table) AddLease(l *Lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[l.ID], l.recordIndex = l, t.records.appendRecord(l.Record)
	t.memoryBytes += l.measureMemory()
	heap.Push(t.getQueue(l), l)
}

// RemoveLease removes l, which keeps its keys.
func (t *Table) RemoveLease(l *Lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[t.records.removeRecord(l.recordIndex)].recordIndex = l.recordIndex
	delete(t.byID, l.ID)
	t.memoryBytes -= l.measureMemory()
	heap.Remove(t.getQueue(l), l.queueIndex)
}

// SetTimer replaces the timer of l, which is in the table.
func (t *Table) SetTimer(l *Lease, timer Timer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	heap.Remove(t.getQueue(l), l.queueIndex)
	l.Timer = timer
	t.records.setRecord(l.recordIndex, l.Record)
	heap.Push(t.getQueue(l), l)
}

// StartLeases starts the timers of the grants and renewals up to maxSequence.
func (t *Table) StartLeases(maxSequence int64, now time.Duration) {
	for len(t.unstarted) > 0 && t.unstarted[0].Sequence <= maxSequence {
		l := t.unstarted[0]
		t.SetTimer(l, StartTimer(l.TTLSeconds, now))
	}
}

// MoveKey detaches key from one lease and attaches it to another in revision. An id that is not in the table stands for none.
func (t *Table) MoveKey(key []byte, fromID, toID kv.LeaseID, revision kv.Revision) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	from, to := t.byID[fromID], t.byID[toID]
	if from != nil {
		t.memoryBytes -= from.measureMemory()
		from.keys.removeKey(key)
		from.recordDetachedKey(key, revision)
		t.memoryBytes += from.measureMemory()
	}
	if to != nil {
		to.keys.addKey(key)
		t.memoryBytes += keyOverheadBytes + len(key)
	}
}

// DescribeLease returns a copy of a lease, and with withKeys its keys in no particular order.
func (t *Table) DescribeLease(id kv.LeaseID, withKeys bool) (description Lease, keys []string, isFound bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	l := t.byID[id]
	if l == nil {
		return Lease{}, nil, false
	}
	if withKeys {
		keys = l.ListKeys()
	}
	return Lease{Record: l.Record, ObservedRevision: l.ObservedRevision}, keys, true
}

// ListIDs returns the ids of all leases in no particular order.
func (t *Table) ListIDs() []kv.LeaseID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.byID))
}

// CountLeases returns the number of leases.
func (t *Table) CountLeases() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.byID)
}

// CountLeaseKeys returns the number of keys that are attached to the lease with id.
func (t *Table) CountLeaseKeys(id kv.LeaseID) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	l := t.byID[id]
	if l == nil {
		return 0
	}
	return l.CountKeys()
}

// MeasureLeaseKeys returns the number and the total length of the keys that are attached to the lease with id.
func (t *Table) MeasureLeaseKeys(id kv.LeaseID) (keyCount, keyBytes int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if l := t.byID[id]; l != nil {
		return l.keys.keyCount, l.keys.keyBytes
	}
	return 0, 0
}

// GetMemoryBytes estimates the memory of the leases and of their copies of keys.
func (t *Table) GetMemoryBytes() int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return int64(t.memoryBytes)
}

// GetLease returns the lease with id, or nil.
func (t *Table) GetLease(id kv.LeaseID) *Lease { return t.byID[id] }

// CaptureSnapshot returns the records of all leases. It copies one pointer for every pageRecordCount of them.
func (t *Table) CaptureSnapshot() Snapshot { return t.records.captureSnapshot() }

// HasUnstartedLeases reports whether a timer waits for StartLeases.
func (t *Table) HasUnstartedLeases() bool { return len(t.unstarted) > 0 }

// FindOverdueLease returns the next lease to expire, or nil if every deadline is after now.
func (t *Table) FindOverdueLease(now time.Duration) *Lease {
	if len(t.started) == 0 || t.started[0].Deadline > now {
		return nil
	}
	return t.started[0]
}

// ListExpiringKeys returns copies of the keys whose lease has a deadline in (start, end]. It stops after maxWork leases
// plus keys. Only the apply goroutine may call it.
func (t *Table) ListExpiringKeys(start, end time.Duration, maxWork int) (keys [][]byte) {
	for pending := []int{0}; len(pending) > 0 && len(keys) < maxWork; pending = pending[1:] {
		index := pending[0]
		if index >= len(t.started) || t.started[index].Deadline > end {
			continue
		}
		// These are the children in the heap.
		pending, maxWork = append(pending, 2*index+1, 2*index+2), maxWork-1
		if t.started[index].Deadline <= start {
			continue
		}
		for _, key := range t.started[index].keys.iterateEntries() {
			if len(keys) >= maxWork {
				return keys
			}
			keys = append(keys, bytes.Clone(key))
		}
	}
	return keys
}

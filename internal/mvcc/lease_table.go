package mvcc

import (
	"cmp"
	"container/heap"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Estimates of memory.
const (
	// leaseBytes covers a lease, its entries in the table, and its encoding in a checkpoint.
	leaseBytes = 256
	// keySetBytes is the size of the smallest lease.keys, and keyOverheadBytes that of an entry without its key.
	keySetBytes      = 256
	keyOverheadBytes = 48
)

type lease struct {
	id         kv.LeaseID
	ttlSeconds int64
	// grantRevision was current at the grant. It is zero for a lease that was copied, or granted before cluster version 3.
	grantRevision kv.Revision
	// observedRevision is a revision by which this process has seen the lease. It is not encoded and differs between
	// members, so no result of Apply may depend on it.
	observedRevision kv.Revision
	leaseTimer
	// keys is not part of the encoded state: it is rebuilt from the engine.
	keys       map[string]struct{}
	queueIndex int
}

// leaseTimer is the result of a grant or renewal.
type leaseTimer struct {
	// deadline is on the state machine's clock. It is the maximum until the timer starts.
	deadline time.Duration
	// sequence is the summary.leaseSequence whose commit notice starts the timer, or zero once it has started.
	sequence int64
}

func startTimer(ttlSeconds int64, now time.Duration) leaseTimer {
	return leaseTimer{deadline: now + min(time.Duration(ttlSeconds)*time.Second, math.MaxInt64-now)}
}

// attachKey takes a key that is not attached, and returns the growth of measureMemory.
func (l *lease) attachKey(key []byte) (addedBytes int) {
	if l.keys == nil {
		l.keys, addedBytes = map[string]struct{}{}, keySetBytes
	}
	l.keys[string(key)] = struct{}{}
	return addedBytes + keyOverheadBytes + len(key)
}

func (l *lease) measureMemory() int {
	totalBytes := leaseBytes
	if l.keys != nil {
		totalBytes += keySetBytes
	}
	for key := range l.keys {
		totalBytes += keyOverheadBytes + len(key)
	}
	return totalBytes
}

// getKeySpan returns the smallest range that contains the lease's keys, of which there is at least one.
func (l *lease) getKeySpan() kv.Range {
	var first, last string
	for key := range l.keys {
		first, last = min(cmp.Or(first, key), key), max(last, key)
	}
	return kv.Range{Start: []byte(first), End: getNextKey([]byte(last))}
}

// leaseTable holds the leases. Only the apply goroutine modifies it, so that goroutine reads it without the mutex.
type leaseTable struct {
	// mutex guards byID, memoryBytes, and the deadline and keys of each lease.
	mutex sync.RWMutex
	byID  map[kv.LeaseID]*lease
	// memoryBytes is the sum of measureMemory.
	memoryBytes int
	// Each lease is in one of the queues.
	started, unstarted leaseQueue
}

func (t *leaseTable) getQueue(l *lease) *leaseQueue {
	if l.sequence == 0 {
		return &t.started
	}
	return &t.unstarted
}

// loadLeases replaces the table with leases, and attaches the leased keys of engine.
func (t *leaseTable) loadLeases(leases []*lease, engine storage.Engine) error {
	byID := make(map[kv.LeaseID]*lease, len(leases))
	for _, l := range leases {
		byID[l.id], l.observedRevision = l, engine.GetRevision()
	}
	var unknownErr error
	err := engine.ScanLeasedKeys(func(key []byte, id kv.LeaseID) {
		if l := byID[id]; l != nil {
			l.attachKey(key)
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
	for _, l := range leases {
		t.memoryBytes += l.measureMemory()
		heap.Push(t.getQueue(l), l)
	}
	return nil
}

func (t *leaseTable) hasLease(id kv.LeaseID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byID[id] != nil
}

// hasLeaseEnded reports whether version had a lease that no longer exists. A later lease can have the same id.
func (t *leaseTable) hasLeaseEnded(version *kv.KeyValue) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	l := t.byID[version.Lease]
	return version.Lease != 0 && (l == nil || l.grantRevision >= version.ModRevision)
}

// hasKeyIn reports whether a key of the range is attached to a lease.
func (t *leaseTable) hasKeyIn(keys kv.Range) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, l := range t.byID {
		for key := range l.keys {
			if keys.Contains([]byte(key)) {
				return true
			}
		}
	}
	return false
}

func (t *leaseTable) addLease(l *lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[l.id] = l
	t.memoryBytes += l.measureMemory()
	heap.Push(t.getQueue(l), l)
}

func (t *leaseTable) removeLease(l *lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byID, l.id)
	t.memoryBytes -= l.measureMemory()
	heap.Remove(t.getQueue(l), l.queueIndex)
}

func (t *leaseTable) setTimer(l *lease, timer leaseTimer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	heap.Remove(t.getQueue(l), l.queueIndex)
	l.leaseTimer = timer
	heap.Push(t.getQueue(l), l)
}

// startLeases starts the timers of the grants and renewals up to maxSequence.
func (t *leaseTable) startLeases(maxSequence int64, now time.Duration) {
	for len(t.unstarted) > 0 && t.unstarted[0].sequence <= maxSequence {
		l := t.unstarted[0]
		t.setTimer(l, startTimer(l.ttlSeconds, now))
	}
}

// moveKey detaches key from one lease and attaches it to another. An id that is not in the table stands for none.
func (t *leaseTable) moveKey(key []byte, fromID, toID kv.LeaseID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	from, to := t.byID[fromID], t.byID[toID]
	if from != nil {
		delete(from.keys, string(key))
		t.memoryBytes -= keyOverheadBytes + len(key)
	}
	if to != nil {
		t.memoryBytes += to.attachKey(key)
	}
}

// describeLease returns a copy of a lease, and with withKeys its keys in no particular order.
func (t *leaseTable) describeLease(id kv.LeaseID, withKeys bool) (description lease, keys []string, isFound bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	l := t.byID[id]
	if l == nil {
		return lease{}, nil, false
	}
	if withKeys {
		keys = slices.AppendSeq(make([]string, 0, len(l.keys)), maps.Keys(l.keys))
	}
	return lease{
		id: id, ttlSeconds: l.ttlSeconds, grantRevision: l.grantRevision, observedRevision: l.observedRevision, leaseTimer: l.leaseTimer,
	}, keys, true
}

func (t *leaseTable) listIDs() []kv.LeaseID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.byID))
}

// leaseQueue is a heap in the order of start or expiry. Ties are broken by id, so that all members agree.
type leaseQueue []*lease

func (q leaseQueue) Len() int { return len(q) }

func (q leaseQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].sequence, q[j].sequence), cmp.Compare(q[i].deadline, q[j].deadline), cmp.Compare(q[i].id, q[j].id)) < 0
}

func (q leaseQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *leaseQueue) Push(element any) {
	l := element.(*lease)
	l.queueIndex = len(*q)
	*q = append(*q, l)
}

func (q *leaseQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return last
}

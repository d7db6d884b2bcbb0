// Package lease holds the leases of the state machine, their keys, and the order in which they start and expire.
//
// One goroutine, the apply goroutine, modifies a Table, and only it may call the methods that take or return a *Lease,
// CaptureSnapshot or HasUnstartedLeases. The other methods that read are safe on any goroutine.
package lease

import (
	"bytes"
	"math"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// Estimates of memory.
const (
	// leaseBytes covers a lease, its entries in the table, and its encoding in a checkpoint.
	leaseBytes = 256
	// keyOverheadBytes covers the header and the index slots of a key, and the spare capacity of its keySet.
	keyOverheadBytes = 48
)

// Lease is an entry of a Table.
type Lease struct {
	Record
	// ObservedRevision is a revision by which this process has seen the lease. It is not encoded and differs between
	// members, so no result of Apply may depend on it.
	ObservedRevision kv.Revision
	// keys is not part of the encoded state: it is rebuilt from the engine.
	keys                    keySet
	queueIndex, recordIndex int
	// detached covers the keys that have left the lease since ObservedRevision. It is nil if there are none.
	detached *keyBounds
}

// Timer is the result of a grant or renewal.
type Timer struct {
	// Deadline is on the state machine's clock. It is the maximum until the timer starts.
	Deadline time.Duration
	// Sequence numbers the grant or renewal whose commit notice starts the timer. It is zero once that has started.
	Sequence int64
}

// StartTimer returns a timer that expires ttlSeconds after now.
func StartTimer(ttlSeconds int64, now time.Duration) Timer {
	return Timer{Deadline: now + min(time.Duration(ttlSeconds)*time.Second, math.MaxInt64-now)}
}

func (l *Lease) measureMemory() int { return leaseBytes + l.keys.measureMemory() }

// GetKeySpan returns the smallest range that contains the lease's keys, of which there is at least one.
func (l *Lease) GetKeySpan() kv.Range {
	var first, last []byte
	for _, key := range l.keys.iterateEntries() {
		if first == nil || bytes.Compare(key, first) < 0 {
			first = key
		}
		if bytes.Compare(key, last) > 0 {
			last = key
		}
	}
	return kv.Range{Start: bytes.Clone(first), End: kv.NewKeyRange(bytes.Clone(last)).End}
}

// CountKeys returns the number of attached keys.
func (l *Lease) CountKeys() int { return l.keys.keyCount }

// ListKeys returns the attached keys in no particular order.
func (l *Lease) ListKeys() []string {
	keys := make([]string, 0, l.CountKeys())
	for _, key := range l.keys.iterateEntries() {
		keys = append(keys, string(key))
	}
	return keys
}

// AdoptKeys gives l, which is not in a table yet, the keys of the lease that it replaces.
func (l *Lease) AdoptKeys(replaced *Lease) { l.keys = replaced.keys }

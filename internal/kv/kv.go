// Package kv defines the data model that every layer shares: revisions, key ranges, versions and events.
//
// Byte slices in these types are immutable once they are passed to another package.
package kv

import "bytes"

// Revision numbers the changes of the whole store. It is unrelated to the Raft log index.
type Revision int64

// InitialRevision is the revision of an empty store. The first write gets InitialRevision + 1.
const InitialRevision Revision = 1

// LeaseID identifies a lease. Zero means no lease.
type LeaseID int64

// KeyValue is one version of a key. A Version of zero marks an absent or deleted key.
type KeyValue struct {
	Key            []byte
	Value          []byte
	CreateRevision Revision
	ModRevision    Revision
	Version        int64
	Lease          LeaseID
}

// Exists reports whether the key is live in this version.
func (v *KeyValue) Exists() bool { return v.Version != 0 }

// Event is one change of one key. A key has at most one event in a revision.
type Event struct {
	// Current is the new version. For a deletion, only Key and ModRevision are set.
	Current KeyValue
	// Previous is the key as of Current.ModRevision - 1. It is the zero value for a creation.
	Previous KeyValue
	// Delta optionally tells the storage engine how package delta turns Previous.Value into Current.Value. If it is
	// set, Current.Value is not part of a larger buffer.
	Delta []byte
	// ValueHash is the XXH3 of the new value, or zero if it is not known.
	ValueHash uint64
}

// OmitsValues reports whether Delta stands in place of both values.
func (e *Event) OmitsValues() bool { return len(e.Delta) > 0 && e.Current.Value == nil }

// IsDelete reports whether the event deletes its key.
func (e *Event) IsDelete() bool { return !e.Current.Exists() }

// RevisionHeader holds the attributes that all events of a revision share.
type RevisionHeader struct {
	Revision Revision
	// CommitUnixNanos never decreases from one revision to the next.
	CommitUnixNanos int64
	// RestoredFrom is the source revision if a restore wrote this revision, and zero otherwise.
	RestoredFrom Revision
}

// Change is one applied revision, as the state machine hands it to watchers.
type Change struct {
	RevisionHeader
	// Events is nil if the revision was too large to hold in memory. Its events must then be read from storage.
	Events []Event
}

// Range is the half-open key interval [Start, End). An empty End means no upper bound.
type Range struct {
	Start []byte
	End   []byte
}

// NewKeyRange returns the range that contains only key.
func NewKeyRange(key []byte) Range {
	end := make([]byte, len(key)+1)
	copy(end, key)
	return Range{Start: key, End: end}
}

// ParseRange converts etcd's key and range_end fields: an empty rangeEnd selects one key, and "\x00" every key
// from key on.
func ParseRange(key, rangeEnd []byte) Range {
	switch {
	case len(rangeEnd) == 0:
		return NewKeyRange(key)
	case len(rangeEnd) == 1 && rangeEnd[0] == 0:
		return Range{Start: key}
	default:
		return Range{Start: key, End: rangeEnd}
	}
}

// Contains reports whether key is in the range.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

// IsEmpty reports whether no key can be in the range.
func (r Range) IsEmpty() bool {
	return len(r.End) != 0 && bytes.Compare(r.Start, r.End) >= 0
}

// IsSingleKey reports whether Start is the only key that can be in the range.
func (r Range) IsSingleKey() bool {
	return len(r.End) == len(r.Start)+1 && r.End[len(r.Start)] == 0 && bytes.HasPrefix(r.End, r.Start)
}

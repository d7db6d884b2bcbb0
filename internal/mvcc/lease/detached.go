package lease

import (
	"bytes"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// maxBoundBytes limits the memory of a keyBounds, which measureMemory does not count.
const maxBoundBytes = 256

// keyBounds holds inclusive bounds of some keys, unless isUnbounded.
type keyBounds struct {
	minKey, maxKey []byte
	isUnbounded    bool
	// lastRevision is the last in which one of the keys has left its lease.
	lastRevision kv.Revision
}

func (l *Lease) recordDetachedKey(key []byte, revision kv.Revision) {
	switch bounds := l.detached; {
	case len(key) > maxBoundBytes:
		l.detached = &keyBounds{isUnbounded: true}
	case bounds == nil:
		l.detached = &keyBounds{minKey: bytes.Clone(key), maxKey: bytes.Clone(key)}
	case bytes.Compare(key, bounds.minKey) < 0:
		bounds.minKey = append(bounds.minKey[:0], key...)
	case bytes.Compare(key, bounds.maxKey) > 0:
		bounds.maxKey = append(bounds.maxKey[:0], key...)
	}
	l.detached.lastRevision = revision
}

// AreFormerKeysWithin reports whether keys certainly contains each key that the lease with id had in a revision from
// baseRevision on, and no longer has. Only those can a restore attach to it.
func (t *Table) AreFormerKeysWithin(id kv.LeaseID, keys kv.RangeSet, baseRevision kv.Revision) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	switch l := t.byID[id]; {
	case l == nil, l.ObservedRevision > max(l.GrantRevision, baseRevision):
		return false
	case l.detached == nil, l.detached.lastRevision <= baseRevision:
		return true
	default:
		index := keys.FindRange(l.detached.minKey)
		return !l.detached.isUnbounded && index >= 0 && keys[index].Contains(l.detached.maxKey)
	}
}

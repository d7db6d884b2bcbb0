package lease

import (
	"github.com/voskar-cloud/revstore/internal/kv"
)

// maxCursorCount bounds the cursors of a keySet. One with fewer keys needs none.
const maxCursorCount = 256

// rangeSetID identifies an immutable kv.RangeSet.
type rangeSetID struct {
	first      *kv.Range
	rangeCount int
}

// AreKeysWithin implements auth.Leases. Each put and renewal with a lease calls it, so it visits no key if one range of
// keys covers the lease's bounds, and otherwise only those that it has not visited for keys, which must never change.
func (t *Table) AreKeysWithin(id kv.LeaseID, keys kv.RangeSet) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	l := t.byID[id]
	if l == nil {
		return true
	}
	minKey, maxKey := l.keys.getBounds()
	if index := keys.FindRange(minKey); index >= 0 && keys[index].Contains(maxKey) {
		return true
	}
	if len(keys) == 0 || l.keys.entryCount < maxCursorCount {
		return l.keys.findKeyOutside(keys, 0) == len(l.keys.entries)
	}
	setID := rangeSetID{&keys[0], len(keys)}
	t.cursorMutex.Lock()
	offset := l.keys.cursors[setID]
	t.cursorMutex.Unlock()
	offset = l.keys.findKeyOutside(keys, offset)
	t.cursorMutex.Lock()
	defer t.cursorMutex.Unlock()
	if l.keys.cursors == nil || len(l.keys.cursors) >= maxCursorCount {
		l.keys.cursors = map[rangeSetID]int{}
	}
	l.keys.cursors[setID] = offset
	return offset == len(l.keys.entries)
}

// findKeyOutside returns the offset of the first key from offset on that keys lacks, or else the end of the entries.
func (s *keySet) findKeyOutside(keys kv.RangeSet, offset int) int {
	for offset < len(s.entries) {
		key, isRemoved, end := s.decodeEntry(offset)
		if !isRemoved && !keys.Contains(key) {
			break
		}
		offset = end
	}
	return offset
}

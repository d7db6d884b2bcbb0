package lease

import (
	"github.com/voskar-cloud/revstore/internal/kv"
)

// AreKeysWithin implements auth.Leases. It visits the keys only if no single range of keys covers the lease's bounds,
// because each put with a lease calls it, and kube-apiserver attaches up to 1,000 events to one lease.
func (t *Table) AreKeysWithin(id kv.LeaseID, keys kv.RangeSet) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	l := t.byID[id]
	if l == nil {
		return true
	}
	if bounds := l.keys.bounds; bounds != nil {
		index := keys.FindRange([]byte(bounds.minKey))
		if index >= 0 && keys[index].Contains([]byte(bounds.maxKey)) {
			return l.keys.inline == "" || keys.Contains([]byte(l.keys.inline))
		}
	}
	for key := range l.keys.iterateKeys() {
		if !keys.Contains([]byte(key)) {
			return false
		}
	}
	return true
}

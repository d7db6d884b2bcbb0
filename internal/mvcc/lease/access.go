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
	minKey, maxKey := l.keys.getBounds()
	if index := keys.FindRange(minKey); index >= 0 && keys[index].Contains(maxKey) {
		return true
	}
	for _, key := range l.keys.iterateEntries() {
		if !keys.Contains(key) {
			return false
		}
	}
	return true
}

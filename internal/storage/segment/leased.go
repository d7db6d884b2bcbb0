package segment

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// leasedBatchSize is large enough for the workers to spend their time loading instead of waking.
const leasedBatchSize = 16 << 10

// leasedBatch holds leased keys from the index, which lacks their leases.
type leasedBatch struct {
	// Key i ends at keyEnds[i] in keys.
	keys    []byte
	keyEnds []int
	// An address is zero if the lease is already known from the index file.
	addresses []record.Address
	leases    []kv.LeaseID
	// workers is nil until startLoading.
	workers *workerGroup
}

func (b *leasedBatch) startLoading(r *reader) {
	b.workers = startWorkers(r.countWorkers(len(b.addresses)), len(b.addresses), func(start, end int) error {
		var put record.Record
		for position := start; position < end; position++ {
			if (position-start)%prefetchGroupSize == 0 {
				r.files.prefetchRecords(b.addresses[position:min(position+prefetchGroupSize, end)])
			}
			if b.addresses[position] == 0 {
				continue
			}
			if err := r.files.readRecord(b.addresses[position], &put); err != nil {
				return err
			}
			b.leases[position] = put.Lease
		}
		return nil
	})
}

// visitKeys waits for the leases, if startLoading was called, and empties the batch.
func (b *leasedBatch) visitKeys(visit func(key []byte, lease kv.LeaseID)) error {
	if b.workers == nil {
		return nil
	}
	err := b.workers.waitForAllClaims()
	for position, keyStart := 0, 0; position < len(b.keyEnds) && err == nil; position++ {
		visit(b.keys[keyStart:b.keyEnds[position]], b.leases[position])
		keyStart = b.keyEnds[position]
	}
	*b = leasedBatch{keys: b.keys[:0], keyEnds: b.keyEnds[:0], addresses: b.addresses[:0], leases: b.leases[:0]}
	return err
}

// ScanLeasedKeys implements storage.Writer. Workers load one batch while it visits the previous and fills the next.
func (w *writer) ScanLeasedKeys(visit func(key []byte, lease kv.LeaseID)) error {
	filling, loading, e := new(leasedBatch), new(leasedBatch), w.engine
	// The writer's set keeps all later ones open.
	e.mutex.Lock()
	indexed := newLeaseCursor(e.files.indexFile, &e.persisted.Index)
	e.mutex.Unlock()
	return e.runRead(func() (err error) {
		exchangeBatches := func() error {
			filling.startLoading(&w.reader)
			filling, loading = loading, filling
			return filling.visitKeys(visit)
		}
		w.keys.Scan(kv.Range{}, w.GetRevision(), func(key []byte, head index.Head) bool {
			if !head.HasLease {
				return true
			}
			var lease kv.LeaseID
			if lease, err = indexed.findLease(head.Address); err != nil {
				return false
			} else if lease != 0 {
				head.Address = 0
			}
			filling.keys, filling.addresses = append(filling.keys, key...), append(filling.addresses, head.Address)
			filling.leases = append(filling.leases, lease)
			if filling.keyEnds = append(filling.keyEnds, len(filling.keys)); len(filling.keyEnds) == leasedBatchSize {
				err = exchangeBatches()
			}
			return err == nil
		})
		if err == nil {
			err = exchangeBatches()
		}
		if err != nil {
			loading.workers.stopWorkers()
			return err
		}
		return loading.visitKeys(visit)
	})
}

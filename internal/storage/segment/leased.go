package segment

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// leasedBatchSize is large enough for the workers to spend their time loading instead of waking.
const leasedBatchSize = 16 << 10

// leasedBatch holds leased keys from the index, which lacks their leases.
type leasedBatch struct {
	// Key i ends at keyEnds[i] in keys.
	keys      []byte
	keyEnds   []int
	addresses []record.Address
	leases    []kv.LeaseID
	// workers is nil until startLoading.
	workers *workerGroup
}

func (b *leasedBatch) startLoading(r *reader) {
	b.leases = slices.Grow(b.leases[:0], len(b.addresses))[:len(b.addresses)]
	b.workers = startWorkers(r.countWorkers(len(b.addresses)), len(b.addresses), func(start, end int) error {
		var put record.Record
		for position := start; position < end; position++ {
			if (position-start)%prefetchGroupSize == 0 {
				r.files.prefetchRecords(b.addresses[position:min(position+prefetchGroupSize, end)])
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
	*b = leasedBatch{keys: b.keys[:0], keyEnds: b.keyEnds[:0], addresses: b.addresses[:0], leases: b.leases}
	return err
}

// ScanLeasedKeys implements storage.Writer. Workers load one batch while it visits the previous and fills the next.
func (w *writer) ScanLeasedKeys(visit func(key []byte, lease kv.LeaseID)) error {
	filling, loading := new(leasedBatch), new(leasedBatch)
	return w.engine.runRead(func() (err error) {
		exchangeBatches := func() error {
			filling.startLoading(&w.reader)
			filling, loading = loading, filling
			return filling.visitKeys(visit)
		}
		w.keys.Scan(kv.Range{}, w.GetRevision(), func(key []byte, head index.Head) bool {
			if !head.HasLease {
				return true
			}
			filling.keys, filling.addresses = append(filling.keys, key...), append(filling.addresses, head.Address)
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

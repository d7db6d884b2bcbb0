package lease_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
)

const eventCount, eventLeaseCount = 5_000_000, 5000

// eventEngine has the keys of Kubernetes Events, whose order is unrelated to their leases.
type eventEngine struct{ storage.Engine }

func (eventEngine) ScanLeasedKeys(visit func([]byte, kv.LeaseID)) error {
	key := []byte("/registry/events/team-0001/service-5b878fd94e-be8f0.")
	for number, prefixBytes := int64(0), len(key); number < eventCount; number++ {
		key = strconv.AppendInt(key[:prefixBytes], 1<<60+number, 16)
		visit(key, kv.LeaseID(1+number*7919%eventLeaseCount))
	}
	return nil
}

func BenchmarkLoadLeases(b *testing.B) {
	records := make([]lease.Record, eventLeaseCount)
	for index := range records {
		records[index].ID = kv.LeaseID(1 + index)
	}
	var table lease.Table
	for b.Loop() {
		require.NoError(b, table.LoadLeases(records, eventEngine{memory.New()}))
	}
	b.ReportMetric(float64(storagetest.MeasureHeapBytes())/1e6, "heap-MB")
	b.ReportMetric(float64(table.GetMemoryBytes())/1e6, "estimated-MB")
}

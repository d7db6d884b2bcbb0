package mvcc_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// heapSamplingEngine records the largest live heap that it finds during the writes of an Apply call and at its end.
type heapSamplingEngine struct {
	storage.Engine
	appendCount   int
	peakHeapBytes int64
}

func (e *heapSamplingEngine) Append(event *kv.Event) error {
	e.appendCount++
	if e.appendCount%500 == 0 {
		e.peakHeapBytes = max(e.peakHeapBytes, storagetest.MeasureHeapBytes())
	}
	return e.Engine.Append(event)
}

func (e *heapSamplingEngine) Publish() error {
	e.peakHeapBytes = max(e.peakHeapBytes, storagetest.MeasureHeapBytes())
	return e.Engine.Publish()
}

// newMinBudgetFixture returns a store on the production engine. measureApply applies one batch, and also returns the
// peak growth of the live heap.
func newMinBudgetFixture(t *testing.T) (f *fixture, measureApply func(commands ...[]byte) ([]mvcc.Result, int64)) {
	opened, err := segment.Options{FileBytes: 256 << 10, StepBytes: 64 << 10, Memory: membudget.MinBudget}.Open(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	engine := &heapSamplingEngine{Engine: opened}
	f = newFixtureOn(t, engine)
	f.SetMemoryBudget(membudget.MinBudget)
	t.Cleanup(func() {
		f.Close()
		require.NoError(t, engine.Close())
	})
	return f, func(commands ...[]byte) ([]mvcc.Result, int64) {
		startBytes := storagetest.MeasureHeapBytes()
		engine.peakHeapBytes = startBytes
		results := f.applyBatch(commands...)
		return results, engine.peakHeapBytes - startBytes
	}
}

func TestApplyRetainsBoundedMemory(t *testing.T) {
	const keyCount = 1000
	value := strings.Repeat("v", 60<<10)
	newTouch := func(key string) *pb.RequestOp { return wrapPut(&pb.PutRequest{Key: []byte(key), IgnoreValue: true}) }
	newTxn := func(operations ...*pb.RequestOp) *pb.TxnRequest { return &pb.TxnRequest{Success: operations} }
	for name, newRequest := range map[string]func(key string, modRevision int64) *pb.TxnRequest{
		"ignore_value": func(key string, _ int64) *pb.TxnRequest { return newTxn(newTouch(key)) },
		"nested":       func(key string, _ int64) *pb.TxnRequest { return newTxn(wrapTxn(newTxn(newTouch(key)))) },
		"delta": func(key string, modRevision int64) *pb.TxnRequest {
			return newCompareAndSwap(key, value+"w", modRevision)
		},
		"conflict": func(key string, _ int64) *pb.TxnRequest { return newCompareAndSwap(key, "", 1) },
		"prev_kv": func(key string, _ int64) *pb.TxnRequest {
			return newTxn(wrapPut(&pb.PutRequest{Key: []byte(key), PrevKv: true}))
		},
		"range between writes": func(key string, _ int64) *pb.TxnRequest {
			return newTxn(newPut("a", ""), newRangeOperation(key, key+"z"), newPut("b", ""))
		},
		"many operations": func(string, int64) *pb.TxnRequest {
			return &pb.TxnRequest{Failure: slices.Repeat([]*pb.RequestOp{newDelete("a", "")}, 300)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, measureApply := newMinBudgetFixture(t)
			modRevision := f.putKeys("key", keyCount, value, 0)
			var commands [][]byte
			for index := range keyCount {
				commands = append(commands, f.encodeWriteTxn(newRequest(fmt.Sprintf("key%06d", index), modRevision)))
			}
			_, growthBytes := measureApply(commands...)
			require.Less(t, growthBytes, int64(membudget.MinBudget/4))
		})
	}
}

func TestResultsBeyondTheShareOfApplyAreReadAfterwards(t *testing.T) {
	const keyCount = 100
	f, measureApply := newMinBudgetFixture(t)
	value := strings.Repeat("v", 100<<10)
	f.putKeys("key", keyCount, value, 0)
	var commands [][]byte
	for index := range keyCount {
		put := wrapPut(&pb.PutRequest{Key: fmt.Appendf(nil, "key%06d", index), PrevKv: true})
		commands = append(commands, encodeOperations(t, put, newPut("a", "1"), newRangeOperation("a", "b"), newPut("b", "")))
	}
	results, _ := measureApply(commands...)
	response, err := f.CompleteTxn(results[keyCount-1].Response.(*mvcc.PendingTxn), &byteBudget{mvcc.MaxResponseBytes})
	require.NoError(t, err)
	require.Equal(t, value, string(response.Responses[0].GetResponsePut().PrevKv.Value))
	require.Equal(t, []string{"a=1"}, formatPairs(response.Responses[2].GetResponseRange()))
}

package mvcc_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func newRangeOperation(key, rangeEnd string) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func TestLargeRangesOfWriteTxnSeeItsEarlierWritesOnly(t *testing.T) {
	for name, shape := range map[string]struct{ keyCount, valueBytes int }{"many keys": {1500, 1}, "large values": {5, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			before := f.putKeys("key", shape.keyCount, strings.Repeat("v", shape.valueBytes), 0)
			getAll := newRangeOperation("key", "kez")
			pending := f.execute(encodeOperations(t, getAll, newPut("keyA", ""), getAll, newPut("keyB", ""), getAll)).(*mvcc.PendingTxn)
			f.write(newDelete("key", "kez"))

			_, err := f.CompleteTxn(pending, &byteBudget{1000})
			require.ErrorIs(t, err, mvcc.ErrBudgetExceeded)
			response, err := f.CompleteTxn(pending, &byteBudget{mvcc.MaxResponseBytes})
			require.NoError(t, err)
			for writeCount := range 3 {
				actual := response.Responses[2*writeCount].GetResponseRange()
				require.Len(t, actual.Kvs, shape.keyCount+writeCount)
				require.EqualValues(t, shape.keyCount+writeCount, actual.Count)
				require.Equal(t, before+int64(min(writeCount, 1)), actual.Header.Revision)
			}
		})
	}
}

func TestLargeDeleteReturnsPreviousVersionsAfterApply(t *testing.T) {
	f := newFixture(t)
	expected := f.readAll(f.putKeys("key", 1500, "value", 0))
	deletion := newDelete("key", "kez")
	deletion.GetRequestDeleteRange().PrevKv = true
	response, err := f.CompleteTxn(f.execute(encodeOperations(t, deletion)).(*mvcc.PendingTxn), &byteBudget{mvcc.MaxResponseBytes})
	require.NoError(t, err)
	require.Equal(t, expected, formatPairs(&pb.RangeResponse{Kvs: response.Responses[0].GetResponseDeleteRange().PrevKvs}))
	require.Empty(t, f.readAll(0))
}

func TestOversizedRangeBetweenWritesDoesNotStopThem(t *testing.T) {
	f := newFixture(t)
	for _, prefix := range []string{"key1", "key2"} {
		f.putKeys(prefix, 33, strings.Repeat("v", 1<<20), 0)
	}
	result := f.applyBatch(encodeOperations(t, newPut("a", "1"), newRangeOperation("key", "kez"), newDelete("key", "kez"), newPut("z", "2")))[0]
	require.ErrorContains(t, result.Err, "the transaction was applied")
	require.Equal(t, []string{"a=1", "z=2"}, f.readAll(0))
}

func TestSortChargesItsKeysToTheBudget(t *testing.T) {
	f := newFixture(t)
	f.putKeys("key", 1000, strings.Repeat("v", 1000), 0)
	request := &pb.RangeRequest{
		Key: []byte("key"), RangeEnd: []byte("kez"), KeysOnly: true,
		SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_DESCEND,
	}
	_, err := f.VisitRange(request, &byteBudget{500_000}, func(*kv.KeyValue) {})
	require.ErrorIs(t, err, mvcc.ErrBudgetExceeded)
	request.Limit = 10
	_, err = f.VisitRange(request, &byteBudget{500_000}, func(*kv.KeyValue) {})
	require.NoError(t, err)
}

package mvcc_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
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

func TestReadsOfWriteTxnShareOneInlineLimit(t *testing.T) {
	const valueCount = 20
	for name, newOperation := range map[string]func(key string) *pb.RequestOp{
		"key":   func(key string) *pb.RequestOp { return newGet(key, 0) },
		"range": func(key string) *pb.RequestOp { return newRangeOperation(key, key+"z") },
		"put":   func(key string) *pb.RequestOp { return wrapPut(&pb.PutRequest{Key: []byte(key), PrevKv: true}) },
		"delete": func(key string) *pb.RequestOp {
			deletion := newDelete(key, "")
			deletion.GetRequestDeleteRange().PrevKv = true
			return deletion
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.putKeys("key", valueCount, strings.Repeat("v", 1<<20), 0)
			var operations []*pb.RequestOp
			for index := range valueCount {
				operations = append(operations, wrapTxn(&pb.TxnRequest{Success: []*pb.RequestOp{newOperation(fmt.Sprintf("key%06d", index))}}))
			}
			pending, isPending := f.execute(encodeOperations(t, operations...)).(*mvcc.PendingTxn)
			require.True(t, isPending)
			require.Less(t, pending.GetSizeBytes(), valueCount<<20/2, "bytes that Apply read")
			_, err := f.CompleteTxn(pending, &byteBudget{valueCount << 20})
			require.ErrorIs(t, err, mvcc.ErrBudgetExceeded)
			require.Less(t, pending.GetSizeBytes(), mvcc.UnaccountedBytes, "size after the refusal")
			response, err := f.CompleteTxn(pending, &byteBudget{mvcc.MaxResponseBytes})
			require.NoError(t, err)
			require.Equal(t, valueCount, proto.Size(response)>>20)
		})
	}
}

func TestSingleKeysBetweenWritesAreReadAfterApply(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("large", strings.Repeat("v", 1<<20)), newPut("updated", "old"), newPut("deleted", "old"))
	largeReads := slices.Repeat([]*pb.RequestOp{newGet("large", 0)}, 80)
	reads := []*pb.RequestOp{newGet("created", 0), newGet("updated", 0), newGet("deleted", 0)}
	writes := []*pb.RequestOp{newPut("created", "new"), newPut("updated", "new"), newDelete("deleted", "")}
	operations := slices.Concat([]*pb.RequestOp{newPut("first", "")}, largeReads, reads, writes, reads, []*pb.RequestOp{newPut("last", "")})
	pending, isPending := f.execute(encodeOperations(t, operations...)).(*mvcc.PendingTxn)
	require.True(t, isPending)
	f.write(newDelete("a", "z"))

	response, err := f.CompleteTxn(pending, &byteBudget{mvcc.MaxResponseBytes})
	require.NoError(t, err)
	var pairs []string
	for _, op := range response.Responses[1+len(largeReads):] {
		if read := op.GetResponseRange(); read != nil {
			pairs = append(pairs, strings.Join(formatPairs(read), ","))
		}
	}
	require.Equal(t, []string{"", "updated=old", "deleted=old", "created=new", "updated=new", ""}, pairs)
}

func TestFailedCompareAndSwapReturnsValueOfAnySizeFromApply(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("a", strings.Repeat("v", 8<<20)))
	pending := f.execute(f.encodeWriteTxn(newCompareAndSwap("a", "", 1))).(*mvcc.PendingTxn)
	f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{Revision: f.write(newDelete("a", ""))}))
	response, err := f.CompleteTxn(pending, mvcc.NewUnsharedBudget())
	require.NoError(t, err)
	require.Len(t, response.Responses[0].GetResponseRange().Kvs[0].Value, 8<<20)
}

func TestApplyLimitsKeysThatFilteredRangesScan(t *testing.T) {
	f := newFixture(t)
	filtered := newRangeOperation("key", "kez")
	filtered.GetRequestRange().MinModRevision = f.putKeys("key", 1000, "", 0) + 1
	ranges := slices.Repeat([]*pb.RequestOp{filtered}, 2100)
	pending, isPending := f.execute(encodeOperations(t, ranges...)).(*mvcc.PendingTxn)
	require.True(t, isPending, "Apply scanned all ranges")
	_, err := f.CompleteTxn(pending, newCancelingBudget(0))
	require.ErrorIs(t, err, context.Canceled)

	result := f.applyBatch(encodeOperations(t, newPut("a", "1"), wrapTxn(&pb.TxnRequest{Success: ranges}), newDelete("key", "kez")))[0]
	require.ErrorContains(t, result.Err, "the transaction was applied")
	require.Equal(t, []string{"a=1"}, f.readAll(0))
}

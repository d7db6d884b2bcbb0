package mvcc_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestOnlyChangesConsumeRevisions(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, kv.InitialRevision, f.GetRevision())
	require.EqualValues(t, 2, f.write(newPut("a", "1"), newPut("b", "1")))
	require.EqualValues(t, 3, f.write(newPut("a", "1")))
	require.EqualValues(t, 3, f.write(newDelete("absent", ""), newDelete("z", "a"), newGet("a", 0)))
	require.EqualValues(t, 4, f.write(newDelete("a", ""), newDelete("a", "c")))
	require.EqualValues(t, 5, f.write(newPut("a", "2")))

	response, err := f.readRange(0)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.EqualValues(t, 5, response.Kvs[0].CreateRevision)
	require.EqualValues(t, 1, response.Kvs[0].Version)
}

func TestCompareAndSwap(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.executeTxn(newCompareAndSwap("a", "1", 0)).Succeeded)
	conflict := f.executeTxn(newCompareAndSwap("a", "2", 0))
	require.False(t, conflict.Succeeded)
	require.Equal(t, []string{"a=1"}, formatPairs(conflict.Responses[0].GetResponseRange()))
	require.True(t, f.executeTxn(newCompareAndSwap("a", "2", 2)).Succeeded)

	event := f.changes[1].Events[0]
	require.Equal(t, "2", string(event.Current.Value))
	require.Equal(t, "1", string(event.Previous.Value))
}

func TestComparesSeeEarlierStateAndOperationsSeeEachOther(t *testing.T) {
	f := newFixture(t)
	nested := newCompareAndSwap("a", "", 0)
	nested.Success = []*pb.RequestOp{newGet("a", 0)}
	response := f.executeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{newGet("a", 0), newPut("a", "1"), wrapTxn(nested)}})

	require.EqualValues(t, 1, response.Responses[0].GetResponseRange().Header.Revision)
	nestedResponse := response.Responses[2].GetResponseTxn()
	require.True(t, nestedResponse.Succeeded)
	require.Equal(t, []string{"a=1"}, formatPairs(nestedResponse.Responses[0].GetResponseRange()))
}

func TestInvalidOperationRejectsWholeTxn(t *testing.T) {
	f := newFixture(t)
	for expected, op := range map[error]*pb.RequestOp{
		rpctypes.ErrGRPCLeaseNotFound: newLeasedPut("b", "1", 7),
		rpctypes.ErrGRPCKeyNotFound:   wrapPut(&pb.PutRequest{Key: []byte("b"), IgnoreValue: true}),
		rpctypes.ErrGRPCFutureRev:     newGet("b", 2),
		rpctypes.ErrGRPCCompacted:     newGet("b", -1),
	} {
		f.requireRejected(encodeOperations(t, newPut("a", "1"), op), expected)
	}
	require.Empty(t, f.readAll(0))
}

func TestEncodeTxnRejectsTwoEventsForOneKey(t *testing.T) {
	newNested := func(success, failure *pb.RequestOp) *pb.RequestOp {
		return wrapTxn(&pb.TxnRequest{Success: []*pb.RequestOp{success}, Failure: []*pb.RequestOp{failure}})
	}
	put, get := newPut("b", ""), newGet("b", 0)
	for name, test := range map[string]struct {
		operations []*pb.RequestOp
		expected   error
	}{
		"two puts":               {[]*pb.RequestOp{put, put}, rpctypes.ErrGRPCDuplicateKey},
		"put in deleted range":   {[]*pb.RequestOp{put, newDelete("a", "c")}, rpctypes.ErrGRPCDuplicateKey},
		"put in unbounded range": {[]*pb.RequestOp{put, newDelete("a", "\x00")}, rpctypes.ErrGRPCDuplicateKey},
		"sibling transactions":   {[]*pb.RequestOp{newNested(put, get), newNested(get, newDelete("b", ""))}, rpctypes.ErrGRPCDuplicateKey},
		"put at range end":       {[]*pb.RequestOp{put, newDelete("a", "b")}, nil},
		"overlapping deletes":    {[]*pb.RequestOp{newDelete("a", "c"), newDelete("b", "d")}, nil},
		"exclusive puts":         {[]*pb.RequestOp{get, newNested(put, put)}, nil},
		"put after exclusive puts": {[]*pb.RequestOp{
			newPut("d", ""), newNested(newNested(put, newPut("c", "")), newDelete("a", "e")),
		}, rpctypes.ErrGRPCDuplicateKey},
		"exclusive put, delete": {[]*pb.RequestOp{get, newNested(put, newDelete("b", ""))}, nil},
	} {
		_, err := mvcc.EncodeTxn(&pb.TxnRequest{Failure: test.operations})
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestLargeDeleteIsPublishedWithoutEvents(t *testing.T) {
	const keyCount = 5000
	f := newFixture(t)
	f.putKeys("key", keyCount, strings.Repeat("v", 4096), 0)
	results := f.applyBatch(encodeOperations(t, newDelete("key", "kez")), encodeOperations(t, newPut("a", "1")))

	require.EqualValues(t, keyCount, results[0].Response.(*pb.TxnResponse).Responses[0].GetResponseDeleteRange().Deleted)
	require.Nil(t, f.changes[1].Events)
	require.Len(t, f.changes[2].Events, 1)
	require.Equal(t, []string{"a=1"}, f.readAll(0))
}

func TestNoSpaceAlarmRejectsOnlyGrowth(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("a", "1"))
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 3, Alarm: pb.AlarmType_NOSPACE}
	f.execute(mvcc.EncodeAlarm(alarm))
	require.Equal(t, []mvcc.Alarm{{MemberID: 3, Type: pb.AlarmType_NOSPACE}}, f.GetAlarms())

	f.requireRejected(encodeOperations(t, newPut("b", "1")), rpctypes.ErrGRPCNoSpace)
	f.requireRejected(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1}), rpctypes.ErrGRPCNoSpace)
	f.write(newDelete("a", ""))

	alarm.Action = pb.AlarmRequest_DEACTIVATE
	f.execute(mvcc.EncodeAlarm(alarm))
	f.write(newPut("b", "1"))
}

func TestScanReadsOneRevision(t *testing.T) {
	f := newFixture(t)
	revision := f.putKeys("key", 2500, strings.Repeat("v", 1000), 0)
	request := &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Limit: 2400}
	expected, err := f.Range(request)
	require.NoError(t, err)

	var pairs []string
	scan, response, err := f.StartScan(request)
	require.NoError(t, err)
	for hasMore := true; hasMore; f.putKeys("key", 2600, "new", 0) {
		_, err = scan.VisitChunk(&byteBudget{100_000}, func(*kv.KeyValue) {})
		require.ErrorIs(t, err, mvcc.ErrBudgetExceeded)
		hasMore, err = scan.VisitChunk(&byteBudget{2 << 20}, func(version *kv.KeyValue) {
			pairs = append(pairs, fmt.Sprintf("%s=%s", version.Key, version.Value))
		})
		require.NoError(t, err)
	}
	require.Greater(t, int64(f.GetRevision()), revision+2, "the scan has several chunks")
	require.Equal(t, formatPairs(expected), pairs)
	require.Equal(t, revision, response.Header.Revision)
	require.EqualValues(t, 2500, response.Count)
	require.True(t, response.More)
}

func TestSortedRangeWithLimitConsidersEveryKey(t *testing.T) {
	f := newFixture(t)
	f.putKeys("key", 1000, "", 0)
	f.write(newPut("key000500", "second"))
	f.write(newPut("key000007", "first"))
	response, err := f.Range(&pb.RangeRequest{
		Key: []byte("key"), RangeEnd: []byte("kez"), Limit: 2,
		SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND,
	})
	require.NoError(t, err)
	require.Equal(t, []string{"key000007=first", "key000500=second"}, formatPairs(response))
	require.True(t, response.More)
}

func TestRangeFiltersSortsAndLimits(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"c", "a", "d", "b"} {
		f.write(newPut(key, key))
	}
	response, err := f.Range(&pb.RangeRequest{
		Key: []byte("a"), RangeEnd: []byte{0}, Limit: 2, MaxModRevision: 4,
		SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND,
	})
	require.NoError(t, err)
	require.Equal(t, []string{"d=d", "a=a"}, formatPairs(response))
	require.EqualValues(t, 4, response.Count)
	require.True(t, response.More)
}

func TestRangeOfOneKeyAppliesRevisionFilters(t *testing.T) {
	f := newFixture(t)
	createRevision, modRevision := f.write(newPut("a", "first")), f.write(newPut("a", "second"))
	for request, expectedPairs := range map[*pb.RangeRequest][]string{
		{MinModRevision: modRevision + 1}:                                nil,
		{MaxModRevision: modRevision - 1}:                                nil,
		{MinCreateRevision: createRevision + 1}:                          nil,
		{MaxCreateRevision: createRevision - 1}:                          nil,
		{MinModRevision: modRevision, MaxCreateRevision: createRevision}: {"a=second"},
	} {
		request.Key = []byte("a")
		response, err := f.Range(request)
		require.NoError(t, err)
		require.Equal(t, expectedPairs, formatPairs(response), "%v", request)
		require.EqualValues(t, 1, response.Count)
	}
}

// The protobuf library keeps a field with an unexpected wire type as an unknown one, and encodes it again.
func TestUnknownFieldsDoNotAffectTxn(t *testing.T) {
	var unknownFields []byte
	for number := range protowire.Number(8) {
		unknownFields = protowire.AppendFixed32(protowire.AppendTag(unknownFields, number+1, protowire.Fixed32Type), 0)
	}
	for name, selectMessage := range map[string]func(*pb.TxnRequest) proto.Message{
		"transaction": func(request *pb.TxnRequest) proto.Message { return request },
		"comparison":  func(request *pb.TxnRequest) proto.Message { return request.Compare[0] },
		"operation":   func(request *pb.TxnRequest) proto.Message { return request.Success[0] },
		"put":         func(request *pb.TxnRequest) proto.Message { return request.Success[0].GetRequestPut() },
		"delete":      func(request *pb.TxnRequest) proto.Message { return request.Success[1].GetRequestDeleteRange() },
		"nested":      func(request *pb.TxnRequest) proto.Message { return request.Success[2].GetRequestTxn() },
		"range":       func(request *pb.TxnRequest) proto.Message { return request.Failure[0].GetRequestRange() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			request := newCompareAndSwap("a", "2", f.write(newPut("a", "1"), newPut("b", "1")))
			request.Success = append(request.Success, newDelete("b", ""), wrapTxn(&pb.TxnRequest{}))
			request.Failure = []*pb.RequestOp{newGet("a", 100), newPut("c", "1")}
			selectMessage(request).ProtoReflect().SetUnknown(unknownFields)
			command := f.encodeWriteTxn(request)
			revision := f.execute(command).(*pb.TxnResponse).Header.Revision
			require.Equal(t, []string{"a=2"}, f.readAll(0))

			// A member that builds no response must reject the failure branch too, for its future revision.
			_, err := f.Apply([]mvcc.Batch{{Commands: [][]byte{command}}})
			require.NoError(t, err)
			require.Equal(t, revision, int64(f.GetRevision()))
		})
	}
}

// Every delete covers every put, but their branches exclude each other.
func BenchmarkValidateExclusiveWrites(b *testing.B) {
	exclusive := &pb.TxnRequest{}
	for index := range 1 << 15 {
		exclusive.Success = append(exclusive.Success, newPut(fmt.Sprintf("key%d", index), ""))
		exclusive.Failure = append(exclusive.Failure, newDelete("a", "z"))
	}
	for b.Loop() {
		encodeOperations(b, wrapTxn(exclusive), newGet("a", 0))
	}
}

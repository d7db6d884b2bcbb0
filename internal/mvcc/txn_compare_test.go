package mvcc_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

func drawCompare(t *rapid.T, maxOperand int64) *pb.Compare {
	operand := rapid.Int64Range(-1, maxOperand).Draw(t, "operand")
	guard := rapid.SampledFrom([]*pb.Compare{
		{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: operand}},
		{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: operand}},
		{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: operand}},
		{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: operand}},
		{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: fmt.Append(nil, operand)}},
		{Target: pb.Compare_LEASE + 1},
	}).Draw(t, "target")
	guard.Result = pb.Compare_CompareResult(rapid.Int32Range(0, 3).Draw(t, "result"))
	return guard
}

func TestRangeComparisonMatchesComparisonsOfItsKeys(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := newFixture(t)
		for _, key := range rapid.SliceOfN(rapid.StringMatching("[a-c]"), 0, 6).Draw(r, "writtenKeys") {
			f.write(newPut(key, rapid.StringMatching("[0-3]?").Draw(r, "value")))
		}
		response, err := f.readRange(0)
		require.NoError(r, err)
		for range 50 {
			guard := drawCompare(r, int64(f.GetRevision())+1)
			guard.Key = []byte("a")
			var keyGuards []*pb.Compare
			for _, pair := range response.Kvs {
				keyGuard := proto.CloneOf(guard)
				keyGuard.Key = pair.Key
				keyGuards = append(keyGuards, keyGuard)
			}
			if len(keyGuards) == 0 {
				keyGuards = append(keyGuards, guard)
			}
			expected := f.executeTxn(&pb.TxnRequest{Compare: keyGuards}).Succeeded
			guard.RangeEnd = []byte("z")
			require.Equal(r, expected, f.executeTxn(&pb.TxnRequest{Compare: []*pb.Compare{guard}}).Succeeded, "%v", guard)
		}
	})
}

// evaluateByKey returns the result of guard from transactions that each compare a single key.
func (f *fixture) evaluateByKey(guard *pb.Compare) bool {
	response, err := f.Range(&pb.RangeRequest{Key: guard.Key, RangeEnd: guard.RangeEnd})
	require.NoError(f.t, err)
	matchesKey := func(key []byte) bool {
		keyGuard := proto.CloneOf(guard)
		keyGuard.Key, keyGuard.RangeEnd = key, nil
		return f.executeTxn(&pb.TxnRequest{Compare: []*pb.Compare{keyGuard}}).Succeeded
	}
	for _, pair := range response.Kvs {
		if !matchesKey(pair.Key) {
			return false
		}
	}
	return len(response.Kvs) > 0 || matchesKey([]byte("absent"))
}

func TestOverlappingComparisonsAreIndependent(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := newFixture(t)
		f.grantLease(1, 60)
		for _, key := range rapid.SliceOfN(rapid.StringMatching("[a-e]\x00?"), 0, 12).Draw(r, "writtenKeys") {
			f.write(newLeasedPut(key, rapid.StringMatching("[0-3]?").Draw(r, "value"), rapid.Int64Range(0, 1).Draw(r, "lease")))
		}
		// After 128 comparisons of single keys, further ones are evaluated like those of ranges.
		padding := slices.Repeat([]*pb.Compare{{Key: []byte("absent")}}, rapid.SampledFrom([]int{0, 128}).Draw(r, "paddingCount"))
		request, expectedResults := &pb.TxnRequest{Compare: padding}, []bool{}
		for range 40 {
			guard := drawCompare(r, int64(f.GetRevision())+1)
			guard.Key = []byte(rapid.StringMatching("[a-e]").Draw(r, "key"))
			guard.RangeEnd = []byte(rapid.StringMatching("[\x00b-f]?").Draw(r, "rangeEnd"))
			request.Failure = append(request.Failure, wrapTxn(&pb.TxnRequest{Compare: []*pb.Compare{guard}}))
			expectedResults = append(expectedResults, f.evaluateByKey(guard))
		}
		if rapid.Bool().Draw(r, "isSuccess") {
			request.Success, request.Failure = request.Failure, nil
		} else {
			request.Compare = append(padding, &pb.Compare{Key: []byte("absent"), Result: pb.Compare_NOT_EQUAL})
		}
		var actualResults []bool
		for _, response := range f.executeTxn(request).Responses {
			actualResults = append(actualResults, response.GetResponseTxn().Succeeded)
		}
		require.Equal(r, expectedResults, actualResults)
	})
}

// countingEngine counts the versions that Get and ScanKeys return to the writer.
type countingEngine struct {
	storage.Engine
	versionCount int
}

func (e *countingEngine) Get(key []byte, revision kv.Revision, withValue bool) (kv.KeyValue, error) {
	e.versionCount++
	return e.Engine.Get(key, revision, withValue)
}

func (e *countingEngine) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	return e.Engine.ScanKeys(query, func(version *kv.KeyValue) bool {
		e.versionCount++
		return visit(version)
	})
}

func TestComparisonsOfTxnShareTheirReads(t *testing.T) {
	const keyCount = 500
	for name, shape := range map[string]struct {
		rangeEnd             string
		result               pb.Compare_CompareResult
		expectedVersionCount int
	}{
		"matching ranges":    {"kez", pb.Compare_NOT_EQUAL, keyCount},
		"mismatching ranges": {"kez", pb.Compare_EQUAL, 10},
		"single keys":        {"", pb.Compare_NOT_EQUAL, 128 + 10},
	} {
		t.Run(name, func(t *testing.T) {
			engine := &countingEngine{Engine: memory.New()}
			f := newFixtureOn(t, engine)
			f.putKeys("key", keyCount, "value", 0)
			operations := make([]*pb.RequestOp, 1000)
			for i := range operations {
				operations[i] = wrapTxn(&pb.TxnRequest{Compare: []*pb.Compare{{
					Key: fmt.Appendf(nil, "key%06d", i%10), RangeEnd: []byte(shape.rangeEnd), Result: shape.result,
					Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: fmt.Append(nil, i)},
				}}})
			}
			engine.versionCount = 0
			f.write(operations...)
			require.Equal(t, shape.expectedVersionCount, engine.versionCount)
		})
	}
}

package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func drawCompare(t *rapid.T, maxOperand int64) *pb.Compare {
	operand := rapid.Int64Range(-1, maxOperand).Draw(t, "operand")
	guard := rapid.SampledFrom([]*pb.Compare{
		{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: operand}},
		{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: operand}},
		{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: operand}},
		{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: operand}},
		{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("value")}},
	}).Draw(t, "target")
	guard.Result = pb.Compare_CompareResult(rapid.Int32Range(0, 3).Draw(t, "result"))
	return guard
}

func TestRangeComparisonMatchesComparisonsOfItsKeys(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := newFixture(t)
		for _, key := range rapid.SliceOfN(rapid.StringMatching("[a-c]"), 0, 6).Draw(r, "writtenKeys") {
			f.write(newPut(key, "value"))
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

package mvcc_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func (f *fixture) encodeWriteTxn(request *pb.TxnRequest) []byte {
	command, err := f.EncodeWriteTxn(request)
	require.NoError(f.t, err)
	return command
}

func TestDeltaTxnHasTheEffectOfThePlainTxn(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		plain, compact := newFixture(t), newFixture(t)
		value := rapid.SliceOfN(rapid.Byte(), 1000, 2000).Draw(r, "value")
		plain.write(newPut("key", string(value)))
		revision := compact.write(newPut("key", string(value)))
		for range 5 {
			offset := rapid.IntRange(0, len(value)-10).Draw(r, "offset")
			value = slices.Replace(slices.Clone(value), offset, offset+10, rapid.SliceOfN(rapid.Byte(), 0, 50).Draw(r, "edit")...)
			request := newCompareAndSwap("key", string(value), revision)
			request.Success[0].GetRequestPut().PrevKv = rapid.Bool().Draw(r, "prevKV")
			command := compact.encodeWriteTxn(request)
			require.Less(r, len(command), len(value)/2)
			if rapid.Bool().Draw(r, "isOvertaken") {
				plain.write(newPut("key", string(value[1:])))
				compact.write(newPut("key", string(value[1:])))
			}
			expected, actual := plain.executeTxn(request), compact.execute(command).(*pb.TxnResponse)
			require.True(r, proto.Equal(expected, actual), "response %v, expected %v", actual, expected)
			require.Equal(r, plain.GetHash(), compact.GetHash())
			revision = actual.Header.Revision
		}
	})
}

func TestDeltaTxnNeedsAGuardOnItsBase(t *testing.T) {
	f := newFixture(t)
	value := strings.Repeat("abcdefgh", 100)
	revision := f.write(newPut("key", value), newPut("other", value))
	for name, modify := range map[string]func(*pb.TxnRequest){
		"no guard":     func(r *pb.TxnRequest) { r.Compare = nil },
		"other key":    func(r *pb.TxnRequest) { r.Compare[0].Key = []byte("other") },
		"inequality":   func(r *pb.TxnRequest) { r.Compare[0].Result = pb.Compare_NOT_EQUAL },
		"range":        func(r *pb.TxnRequest) { r.Compare[0].RangeEnd = []byte("z") },
		"old revision": func(r *pb.TxnRequest) { r.Compare[0].TargetUnion = &pb.Compare_ModRevision{ModRevision: 1} },
		"delete":       func(r *pb.TxnRequest) { r.Success[0] = newDelete("key", "") },
	} {
		request := newCompareAndSwap("key", value, revision)
		require.Less(t, len(f.encodeWriteTxn(request)), len(value)/2)
		modify(request)
		require.Greater(t, len(f.encodeWriteTxn(request)), proto.Size(request), name)
	}
}

func TestDeltaTxnFromADivergedProposerIsRejected(t *testing.T) {
	diverged, intact := newFixture(t), newFixture(t)
	value := strings.Repeat("abcdefgh", 100)
	revision := diverged.write(newPut("key", value))
	intact.write(newPut("key", strings.ToUpper(value)))
	intact.requireRejected(diverged.encodeWriteTxn(newCompareAndSwap("key", value+"b", revision)), rpctypes.ErrGRPCCorrupt)
}

func TestDeltaTxnIsChargedForALargeValue(t *testing.T) {
	for valueBytes, expectedExcessBytes := range map[int]int{4 << 10: 0, 64 << 10: 64 << 10, 128 << 10: 0} {
		f, value := newFixture(t), strings.Repeat("a", valueBytes)
		command := f.encodeWriteTxn(newCompareAndSwap("key", value, f.write(newPut("key", value))))
		require.Equal(t, len(command)+expectedExcessBytes, mvcc.EstimateCommandBytes(command))
	}
}

func TestDeltaTxnNeverHasALargeBase(t *testing.T) {
	small, large := newFixture(t), newFixture(t)
	value := strings.Repeat("abcdefgh", 100)
	request := newCompareAndSwap("key", value, small.write(newPut("key", value)))
	large.write(newPut("key", strings.Repeat(value, 100)))
	require.Greater(t, len(large.encodeWriteTxn(request)), len(value))
	checked, err := mvcc.CheckTxnCommand(small.encodeWriteTxn(request))
	require.NoError(t, err)
	require.NoError(t, small.CertifyTxn(&checked))
	require.ErrorIs(t, large.CertifyTxn(&checked), rpctypes.ErrGRPCCorrupt)
}

package load

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

func FuzzGuardedPutEqualsGeneratedEncoding(f *testing.F) {
	f.Add([]byte("key"), []byte("value"), int64(0), int64(0))
	f.Add(make([]byte, 200), make([]byte, 20000), int64(1)<<40, int64(-7))
	f.Fuzz(func(t *testing.T, key, value []byte, modRevision, lease int64) {
		if len(key) == 0 || len(value) == 0 {
			t.Skip("the workloads have no empty key or value")
		}
		var actual pb.TxnRequest
		require.NoError(t, proto.Unmarshal(appendGuardedPut(nil, key, value, modRevision, lease), &actual))
		require.True(t, proto.Equal(newCompareAndSwap(key, modRevision, newPutOperation(key, value, lease)), &actual))
	})
}

func FuzzPutResponseAgreesWithGeneratedDecoding(f *testing.F) {
	put := &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{}}}
	read := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{}}}
	for _, responses := range [][]*pb.ResponseOp{nil, {put}, {read}, {put, put}, {{}}} {
		for _, hasSucceeded := range []bool{false, true} {
			f.Add(rpc.EncodeMessage(&pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 300}, Succeeded: hasSucceeded, Responses: responses}).GetContent())
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decodePutResponse(encoded)
		var expected pb.TxnResponse
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, &expected) != nil {
			return
		}
		revision, isAppliedPut := decodePutResponse(rpc.EncodeMessage(&expected).GetContent())
		require.Equal(t, expected.GetHeader().GetRevision(), revision)
		require.Equal(t, expected.Succeeded && getOnlyResponse(&expected).GetResponsePut() != nil, isAppliedPut)
	})
}

package load

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

func newRangeOperation(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
}

func newPutOperation(key, value []byte, lease int64) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: lease}}}
}

func newDeleteOperation(key, rangeEnd []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: rangeEnd}}}
}

// newCompareAndSwap returns the Txn that kube-apiserver sends to change a key.
func newCompareAndSwap(key []byte, modRevision int64, operations ...*pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision}}},
		Success: operations,
		Failure: []*pb.RequestOp{newRangeOperation(key)},
	}
}

// getOnlyResponse returns the response of a Txn with one operation, or nil.
func getOnlyResponse(response *pb.TxnResponse) *pb.ResponseOp {
	if len(response.Responses) != 1 {
		return nil
	}
	return response.Responses[0]
}

// appendGuardedPut appends the encoding of newCompareAndSwap with one put, without building its nine messages.
func appendGuardedPut(buffer, key, value []byte, modRevision, lease int64) []byte {
	// All field numbers take one byte.
	getFieldBytes := func(contentBytes int) int { return 1 + protowire.SizeBytes(contentBytes) }
	beginMessage := func(number protowire.Number, contentBytes int) {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(contentBytes))
	}
	keyBytes := getFieldBytes(len(key))
	beginMessage(1, 2+keyBytes+1+protowire.SizeVarint(uint64(modRevision))) // compare
	buffer = protofield.AppendInteger(buffer, 2, int64(pb.Compare_MOD))
	buffer = protofield.AppendInteger(protofield.AppendBytes(buffer, 3, key), 6, modRevision)

	putBytes := keyBytes + getFieldBytes(len(value))
	if lease != 0 {
		putBytes += 1 + protowire.SizeVarint(uint64(lease))
	}
	beginMessage(2, getFieldBytes(putBytes)) // success
	beginMessage(2, putBytes)                // request_put
	buffer = protofield.AppendBytes(protofield.AppendBytes(buffer, 1, key), 2, value)
	if lease != 0 {
		buffer = protofield.AppendInteger(buffer, 3, lease)
	}

	beginMessage(3, getFieldBytes(keyBytes)) // failure
	beginMessage(1, keyBytes)                // request_range
	return protofield.AppendBytes(buffer, 1, key)
}

// decodePutResponse returns the revision of a TxnResponse, and whether it succeeded with exactly one put.
func decodePutResponse(encoded []byte) (revision int64, isAppliedPut bool) {
	hasSucceeded, isPut, responseCount := false, false, 0
	fields := protofield.Reader{Remaining: encoded}
	for fields.ReadField() {
		nested := protofield.Reader{Remaining: fields.Bytes}
		switch fields.Number {
		case 1:
			for nested.ReadField() {
				if nested.Number == 3 {
					revision = nested.Integer
				}
			}
		case 2:
			hasSucceeded = fields.Integer != 0
		case 3:
			responseCount++
			isPut = nested.ReadField() && nested.Number == 2 && len(nested.Remaining) == 0
		}
		fields.Err = nested.Err
	}
	return revision, fields.Err == nil && hasSucceeded && isPut && responseCount == 1
}

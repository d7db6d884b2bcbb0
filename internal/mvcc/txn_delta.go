package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

const (
	// minDeltaValueBytes is the value size below which a delta saves too little to pay for reading its base.
	minDeltaValueBytes = 256
	// maxDeltaValueBytes bounds the base and the result of a delta, and so the memory into which a small command expands.
	maxDeltaValueBytes = 64 << 10
	// deltaHeaderBytes holds the length and the hash of the value.
	deltaHeaderBytes = 4 + 8
)

var deltaEncoders = sync.Pool{New: func() any { return new(delta.Encoder) }}

// EncodeWriteTxn is EncodeTxn for a request that goes through the log. Where it can, it replaces the new value by a
// delta against the old one.
func (s *Store) EncodeWriteTxn(request *pb.TxnRequest) ([]byte, error) {
	if err := prepareTxn(request); err != nil {
		return nil, err
	}
	if command := s.encodeDeltaTxn(request); command != nil {
		return command, nil
	}
	return encodeTxnCommand(kindTxn, request), nil
}

// encodeDeltaTxn returns nil unless request is a compare-and-swap on a key's current modification revision, and the
// delta is small. The comparison guarantees that every member has the same base if it executes the put.
func (s *Store) encodeDeltaTxn(request *pb.TxnRequest) []byte {
	put, baseRevision := findGuardedPut(request)
	if !isDeltaCandidate(put.GetValue()) || delta.IsCiphertext(put.GetValue()) {
		return nil
	}
	base, isCurrent := s.loadBase(put.Key, baseRevision)
	if !isCurrent || len(base) > maxDeltaValueBytes {
		return nil
	}
	payload := encodeValueDelta(base, put.Value)
	if payload == nil {
		return nil
	}
	deltaPut := &pb.PutRequest{Key: put.Key, Value: payload, Lease: put.Lease, PrevKv: put.PrevKv, IgnoreLease: put.IgnoreLease}
	command := encodeTxnCommand(kindDeltaTxn, &pb.TxnRequest{
		Compare: request.Compare,
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: deltaPut}}},
		Failure: request.Failure,
	})
	if s.isFollower {
		return command // The member that receives it accepts no certificate.
	}
	return appendCertificate(command, payload, base)
}

// loadBase returns the value of key if its current version is the one of baseRevision.
func (s *Store) loadBase(key []byte, baseRevision kv.Revision) (value []byte, isCurrent bool) {
	view := s.acquireView()
	defer view.Release()
	base, err := view.Get(key, view.GetRevision(), true)
	return base.Value, err == nil && base.ModRevision == baseRevision
}

func isDeltaCandidate(value []byte) bool {
	return len(value) >= minDeltaValueBytes && len(value) <= maxDeltaValueBytes
}

// encodeValueDelta returns the payload from which expandDelta builds value, or nil unless that halves its size.
func encodeValueDelta(previousValue, value []byte) []byte {
	encoder := deltaEncoders.Get().(*delta.Encoder)
	defer deltaEncoders.Put(encoder)
	payload := binary.LittleEndian.AppendUint32(make([]byte, 0, minDeltaValueBytes), uint32(len(value)))
	payload = binary.LittleEndian.AppendUint64(payload, xxh3.Hash(value))
	payload = encoder.Encode(payload, previousValue, value)
	if len(payload) >= len(value)/2 {
		return nil
	}
	return payload
}

// findGuardedPut returns nil unless request is a compare-and-swap on the modification revision of an existing key.
func findGuardedPut(request *pb.TxnRequest) (put *pb.PutRequest, baseRevision kv.Revision) {
	if len(request.Compare) != 1 || len(request.Success) != 1 {
		return nil, 0
	}
	guard, put := request.Compare[0], request.Success[0].GetRequestPut()
	if guard.Target != pb.Compare_MOD || guard.Result != pb.Compare_EQUAL || guard.GetModRevision() == 0 ||
		len(guard.RangeEnd) != 0 || !bytes.Equal(guard.Key, put.GetKey()) {
		return nil, 0
	}
	return put, kv.Revision(guard.GetModRevision())
}

// CheckedTxn is a result of EncodeWriteTxn that another process has sent.
type CheckedTxn struct {
	Command []byte
	// Request may have a delta in place of its value. RequestBytes is its approximate size with the value.
	Request      *pb.TxnRequest
	RequestBytes int
}

var errMalformedTxn = status.Error(codes.InvalidArgument, "revstore: the command is not a valid transaction")

// CheckTxnCommand validates received as EncodeWriteTxn does, and encodes it again, so that no malformed command enters
// the log. Apply checks the delta.
func CheckTxnCommand(received []byte) (CheckedTxn, error) {
	request := &pb.TxnRequest{}
	if len(received) == 0 || !commandKind(received[0]).isTxn() || proto.Unmarshal(received[1:], request) != nil {
		return CheckedTxn{}, errMalformedTxn
	}
	err := prepareTxn(request)
	if err != nil {
		return CheckedTxn{}, err
	}
	command := encodeTxnCommand(commandKind(received[0]), request)
	checked := CheckedTxn{Command: command, Request: request, RequestBytes: len(command) - 1}
	if commandKind(received[0]) == kindDeltaTxn {
		put, _ := findGuardedPut(request)
		if len(put.GetValue()) < deltaHeaderBytes {
			return CheckedTxn{}, errMalformedTxn
		}
		checked.RequestBytes += max(0, int(binary.LittleEndian.Uint32(put.Value))-len(put.Value))
	}
	return checked, nil
}

// EstimateCommandBytes returns the size of command, plus that of a value above UnaccountedBytes which it has as a delta.
func EstimateCommandBytes(command []byte) int {
	kind, payload := splitCommand(command)
	if kind != kindDeltaTxn {
		return len(command)
	}
	// TxnRequest.success, RequestOp.request_put and PutRequest.value have the same field number.
	const valuePathField, valuePathLength = 2, 3
	reader := protofield.Reader{Remaining: payload}
	for depth := 0; depth < valuePathLength && reader.ReadField(); {
		if reader.Number == valuePathField {
			reader.Remaining = reader.Bytes
			depth++
		}
	}
	valueBytes := (&operation{isDelta: true, value: reader.Remaining}).getValueBytes()
	if valueBytes <= UnaccountedBytes {
		return len(command)
	}
	return len(command) + min(valueBytes, maxDeltaValueBytes)
}

// getValueBytes returns the size of the value that the client sent with the put op.
func (op *operation) getValueBytes() int {
	if op.isDelta && len(op.value) >= deltaHeaderBytes {
		return int(binary.LittleEndian.Uint32(op.value))
	}
	return len(op.value)
}

// expandDelta returns the value of a put from encodeValueDelta, and its delta against previousValue. It rejects the
// put unless the result is the value that the client sent, so a proposer with diverged state cannot spread it.
func expandDelta(payload, previousValue []byte) (putValue, error) {
	return expandDeltaInto(nil, payload, previousValue)
}

// expandDeltaInto is expandDelta with a buffer of maxDeltaValueBytes for the value, or nil.
func expandDeltaInto(buffer, payload, previousValue []byte) (putValue, error) {
	if len(payload) < deltaHeaderBytes || binary.LittleEndian.Uint32(payload) > maxDeltaValueBytes {
		return putValue{}, rpctypes.ErrGRPCCorrupt
	}
	valueBytes := binary.LittleEndian.Uint32(payload)
	if buffer == nil {
		buffer = make([]byte, valueBytes)
	}
	expanded := putValue{value: buffer[:valueBytes], valueDelta: payload[deltaHeaderBytes:], hash: binary.LittleEndian.Uint64(payload[4:])}
	if delta.Apply(expanded.value, previousValue, expanded.valueDelta) != nil || xxh3.Hash(expanded.value) != expanded.hash {
		return putValue{}, rpctypes.ErrGRPCCorrupt
	}
	return expanded, nil
}

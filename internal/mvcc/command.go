package mvcc

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
)

// commandKind is the first byte of a command. Its high four bits are the format version.
type commandKind byte

const (
	kindTxn commandKind = 0x10 + iota
	kindCompact
	kindLeaseGrant
	kindLeaseRevoke
	kindLeaseRenew
	kindAlarm
	kindPolicy
	kindPurge
	kindRestore
	kindDeltaTxn
)

func (k commandKind) isTxn() bool { return k == kindTxn || k == kindDeltaTxn }

// Field numbers of the payloads that have no generated message.
const (
	policyRetentionField = 1
	policyQuotaField     = 2

	restoreRequestField      = 1
	restorePlanRevisionField = 2
	restoreKeyField          = 3
)

// EncodeTxn validates request and returns its command, whose response is a *pb.TxnResponse or a *PendingTxn.
func EncodeTxn(request *pb.TxnRequest) ([]byte, error) {
	if err := validateTxn(request); err != nil {
		return nil, err
	}
	return encodeCommand(kindTxn, request), nil
}

// EncodeCompact returns a command whose response is a *pb.CompactionResponse.
func EncodeCompact(request *pb.CompactionRequest) []byte {
	return encodeCommand(kindCompact, request)
}

// EncodeLeaseGrant returns a command whose response is a *pb.LeaseGrantResponse. request.ID must not be zero.
func EncodeLeaseGrant(request *pb.LeaseGrantRequest) []byte {
	return encodeCommand(kindLeaseGrant, request)
}

// EncodeLeaseRevoke returns a command whose response is a *pb.LeaseRevokeResponse.
func EncodeLeaseRevoke(request *pb.LeaseRevokeRequest) []byte {
	return encodeCommand(kindLeaseRevoke, request)
}

// EncodeLeaseRenew returns a command whose response is a *pb.LeaseKeepAliveResponse.
func EncodeLeaseRenew(request *pb.LeaseKeepAliveRequest) []byte {
	return encodeCommand(kindLeaseRenew, request)
}

// EncodeAlarm returns a command that activates or deactivates an alarm. Its response is a *pb.AlarmResponse.
func EncodeAlarm(request *pb.AlarmRequest) []byte {
	return encodeCommand(kindAlarm, request)
}

// EncodePurge returns a command whose response is a *historypb.PurgeResponse.
func EncodePurge(request *historypb.PurgeRequest) []byte {
	return encodeCommand(kindPurge, request)
}

// EncodePolicy returns a command that replaces the policy. It has no response.
func EncodePolicy(policy Policy) []byte {
	command := appendVarintField([]byte{byte(kindPolicy)}, policyRetentionField, int64(policy.Retention))
	return appendVarintField(command, policyQuotaField, policy.QuotaBytes)
}

func decodePolicy(payload []byte) (Policy, error) {
	var policy Policy
	fields := fieldReader{data: payload}
	for fields.readNext() {
		switch fields.number {
		case policyRetentionField:
			policy.Retention = time.Duration(fields.integer)
		case policyQuotaField:
			policy.QuotaBytes = fields.integer
		}
	}
	return policy, fields.err
}

func encodeCommand(kind commandKind, message proto.Message) []byte {
	command := append(make([]byte, 0, 1+proto.Size(message)), byte(kind))
	command, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(command, message)
	if err != nil {
		// Only a string field with invalid UTF-8 fails to encode, and no command has a string field.
		panic(fmt.Sprintf("encode command of kind %#x: %v", kind, err))
	}
	return command
}

func appendVarintField(buffer []byte, number protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), uint64(value))
}

func appendBytesField(buffer []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}

// fieldReader iterates over the varint and length-delimited fields of a protobuf message without copying them.
type fieldReader struct {
	data []byte
	err  error

	// The current field. Only one of integer and bytes is set.
	number  protowire.Number
	integer int64
	bytes   []byte
}

// readNext advances to the next field. It returns false at the end of the message or after setting err.
func (r *fieldReader) readNext() bool {
	if len(r.data) == 0 || r.err != nil {
		return false
	}
	number, wireType, tagSize := protowire.ConsumeTag(r.data)
	if tagSize < 0 {
		r.err = protowire.ParseError(tagSize)
		return false
	}
	data := r.data[tagSize:]
	r.number, r.integer, r.bytes = number, 0, nil
	var size int
	switch wireType {
	case protowire.VarintType:
		var value uint64
		value, size = protowire.ConsumeVarint(data)
		r.integer = int64(value)
	case protowire.BytesType:
		r.bytes, size = protowire.ConsumeBytes(data)
		r.bytes = r.bytes[:len(r.bytes):len(r.bytes)]
	default:
		size = protowire.ConsumeFieldValue(number, wireType, data)
	}
	if size < 0 {
		r.err = protowire.ParseError(size)
		return false
	}
	r.data = data[size:]
	return true
}

package mvcc

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// commandKind is the first byte of a command after its optional header.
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
	// kindSingleRevisionRestore is the restore of cluster version 1, which writes all keys in one revision.
	kindSingleRevisionRestore
	kindDeltaTxn
	kindClusterVersion
	kindRestore
	kindCommitNotice
	kindPutLimit

	kindMigrationStep commandKind = 0x20
	kindAccessChange  commandKind = 0x30
)

func (k commandKind) isTxn() bool { return k == kindTxn || k == kindDeltaTxn }

// IsUrgentCommand reports whether command must not wait behind clients' writes: a delayed renewal loses its lease, and
// the other commands bound the storage size.
func IsUrgentCommand(command []byte) bool {
	urgentKinds := []commandKind{kindLeaseRenew, kindCommitNotice, kindAlarm, kindPolicy, kindPutLimit}
	kind, _ := splitCommand(command)
	return slices.Contains(urgentKinds, kind)
}

// Field numbers of the payloads that have no generated message.
const (
	policyRetentionField      = 1
	policyQuotaField          = 2
	policyHidesCompactedField = 3

	restoreRequestField      = 1
	restorePlanRevisionField = 2
	restoreKeyField          = 3
	restoreValueDeltaField   = 4
	restoreLeaseField        = 5
)

// EncodeTxn validates request and returns its command, whose response is a *pb.TxnResponse or a *PendingTxn. It
// removes the unknown fields of request.
func EncodeTxn(request *pb.TxnRequest) ([]byte, error) {
	if err := prepareTxn(request); err != nil {
		return nil, err
	}
	return encodeTxnCommand(kindTxn, request), nil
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
	command := protofield.AppendInteger([]byte{byte(kindPolicy)}, policyRetentionField, int64(policy.Retention))
	if policy.HidesCompacted {
		command = protofield.AppendInteger(command, policyHidesCompactedField, int64(1))
	}
	return protofield.AppendInteger(command, policyQuotaField, policy.QuotaBytes)
}

func (a *applier) decodePolicy(payload []byte) (Policy, error) {
	var policy Policy
	fields := protofield.Reader{Remaining: payload}
	for fields.ReadField() {
		switch fields.Number {
		case policyRetentionField:
			policy.Retention = time.Duration(fields.Integer)
		case policyHidesCompactedField:
			policy.HidesCompacted = fields.Integer != 0
		case policyQuotaField:
			policy.QuotaBytes = fields.Integer
		default:
			fields.Err = a.refuseUnknownField(newUnknownFieldError("the command", fields.Number))
		}
	}
	return policy, fields.Err
}

// encodeCommand omits the unknown fields that a client has sent in message, which would stop every member.
func encodeCommand(kind commandKind, message proto.Message) []byte {
	return appendMessage([]byte{byte(kind)}, omitUnknownFields(message), 0)
}

// encodeTxnCommand is encodeCommand for a request that has passed prepareTxn.
func encodeTxnCommand(kind commandKind, request *pb.TxnRequest) []byte {
	return appendMessage([]byte{byte(kind)}, request, maxCertificateBytes)
}

// appendMessage returns a copy of prefix followed by message, with capacity for spareBytes more.
func appendMessage(prefix []byte, message proto.Message, spareBytes int) []byte {
	buffer := append(make([]byte, 0, len(prefix)+proto.Size(message)+spareBytes), prefix...)
	buffer, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
	if err != nil {
		// Only a string field with invalid UTF-8 fails to encode, and no command or state has a string field.
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer
}

package mvcc

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// prepareTxn makes the checks that need no state, and removes unknown fields.
func prepareTxn(request *pb.TxnRequest) error {
	if err := validateFields(request); err != nil {
		return err
	}
	removeUnknownTxnFields(request)
	return checkDuplicateKeys(request)
}

// removeUnknownTxnFields keeps unvalidated bytes out of the log. A field with a known number and another wire type is
// unknown to the protobuf library, which encodes it again, but txnDecoder would take it for the known field.
func removeUnknownTxnFields(request *pb.TxnRequest) {
	removeUnknownFields(request)
	for _, compare := range request.GetCompare() {
		removeUnknownFields(compare)
	}
	for _, branch := range getBranches(request) {
		for _, op := range branch {
			removeUnknownFields(op)
			switch inner := op.GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				removeUnknownFields(inner.RequestRange)
			case *pb.RequestOp_RequestPut:
				removeUnknownFields(inner.RequestPut)
			case *pb.RequestOp_RequestDeleteRange:
				removeUnknownFields(inner.RequestDeleteRange)
			case *pb.RequestOp_RequestTxn:
				removeUnknownTxnFields(inner.RequestTxn)
			}
		}
	}
}

func removeUnknownFields(message proto.Message) {
	if reflected := message.ProtoReflect(); len(reflected.GetUnknown()) > 0 {
		reflected.SetUnknown(nil)
	}
}

func validateFields(request *pb.TxnRequest) error {
	for _, compare := range request.GetCompare() {
		if len(compare.GetKey()) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
	}
	for _, branch := range getBranches(request) {
		for _, op := range branch {
			if err := validateOperation(op); err != nil {
				return err
			}
		}
	}
	return nil
}

func getBranches(request *pb.TxnRequest) [2][]*pb.RequestOp {
	return [2][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()}
}

func validateOperation(op *pb.RequestOp) error {
	switch request := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return ValidateRange(request.RequestRange)
	case *pb.RequestOp_RequestPut:
		return validatePut(request.RequestPut)
	case *pb.RequestOp_RequestDeleteRange:
		if len(request.RequestDeleteRange.GetKey()) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
		return nil
	case *pb.RequestOp_RequestTxn:
		return validateFields(request.RequestTxn)
	default:
		return rpctypes.ErrGRPCKeyNotFound
	}
}

// ValidateRange makes the checks of a range request that need no state.
func ValidateRange(request *pb.RangeRequest) error {
	switch {
	case len(request.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.SortOrder < pb.RangeRequest_NONE || request.SortOrder > pb.RangeRequest_DESCEND,
		request.SortTarget < pb.RangeRequest_KEY || request.SortTarget > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func validatePut(request *pb.PutRequest) error {
	switch {
	case len(request.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

// checkDuplicateKeys rejects a transaction in which some execution could give one key two events.
func checkDuplicateKeys(request *pb.TxnRequest) error {
	for _, branch := range getBranches(request) {
		var writes writeSet
		for index, op := range branch {
			if nested := op.GetRequestTxn(); nested != nil {
				if err := checkDuplicateKeys(nested); err != nil {
					return err
				}
			}
			if len(branch) > 1 {
				writes.addOperation(op, index)
			}
		}
		if writes.hasConflict() {
			return rpctypes.ErrGRPCDuplicateKey
		}
	}
	return nil
}

// writeSet holds what the operations of one branch can write. The writes of one operation do not conflict here:
// they belong to a nested transaction, whose branches exclude each other and are checked separately.
type writeSet struct {
	puts, deletes []plannedWrite
}

type plannedWrite struct {
	key, rangeEnd  []byte
	operationIndex int
	// followingCount is the number of puts of the same operation that directly follow a put in key order. Skipping them
	// keeps hasConflict from taking quadratic time.
	followingCount int
}

func (s *writeSet) addOperation(op *pb.RequestOp, index int) {
	if put := op.GetRequestPut(); put != nil {
		s.puts = append(s.puts, plannedWrite{key: put.Key, operationIndex: index})
	}
	if deletion := op.GetRequestDeleteRange(); deletion != nil {
		s.deletes = append(s.deletes, plannedWrite{key: deletion.Key, rangeEnd: deletion.RangeEnd, operationIndex: index})
	}
	for _, branch := range getBranches(op.GetRequestTxn()) {
		for _, nestedOp := range branch {
			s.addOperation(nestedOp, index)
		}
	}
}

func (s *writeSet) hasConflict() bool {
	compareKeys := func(a, b plannedWrite) int { return bytes.Compare(a.key, b.key) }
	slices.SortFunc(s.puts, compareKeys)
	for i := len(s.puts) - 1; i > 0; i-- {
		if s.puts[i-1].operationIndex == s.puts[i].operationIndex {
			s.puts[i-1].followingCount = s.puts[i].followingCount + 1
		} else if compareKeys(s.puts[i-1], s.puts[i]) == 0 {
			return true
		}
	}
	for _, deletion := range s.deletes {
		keys := kv.ParseRange(deletion.key, deletion.rangeEnd)
		i, _ := slices.BinarySearchFunc(s.puts, deletion, compareKeys)
		for ; i < len(s.puts) && keys.Contains(s.puts[i].key); i += 1 + s.puts[i].followingCount {
			if s.puts[i].operationIndex != deletion.operationIndex {
				return true
			}
		}
	}
	return false
}

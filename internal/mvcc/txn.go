package mvcc

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// ReadTxn evaluates a command from EncodeTxn whose branches hold only ranges, without the log.
func (s *Store) ReadTxn(command []byte, budget Budget) (*pb.TxnResponse, error) {
	request, err := new(txnDecoder).decodeTxn(command[1:])
	if err != nil {
		return nil, err
	}
	view := s.acquireView()
	defer view.Release()
	evaluator := txnEvaluator{reader: view.newMeteredReader(budget), budget: budget, needsResponse: true}
	return evaluator.evaluateTxn(&request)
}

// txnEvaluator evaluates one transaction.
type txnEvaluator struct {
	reader
	// A transaction that can write has an applier, and one that only reads has a budget.
	applier       *applier
	budget        Budget
	needsResponse bool
	// responseErr replaces a response that cannot be built. The writes take effect regardless, as they do on the
	// members that build none.
	responseErr error
	// pendingRanges and openRanges are the ranges that the response still lacks. The next write can change the result
	// of openRanges.
	pendingRanges, openRanges      []pendingRange
	inlineUsage, intermediateUsage readUsage

	// cached is the version of cachedKey before the transaction. It saves the second lookup of a compare-and-swap.
	cachedKey      []byte
	cached         kv.KeyValue
	hasCachedValue bool

	// request is the outermost transaction.
	request txn
	// putBytes is the charge for the puts of the selected branches.
	putBytes int64
	// compareTables is indexed by target. A table is built when the first comparison needs it.
	compareTables                                [pb.Compare_LEASE + 1]*compareTable
	directKeyCompareCount, indexScanCompareCount int
}

func (e *txnEvaluator) evaluateTxn(request *txn) (*pb.TxnResponse, error) {
	e.request = *request
	err := e.resolveTxn(request)
	if err == nil && e.applier != nil {
		err = e.applier.putUsage.chargePuts(e.putBytes)
	}
	if err != nil {
		return nil, err
	}
	response, err := e.executeTxn(request)
	if err != nil || !e.needsResponse {
		return nil, cmp.Or(err, e.responseErr)
	}
	response.Header.Revision = int64(e.GetRevision())
	return response, nil
}

// resolveTxn selects the branches and checks their operations against the state before the transaction, so that
// executeTxn never has to undo a write.
func (e *txnEvaluator) resolveTxn(request *txn) error {
	request.isSuccess = true
	for i := 0; i < len(request.compares) && request.isSuccess; i++ {
		var err error
		if request.isSuccess, err = e.evaluateCompare(&request.compares[i]); err != nil {
			return err
		}
	}
	branch := request.getBranch()
	for i := range branch {
		if err := e.checkOperation(&branch[i]); err != nil {
			return err
		}
	}
	return nil
}

func (e *txnEvaluator) checkOperation(op *operation) error {
	if op.kind == operationPut {
		e.putBytes += computePutBytes(op.key, op.getValueBytes())
	}
	switch {
	case op.kind == operationTxn:
		return e.resolveTxn(op.nested)
	case op.kind == operationRange && op.revision != 0:
		// The API checks a transaction that only reads, because its client can be exempt.
		if e.applier != nil && kv.Revision(op.revision) < e.applier.getOldestVisibleRevision() {
			return rpctypes.ErrGRPCCompacted
		}
		return e.checkRevision(kv.Revision(op.revision))
	case op.lease != 0 && !e.applier.leases.HasLease(kv.LeaseID(op.lease)):
		return rpctypes.ErrGRPCLeaseNotFound
	case op.ignoreValue || op.ignoreLease:
		current, err := e.getCurrent(op.key, true)
		if err == nil && !current.Exists() {
			return rpctypes.ErrGRPCKeyNotFound
		}
		if op.ignoreValue {
			e.putBytes += int64(len(current.Value))
		}
		return err
	}
	return nil
}

// getCurrent returns the version of key. The transaction must not have written key, which validation guarantees
// for the key of a put.
func (e *txnEvaluator) getCurrent(key []byte, withValue bool) (kv.KeyValue, error) {
	if e.cachedKey == nil || !bytes.Equal(key, e.cachedKey) || withValue && !e.hasCachedValue {
		current, err := e.Get(key, e.GetRevision(), withValue)
		if err != nil {
			return kv.KeyValue{}, err
		}
		e.cachedKey, e.cached, e.hasCachedValue = key, current, withValue
	}
	return e.cached, nil
}

// executeTxn runs the selected branch. Like the other execute methods, it returns nil unless needsResponse is set.
func (e *txnEvaluator) executeTxn(request *txn) (*pb.TxnResponse, error) {
	var responses []*pb.ResponseOp
	branch := request.getBranch()
	for i := range branch {
		response, err := e.executeOperation(&branch[i])
		if err != nil {
			return nil, err
		}
		if e.needsResponse {
			responses = append(responses, response)
		}
	}
	if !e.needsResponse {
		return nil, nil
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: request.isSuccess, Responses: responses}, nil
}

func (e *txnEvaluator) executeOperation(op *operation) (*pb.ResponseOp, error) {
	switch op.kind {
	case operationRange:
		return e.executeRange(op)
	case operationPut:
		return e.executePut(op)
	case operationDelete:
		return e.executeDelete(op)
	default:
		response, err := e.executeTxn(op.nested)
		if response == nil {
			return nil, err
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: response}}, nil
	}
}

func (e *txnEvaluator) executeRange(op *operation) (*pb.ResponseOp, error) {
	if !e.needsResponse {
		return nil, nil
	}
	request := &pb.RangeRequest{}
	if err := proto.Unmarshal(op.encodedRange, request); err != nil {
		return nil, err
	}
	response := &pb.RangeResponse{Header: e.newHeader()}
	err := e.readOrDeferRange(request, func(result *pb.RangeResponse) {
		response.Kvs, response.Count, response.More = result.Kvs, result.Count, result.More
	})
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}, err
}

func (e *txnEvaluator) executePut(op *operation) (*pb.ResponseOp, error) {
	if err := e.readIntermediateRanges(); err != nil {
		return nil, err
	}
	// If op omits its values, its comparison has shown that the key is at op.predictedFrom.
	previous, err := e.getCurrent(op.key, !op.omitsValues)
	if err != nil {
		return nil, err
	}
	value, err := op.buildValue(&previous)
	if err != nil {
		return nil, err
	}
	lease := kv.LeaseID(op.lease)
	if op.ignoreLease {
		lease = previous.Lease
	}
	if err := e.applier.putKey(op.key, &value, lease, &previous); err != nil || !e.needsResponse {
		return nil, err
	}
	response := &pb.PutResponse{Header: e.newHeader()}
	if op.withPrevious && previous.Exists() {
		e.setPreviousVersion(response, op.key, &previous)
	}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: response}}, nil
}

func (e *txnEvaluator) executeDelete(op *operation) (*pb.ResponseOp, error) {
	response := &pb.DeleteRangeResponse{}
	if op.withPrevious && e.needsResponse {
		request := &pb.RangeRequest{Key: op.key, RangeEnd: op.rangeEnd}
		if err := e.readOrDeferRange(request, func(result *pb.RangeResponse) { response.PrevKvs = result.Kvs }); err != nil {
			return nil, err
		}
	}
	err := e.readIntermediateRanges()
	if err == nil {
		response.Deleted, err = e.applier.deleteRange(kv.ParseRange(op.key, op.rangeEnd))
	}
	if err != nil || !e.needsResponse {
		return nil, err
	}
	response.Header = e.newHeader()
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}, nil
}

// hasPut reports whether any branch holds a put.
func (t *txn) hasPut() bool {
	for _, branch := range [][]operation{t.success, t.failure} {
		for i := range branch {
			if op := &branch[i]; op.kind == operationPut || op.kind == operationTxn && op.nested.hasPut() {
				return true
			}
		}
	}
	return false
}

package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// These limits apply to all reads of one write transaction together. They affect only the member that responds.
const (
	// Reads beyond maxInlineKeyCount or maxInlineBytes happen after Apply. The last single key may exceed maxInlineBytes,
	// so a put or a compare-and-swap reads after Apply only if memory is short.
	maxInlineKeyCount = 1000
	maxInlineBytes    = 4 << 20
	// maxIntermediateBytes limits the ranges between two writes, and maxIntermediateScanCount the keys that they sort or
	// filter. No revision holds their state, so they must be read on the apply goroutine.
	maxIntermediateBytes     = 64 << 20
	maxIntermediateScanCount = 2_000_000
)

var errIntermediateRangeTooLarge = status.Error(codes.Unknown,
	"revstore: the transaction was applied, but the ranges between its writes exceed 64 MiB or the available memory, or sort or filter over 2,000,000 keys")

// PendingTxn is the response of a write transaction that needs Store.CompleteTxn, because it is large or because some of
// its ranges are still to be read.
type PendingTxn struct {
	response *pb.TxnResponse
	ranges   []pendingRange
}

// GetSizeBytes returns the size of the part of the response that is in memory.
func (p *PendingTxn) GetSizeBytes() int { return proto.Size(p.response) }

// DiscardRanges frees the results that Store.CompleteTxn can read again.
func (p *PendingTxn) DiscardRanges() {
	for i := range p.ranges {
		p.ranges[i].setResponse(&pb.RangeResponse{})
		p.ranges[i].isRead = false
	}
}

// pendingRange is a request with an explicit revision, and the function that copies its result into the response.
type pendingRange struct {
	request     *pb.RangeRequest
	setResponse func(*pb.RangeResponse)
	// isRead reports that the response has the result, which can be discarded and read again.
	isRead bool
}

// CompleteTxn charges a transaction's response to budget, and reads its remaining ranges. After an error, pending holds
// little more than the ranges between its writes, and the call can be repeated. It fails if a Compact without retention,
// or a purge, has since discarded the revision of a range.
func (s *Store) CompleteTxn(pending *PendingTxn, budget Budget) (*pb.TxnResponse, error) {
	view := s.acquireView()
	defer view.Release()
	err := ErrBudgetExceeded
	if (doubledBudget{budget}).Reserve(pending.GetSizeBytes()) {
		err = view.newMeteredReader(budget).readPendingRanges(pending.ranges, budget)
	}
	if err == nil {
		return pending.response, nil
	}
	pending.DiscardRanges()
	return nil, err
}

// readPendingRanges sets all responses or none.
func (r reader) readPendingRanges(ranges []pendingRange, budget Budget) (err error) {
	responses := make([]*pb.RangeResponse, len(ranges))
	for i := 0; i < len(ranges) && err == nil; i++ {
		if !ranges[i].isRead {
			responses[i], err = r.readRange(ranges[i].request, budget)
		}
	}
	for i := 0; i < len(ranges) && err == nil; i++ {
		if !ranges[i].isRead {
			ranges[i].setResponse(responses[i])
		}
	}
	return err
}

// resultMemory bounds what all transactions of one Apply call read for their responses.
type resultMemory struct{ usedBytes, maxBytes int }

// getTxnLimits returns the limits of the next transaction. Half of the memory is kept for intermediate ranges, which
// cannot be deferred.
func (m *resultMemory) getTxnLimits() (inlineBytes, intermediateBytes int) {
	inlineBytes = min(max(m.maxBytes/2-m.usedBytes, 0), maxInlineBytes)
	return inlineBytes, min(max(m.maxBytes-m.usedBytes-inlineBytes, UnaccountedBytes), maxIntermediateBytes)
}

// readUsage is what a transaction has read on the apply goroutine.
type readUsage struct {
	keyCount            int64
	sizeBytes, maxBytes int
}

// chargeRead calls read with what is left of maxBytes, and adds what it reserved. A refused read uses up maxBytes.
func (u *readUsage) chargeRead(maxBytes int, read func(Budget) error) error {
	budget := &fixedBudget{2 * (maxBytes - u.sizeBytes)} // readRange charges twice.
	err := read(budget)
	if u.sizeBytes = maxBytes; err == nil {
		u.sizeBytes -= budget.remainingBytes / 2
	}
	return err
}

func (e *txnEvaluator) canReadInline() bool {
	return e.inlineUsage.keyCount < maxInlineKeyCount && e.inlineUsage.sizeBytes < e.inlineUsage.maxBytes
}

// readOrDeferRange passes the result of request to setResponse: now, or after Apply if reading it would delay other
// writes.
func (e *txnEvaluator) readOrDeferRange(request *pb.RangeRequest, setResponse func(*pb.RangeResponse)) error {
	response, err := e.readInlineRange(request)
	if err == nil {
		setResponse(response)
	}
	if e.applier != nil && (err == nil && e.hasLargeResponse() || errors.Is(err, ErrBudgetExceeded)) {
		return e.deferRange(pendingRange{request, setResponse, err == nil})
	}
	return err
}

func (e *txnEvaluator) hasLargeResponse() bool {
	return e.inlineUsage.sizeBytes+e.intermediateUsage.sizeBytes > UnaccountedBytes
}

// readInlineRange returns ErrBudgetExceeded for a range that does not fit the remaining limits.
func (e *txnEvaluator) readInlineRange(request *pb.RangeRequest) (response *pb.RangeResponse, err error) {
	keyCount, maxBytes := int64(1), e.inlineUsage.maxBytes
	switch {
	case e.applier == nil:
		return e.readRange(request, e.budget)
	case !e.canReadInline():
		return nil, ErrBudgetExceeded
	case len(request.RangeEnd) == 0:
		maxBytes = MaxResponseBytes / 2
	case request.Revision > 0:
		// Even its count would read a record for each key that was created or deleted since.
		return nil, ErrBudgetExceeded
	case !request.CountOnly:
		keyCount, err = e.Count(kv.ParseRange(request.Key, request.RangeEnd), e.GetRevision())
	}
	if err != nil || e.inlineUsage.keyCount+keyCount > maxInlineKeyCount {
		return nil, cmp.Or(err, ErrBudgetExceeded)
	}
	e.inlineUsage.keyCount += keyCount
	err = e.inlineUsage.chargeRead(maxBytes, func(budget Budget) (err error) {
		response, err = e.readRange(request, budget)
		return err
	})
	return response, err
}

// deferRange gives deferred an explicit revision, and adds it to pendingRanges or openRanges.
func (e *txnEvaluator) deferRange(deferred pendingRange) error {
	request, revision := deferred.request, e.GetRevision()
	switch request.Revision = cmp.Or(max(request.Revision, 0), int64(revision)); {
	case !e.applier.isOpen || request.Revision < int64(revision):
	case len(request.RangeEnd) > 0:
		e.openRanges = append(e.openRanges, deferred)
		return nil
	default:
		// A key has at most one event in a revision, so its version is that of this revision or of the previous one.
		version, err := e.Get(request.Key, revision, false)
		if err != nil || !version.Exists() {
			deferred.setResponse(&pb.RangeResponse{})
			return err
		}
		request.Revision = int64(max(version.ModRevision, revision-1))
	}
	e.pendingRanges = append(e.pendingRanges, deferred)
	return nil
}

// setPreviousVersion sets response.PrevKv to previous, which the revision being written has replaced.
func (e *txnEvaluator) setPreviousVersion(response *pb.PutResponse, key []byte, previous *kv.KeyValue) {
	isRead := e.canReadInline()
	if isRead {
		e.inlineUsage.sizeBytes += getSizeBytes(previous)
		response.PrevKv = newMessage(previous)
		if !e.hasLargeResponse() {
			return
		}
	}
	// previous.Key shares its allocation with the value, and key with the command.
	request := &pb.RangeRequest{Key: bytes.Clone(key), Revision: int64(e.GetRevision() - 1)}
	e.pendingRanges = append(e.pendingRanges, pendingRange{request, func(result *pb.RangeResponse) {
		response.PrevKv = nil
		for _, version := range result.Kvs {
			response.PrevKv = version
		}
	}, isRead})
}

// readIntermediateRanges reads openRanges. It precedes each write.
func (e *txnEvaluator) readIntermediateRanges() error {
	e.openRanges = slices.DeleteFunc(e.openRanges, func(open pendingRange) bool { return open.isRead })
	if len(e.openRanges) == 0 {
		return nil
	}
	err := e.chargeIntermediateScans()
	if err == nil {
		err = e.intermediateUsage.chargeRead(e.intermediateUsage.maxBytes, func(budget Budget) error {
			return e.readPendingRanges(e.openRanges, budget)
		})
	}
	if e.openRanges = nil; errors.Is(err, ErrBudgetExceeded) {
		e.needsResponse, e.responseErr, e.pendingRanges = false, errIntermediateRangeTooLarge, nil
		return nil
	}
	return err
}

// chargeIntermediateScans counts the keys of those openRanges that can scan more keys than they return.
func (e *txnEvaluator) chargeIntermediateScans() error {
	for _, open := range e.openRanges {
		if request := open.request; !request.CountOnly && (!isKeyOrder(request) || hasRevisionFilter(request)) {
			keyCount, err := e.Count(kv.ParseRange(request.Key, request.RangeEnd), e.GetRevision())
			if e.intermediateUsage.keyCount += keyCount; err != nil || e.intermediateUsage.keyCount > maxIntermediateScanCount {
				return cmp.Or(err, ErrBudgetExceeded)
			}
		}
	}
	return nil
}

package mvcc

import (
	"cmp"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// A range of a write transaction is read after Apply if it has more keys or bytes than these.
	maxInlineKeyCount = 1000
	maxInlineBytes    = 4 << 20
	// maxIntermediateBytes limits the ranges between two writes of a transaction. No revision holds their state, so
	// they must be read on the apply goroutine.
	maxIntermediateBytes = 64 << 20
)

var errIntermediateRangeTooLarge = status.Error(codes.Unknown,
	"revstore: the transaction was applied, but the ranges between its writes exceed 64 MiB")

// PendingTxn is the response of a write transaction whose large ranges are still to be read, by Store.CompleteTxn.
type PendingTxn struct {
	response *pb.TxnResponse
	ranges   []pendingRange
}

// pendingRange is a request with an explicit revision, and the function that copies its result into the response.
type pendingRange struct {
	request     *pb.RangeRequest
	setResponse func(*pb.RangeResponse)
}

// CompleteTxn reads the remaining ranges of a transaction. After an error it can be called again. It fails if a Compact
// without retention, or a purge, has since discarded their revision.
func (s *Store) CompleteTxn(pending *PendingTxn, budget Budget) (*pb.TxnResponse, error) {
	view := s.acquireView()
	defer view.Release()
	return pending.response, view.readPendingRanges(pending.ranges, budget)
}

// readPendingRanges sets all responses or none.
func (r reader) readPendingRanges(ranges []pendingRange, budget Budget) (err error) {
	responses := make([]*pb.RangeResponse, len(ranges))
	for i := range ranges {
		if responses[i], err = r.readRange(ranges[i].request, budget); err != nil {
			return err
		}
	}
	for i := range ranges {
		ranges[i].setResponse(responses[i])
	}
	return nil
}

// readOrDeferRange passes the result of request to setResponse: now, or after Apply if reading it would delay other
// writes.
func (e *txnEvaluator) readOrDeferRange(request *pb.RangeRequest, setResponse func(*pb.RangeResponse)) error {
	budget, isLarge := e.budget, false
	if budget == nil && len(request.RangeEnd) == 0 {
		budget = &fixedBudget{MaxResponseBytes}
	}
	revision := cmp.Or(kv.Revision(max(request.Revision, 0)), e.GetRevision())
	if budget == nil {
		keyCount, err := e.Count(kv.ParseRange(request.Key, request.RangeEnd), revision)
		if err != nil {
			return err
		}
		budget, isLarge = &fixedBudget{maxInlineBytes}, keyCount > maxInlineKeyCount && !request.CountOnly
	}
	if !isLarge {
		response, err := e.readRange(request, budget)
		if err == nil {
			setResponse(response)
		}
		if e.applier == nil || !errors.Is(err, ErrBudgetExceeded) {
			return err
		}
	}
	request.Revision = int64(revision)
	e.pendingRanges = append(e.pendingRanges, pendingRange{request, setResponse})
	return nil
}

// readIntermediateRanges reads the pending ranges at the revision being written. It precedes each write.
func (e *txnEvaluator) readIntermediateRanges() error {
	if len(e.pendingRanges) == 0 || !e.applier.isOpen {
		return nil
	}
	var ranges []pendingRange
	e.pendingRanges = slices.DeleteFunc(e.pendingRanges, func(pending pendingRange) bool {
		isIntermediate := kv.Revision(pending.request.Revision) == e.GetRevision()
		if isIntermediate {
			ranges = append(ranges, pending)
		}
		return isIntermediate
	})
	if e.intermediateBudget == nil {
		e.intermediateBudget = &fixedBudget{2 * maxIntermediateBytes} // readRange charges twice.
	}
	err := e.readPendingRanges(ranges, e.intermediateBudget)
	if errors.Is(err, ErrBudgetExceeded) {
		e.needsResponse, e.responseErr, e.pendingRanges = false, errIntermediateRangeTooLarge, nil
		return nil
	}
	return err
}

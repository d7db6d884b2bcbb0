package limit

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// The cost of a write estimates the work of every member's apply step, in single-key operations. The admission window
// counts only commands and their bytes. See journal/resource-limits.md.
const (
	// valueCopyCost is that of a put with ignore_value, which loads and writes a value of unknown size.
	valueCopyCost = 64
	// rangeCost is that of a comparison, a read or a deletion of an unknown number of keys.
	rangeCost = 256
	// MaxOrdinaryCost is the cost above which a write is expensive.
	MaxOrdinaryCost = 8
	// maxPendingCost bounds the expensive writes that a member has in the log.
	maxPendingCost = 4096
)

// EstimateCost returns the highest cost of an execution of request.
func EstimateCost(request *pb.TxnRequest) (cost int) {
	for _, branch := range [][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()} {
		branchCost := 0
		for _, op := range branch {
			branchCost += estimateOperationCost(op)
		}
		cost = max(cost, branchCost)
	}
	for _, compare := range request.GetCompare() {
		if len(compare.GetRangeEnd()) > 0 {
			cost += rangeCost
		} else {
			cost++
		}
	}
	return cost
}

func estimateOperationCost(op *pb.RequestOp) int {
	switch {
	case op.GetRequestTxn() != nil:
		return max(1, EstimateCost(op.GetRequestTxn()))
	case op.GetRequestPut().GetIgnoreValue():
		return valueCopyCost
	case len(op.GetRequestRange().GetRangeEnd())+len(op.GetRequestDeleteRange().GetRangeEnd()) > 0:
		return rangeCost
	default:
		return 1
	}
}

// CountScannedKeys returns the cost that EstimateCost omits: the keys beyond rangeCost that the comparisons and
// deletions of request would visit now. It stops at maxPendingCost.
func CountScannedKeys(store *mvcc.Store, request *pb.TxnRequest) (keyCount int) {
	addRange := func(key, rangeEnd []byte) {
		if len(rangeEnd) > 0 && keyCount < maxPendingCost {
			// After an error, the write has only its estimated cost.
			response, _ := store.Range(&pb.RangeRequest{Key: key, RangeEnd: rangeEnd, CountOnly: true})
			keyCount += max(int(response.GetCount())-rangeCost, 0)
		}
	}
	var addTxn func(*pb.TxnRequest)
	addTxn = func(txn *pb.TxnRequest) {
		for _, compare := range txn.GetCompare() {
			addRange(compare.GetKey(), compare.GetRangeEnd())
		}
		for _, branch := range [][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
			for _, op := range branch {
				addRange(op.GetRequestDeleteRange().GetKey(), op.GetRequestDeleteRange().GetRangeEnd())
				addTxn(op.GetRequestTxn())
			}
		}
	}
	addTxn(request)
	return keyCount
}

// CostLimiter makes expensive writes wait outside the proposal queue, so that other writes overtake them.
type CostLimiter struct {
	available     *admission.FairSemaphore
	waitingWrites prometheus.Gauge
}

// NewCostLimiter registers the metric of the result.
func NewCostLimiter(config Config) *CostLimiter {
	return &CostLimiter{
		available: admission.NewFairSemaphore(maxPendingCost),
		waitingWrites: promauto.With(config.Registry).NewGauge(prometheus.GaugeOpts{
			Name: "revstore_expensive_writes_waiting",
			Help: "Expensive writes that wait for earlier ones to be applied.",
		}),
	}
}

// AcquireCost waits until a write of cost may be proposed. The caller must call release once that is applied.
func (l *CostLimiter) AcquireCost(ctx context.Context, cost int) (release func(), err error) {
	weight := int64(min(cost, maxPendingCost))
	l.waitingWrites.Inc()
	defer l.waitingWrites.Dec()
	return func() { l.available.Release(weight) }, l.available.Acquire(ctx, weight)
}

package api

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
	// A write above maxOrdinaryCost is expensive. maxPendingCost bounds those that a member has in the log.
	maxOrdinaryCost = 8
	maxPendingCost  = 4096
)

// estimateCost returns the highest cost of an execution of request.
func estimateCost(request *pb.TxnRequest) (cost int) {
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
		return max(1, estimateCost(op.GetRequestTxn()))
	case op.GetRequestPut().GetIgnoreValue():
		return valueCopyCost
	case len(op.GetRequestRange().GetRangeEnd())+len(op.GetRequestDeleteRange().GetRangeEnd()) > 0:
		return rangeCost
	default:
		return 1
	}
}

// countScannedKeys returns the cost that estimateCost omits: the keys beyond rangeCost that the comparisons and deletions
// of request would visit now. It stops at maxPendingCost.
func (s *service) countScannedKeys(request *pb.TxnRequest) (keyCount int) {
	addRange := func(key, rangeEnd []byte) {
		if len(rangeEnd) > 0 && keyCount < maxPendingCost {
			// After an error, the write has only its estimated cost.
			response, _ := s.Backend.GetStore().Range(&pb.RangeRequest{Key: key, RangeEnd: rangeEnd, CountOnly: true})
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

// costLimiter makes expensive writes wait outside the proposal queue, so that other writes overtake them.
type costLimiter struct {
	member        Member
	available     *admission.FairSemaphore
	waitingWrites prometheus.Gauge
}

func newCostLimiter(config Config) *costLimiter {
	return &costLimiter{
		member: config.Member, available: admission.NewFairSemaphore(maxPendingCost),
		waitingWrites: promauto.With(config.Registry).NewGauge(prometheus.GaugeOpts{
			Name: "revstore_expensive_writes_waiting", Help: "Expensive writes that wait for earlier ones to be applied.",
		}),
	}
}

// executeCommand counts cost until command is applied, also if ctx ends earlier.
func (l *costLimiter) executeCommand(ctx context.Context, command []byte, cost int) (any, error) {
	weight := int64(min(cost, maxPendingCost))
	l.waitingWrites.Inc()
	err := l.available.Acquire(ctx, weight)
	l.waitingWrites.Dec()
	if err != nil {
		return nil, err
	}
	return executeAndRelease(ctx, l.member, command, func() { l.available.Release(weight) })
}

// executeAndRelease calls release when command has been applied or has failed, which can be after ctx has ended.
func executeAndRelease(ctx context.Context, member Member, command []byte, release func()) (any, error) {
	var response any
	applied := make(chan error, 1)
	member.QueueProposal(ctx, command, func(result mvcc.Result, err error) {
		release()
		response, err = unpackResult(result, err)
		applied <- err
	})
	member.FlushProposals()
	select {
	case err := <-applied:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

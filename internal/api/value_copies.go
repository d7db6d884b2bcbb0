package api

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// maxPendingCopyCount bounds the puts with ignore_value that a member has in the log. Each takes a few bytes of the
// admission window, but makes every member's apply step load and write a whole value. See journal/resource-limits.md.
const maxPendingCopyCount = 64

// countValueCopies returns the highest number of puts with ignore_value that request, which may be nil, can execute.
func countValueCopies(request *pb.TxnRequest) (maxCount int) {
	for _, branch := range [][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()} {
		copyCount := 0
		for _, op := range branch {
			copyCount += countValueCopies(op.GetRequestTxn())
			if op.GetRequestPut().GetIgnoreValue() {
				copyCount++
			}
		}
		maxCount = max(maxCount, copyCount)
	}
	return maxCount
}

// copyLimiter makes commands that copy values wait outside the proposal queue, so that other writes overtake them.
type copyLimiter struct {
	member        Member
	available     *semaphore.Weighted
	waitingWrites prometheus.Gauge
}

func newCopyLimiter(config Config) *copyLimiter {
	return &copyLimiter{
		member: config.Member, available: semaphore.NewWeighted(maxPendingCopyCount),
		waitingWrites: promauto.With(config.Registry).NewGauge(prometheus.GaugeOpts{
			Name: "revstore_copying_writes_waiting", Help: "Writes with ignore_value that wait for earlier ones to be applied.",
		}),
	}
}

// executeCommand counts the copies until command is applied, also if ctx ends earlier.
func (l *copyLimiter) executeCommand(ctx context.Context, command []byte, copyCount int) (any, error) {
	weight := int64(min(copyCount, maxPendingCopyCount))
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

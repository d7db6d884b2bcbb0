package api

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// executeExpensiveCommand counts cost until command is applied, also if ctx ends earlier. It refuses a
// command that has waited almost for the request timeout.
func (s *service) executeExpensiveCommand(ctx context.Context, command []byte, cost int) (any, error) {
	timeout := deadline.GetQueueTimeout(ctx)
	waitCtx, cancel := context.WithTimeoutCause(ctx, timeout, rpctypes.ErrGRPCRequestTooManyRequests)
	defer cancel()
	release, err := s.expensiveWrites.AcquireCost(waitCtx, cost)
	if err != nil {
		return nil, context.Cause(waitCtx)
	}
	return executeAndRelease(ctx, s.Member, command, release)
}

// executeAndRelease calls release when command has been applied or has failed, which can be after ctx has ended.
func executeAndRelease(ctx context.Context, member Member, command []byte, release func()) (any, error) {
	return deadline.RunWait(ctx, func(ctx context.Context) (any, error) {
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
	})
}

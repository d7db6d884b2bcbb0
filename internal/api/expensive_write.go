package api

import (
	"context"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// executeExpensiveCommand counts cost until command is applied, also if ctx ends earlier.
func (s *service) executeExpensiveCommand(ctx context.Context, command []byte, cost int) (any, error) {
	release, err := s.expensiveWrites.AcquireCost(ctx, cost)
	if err != nil {
		return nil, err
	}
	return executeAndRelease(ctx, s.Member, command, release)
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

package replica

import (
	"context"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

var _ consensus.Previewer = (*machine)(nil)

func (m *machine) StartLookahead() consensus.PreviewFunc {
	lookahead := m.store.StartLookahead()
	return func(batch *consensus.Batch) ([]any, bool) {
		results, canContinue := lookahead.PreviewBatch(&mvcc.Batch{
			Index: batch.Index, Elapsed: batch.Elapsed, Commands: batch.Commands,
			FollowsLoss: batch.FollowsLoss, IsProvisional: batch.IsProvisional,
		})
		values := make([]any, len(results))
		for position, result := range results {
			if result != nil {
				values[position] = result
			}
		}
		return values, canContinue
	}
}

// ConfirmLeader returns nil once a leader has confirmed its majority to this member, whose store may still be behind.
func (r *Replica) ConfirmLeader(ctx context.Context) error {
	if r.fileSystem.isWaiting() {
		return r.WaitForReadIndex(ctx) // This member refuses renewals, and nothing answers them ahead of apply.
	}
	_, err := awaitResult(ctx, func(ctx context.Context, callback func(any, error)) {
		r.node.RequestLeaderConfirmation(ctx, func(err error) { callback(nil, err) })
	})
	return err
}

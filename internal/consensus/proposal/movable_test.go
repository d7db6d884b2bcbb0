package proposal

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/status"
)

type movableCall struct{}

func (movableCall) IsMovable() bool { return true }

func TestOnlyProposalsThatCannotCommitAreMoved(t *testing.T) {
	queue, errorsBySequence := newFairnessQueue(), map[uint64]error{}
	addProposal := func(isMovable, isUrgent bool) {
		proposed, sequence := newClientProposal(10, isUrgent), queue.lastSequence+1
		if isMovable {
			proposed.Caller = context.WithValue(t.Context(), status.MovableCallKey{}, movableCall{})
		}
		proposed.Callback = func(_ any, err error) { errorsBySequence[sequence] = err }
		require.NoError(t, queue.AddProposal(0, proposed))
	}
	addProposal(true, false)
	require.Equal(t, []uint64{1}, sendForwards(queue, 0))
	queue.SetPaused(true)
	addProposal(true, false)
	addProposal(false, false)
	addProposal(false, true)
	require.Equal(t, []uint64{4}, sendForwards(queue, 0), "only the renewal passes the pause")
	require.NoError(t, queue.CheckInvariants())

	require.Equal(t, 1, queue.RefuseMovableProposals())
	require.Equal(t, map[uint64]error{2: request.ErrOverloaded}, errorsBySequence)
	queue.SetPaused(false)
	require.Equal(t, []uint64{3}, sendForwards(queue, 0))

	queue.RetryEarlierTerms(2)
	require.Equal(t, 1, queue.RefuseMovableProposals())
	require.ErrorIs(t, errorsBySequence[1], request.ErrOverloaded)
	require.NoError(t, queue.CheckInvariants())
}

package proposal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

func TestStartOfOverloadRefusesBacklogInsteadOfServingItLate(t *testing.T) {
	const capacityPerMillisecond, stepCount = 12, 3000
	for _, factor := range []int{2, 4} {
		clock := new(admissiontest.Clock)
		queue := NewQueue(election.Config{}, 1, membudget.Ample, admission.NewController(admission.Config{Clock: clock}))
		var sent []Result
		var maxLatency time.Duration
		refusedSequences := map[uint64]bool{}
		for range stepCount {
			clock.Sleep(time.Millisecond)
			now := clock.ReadMonotonic()
			for range factor * capacityPerMillisecond {
				sequence := queue.lastSequence + 1
				_ = queue.AddProposal(now, Proposal{Callback: func(_ any, err error) {
					require.ErrorIs(t, err, request.ErrOverloaded)
					refusedSequences[sequence] = true
				}})
			}
			queue.SendForwards(now, 1, 0, func(forward Forward) {
				for _, sequence := range listSequences(forward.Records) {
					sent = append(sent, Result{Sequence: sequence})
				}
			})
			require.GreaterOrEqual(t, len(sent), capacityPerMillisecond, "the log is idle")
			queue.CompleteProposals(now, sent[:capacityPerMillisecond])
			for _, applied := range sent[:capacityPerMillisecond] {
				require.False(t, refusedSequences[applied.Sequence], "a refused write was sent")
				maxLatency = max(maxLatency, applied.Duration)
			}
			sent = sent[capacityPerMillisecond:]
		}
		require.NoError(t, queue.CheckInvariants())
		t.Logf("at %d times the capacity, the slowest write took %s", factor, maxLatency)
		require.LessOrEqual(t, maxLatency, 320*time.Millisecond)
	}
}

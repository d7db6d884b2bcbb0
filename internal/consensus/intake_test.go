package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProposerDoesNotWaitBehindPendingFlush(t *testing.T) {
	f := startTestFollower(t)
	f.node.QueueProposal(nil, []byte("first"), 5, func(any, error) {})
	f.node.mutex.Lock()
	require.True(t, f.node.intake.tryStartFlush())
	f.node.Propose([]byte("second"), func(any, error) {})
	f.node.mutex.Unlock()
	f.node.update(func() {})
	require.Len(t, f.packets[0][0].forward.Records, 2)

	f.node.Propose([]byte("third"), func(any, error) {})
	require.Len(t, f.packets, 2)
}

func TestFullIntakeIsAdmittedWithoutFlush(t *testing.T) {
	f := startTestFollower(t)
	var refusedCount int
	for range 100 {
		f.node.QueueProposal(nil, []byte("command"), maxIntakeBytes, func(_ any, err error) {
			require.ErrorIs(t, err, ErrOverloaded)
			refusedCount++
		})
	}
	require.Positive(t, refusedCount)
	require.Equal(t, 100-refusedCount, f.node.proposals.GetPendingCount())
}

func TestStopFailsProposalsInIntake(t *testing.T) {
	f := startTestFollower(t)
	var results []error
	recordResult := func(_ any, err error) { results = append(results, err) }
	f.node.QueueProposal(nil, []byte("before"), 6, recordResult)
	f.node.Stop(ErrStopped)
	f.node.Propose([]byte("after"), recordResult)
	require.Equal(t, []error{ErrStopped, ErrStopped}, results)
}

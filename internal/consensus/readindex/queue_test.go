package readindex

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// confirmRead runs a round of one read, which the leader of required.Term answers with required.Index.
func confirmRead(t *testing.T, queue *Queue, required logentry.Position, callback func(error)) {
	require.NoError(t, queue.AddRead(0, callback))
	queue.ConfirmRound(required.Term, raft.ReadState{Index: required.Index, RequestCtx: queue.StartRound(0)})
}

func TestReadsCompleteOnceTheirIndexAndTermAreApplied(t *testing.T) {
	var queue Queue
	var completed []logentry.Position
	required := []logentry.Position{{Term: 1, Index: 5}, {Term: 1, Index: 5}, {Term: 1, Index: 7}, {Term: 2, Index: 7}}
	for _, position := range required {
		confirmRead(t, &queue, position, func(err error) {
			require.NoError(t, err)
			completed = append(completed, position)
		})
	}
	for _, step := range []struct {
		applied       logentry.Position
		expectedCount int
	}{
		{logentry.Position{Term: 1, Index: 4}, 0},
		{logentry.Position{Term: 1, Index: 6}, 2},
		{logentry.Position{Term: 1, Index: 7}, 3},
		{logentry.Position{Term: 2, Index: 8}, 4},
	} {
		queue.SetApplied(step.applied)
		require.Len(t, completed, step.expectedCount, "applied position %+v", step.applied)
	}
	require.Equal(t, required, completed)
	require.Empty(t, queue.confirmed)
}

func TestReadRoundDoesNotScanBlockedReads(t *testing.T) {
	var queue Queue
	rejectCompletion := func(error) { t.Error("a read with read index 1 completed at applied index 0") }
	confirmRead(t, &queue, logentry.Position{Index: 1}, rejectCompletion)
	// A scan that continues after the first blocked read dereferences this nil sentinel.
	queue.confirmed = append(queue.confirmed, nil)
	require.NotPanics(t, func() { confirmRead(t, &queue, logentry.Position{Index: 1}, rejectCompletion) })
	require.Len(t, queue.confirmed, 3)
}

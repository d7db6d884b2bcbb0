package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

// confirmRead ends a ReadIndex round of one read with readIndex.
func confirmRead(node *Node, readIndex uint64, callback func(error)) {
	roundContext := []byte("round")
	node.reads.inRound, node.reads.roundContext = []*read{{callback: callback}}, roundContext
	node.handleReadState(raft.ReadState{Index: readIndex, RequestCtx: roundContext})
}

func TestReadsCompleteOnceTheirIndexAndTermAreApplied(t *testing.T) {
	var node Node
	var completed []logPosition
	required := []logPosition{{Term: 1, Index: 5}, {Term: 1, Index: 5}, {Term: 1, Index: 7}, {Term: 2, Index: 7}}
	for _, position := range required {
		node.term = position.Term
		confirmRead(&node, position.Index, func(err error) {
			require.NoError(t, err)
			completed = append(completed, position)
		})
	}
	for _, step := range []struct {
		applied       logPosition
		expectedCount int
	}{
		{logPosition{Term: 1, Index: 4}, 0},
		{logPosition{Term: 1, Index: 6}, 2},
		{logPosition{Term: 1, Index: 7}, 3},
		{logPosition{Term: 2, Index: 8}, 4},
	} {
		node.applied.Term, node.applied.Index = step.applied.Term, step.applied.Index
		node.completeReads()
		require.Len(t, completed, step.expectedCount, "applied position %+v", step.applied)
	}
	require.Equal(t, required, completed)
	require.Empty(t, node.reads.confirmed)
}

func TestReadRoundDoesNotScanBlockedReads(t *testing.T) {
	var node Node
	rejectCompletion := func(error) { t.Error("a read with read index 1 completed at applied index 0") }
	confirmRead(&node, 1, rejectCompletion)
	// A scan that continues after the first blocked read dereferences this nil sentinel.
	node.reads.confirmed = append(node.reads.confirmed, nil)
	require.NotPanics(t, func() { confirmRead(&node, 1, rejectCompletion) })
	require.Len(t, node.reads.confirmed, 3)
}

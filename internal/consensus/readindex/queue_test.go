package readindex

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/status"
)

// confirmRead runs a round of one read, which the leader of required.Term answers with required.Index.
func confirmRead(t *testing.T, queue *Queue, required logentry.Position, callback func(error)) {
	require.NoError(t, queue.AddRead(0, nil, callback))
	queue.ConfirmRound(0, required.Term, raft.ReadState{Index: required.Index, RequestCtx: queue.StartRound(0)})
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

func TestLateAnswerConfirmsOnlyReadsThatPrecededItsRound(t *testing.T) {
	queue := NewQueue(election.Config{HeartbeatInterval: 50 * time.Millisecond, ElectionTimeout: 400 * time.Millisecond}, 7)
	var completed []int
	var roundContexts [][]byte
	for index := range 4 {
		now := time.Duration(index) * time.Second
		queue.CheckTimeouts(now, false)
		require.NoError(t, queue.AddRead(now, nil, func(err error) {
			require.NoError(t, err)
			completed = append(completed, index)
		}))
		roundContexts = append(roundContexts, queue.StartRound(now))
	}
	otherProcess := NewQueue(election.Config{}, 8)
	require.NoError(t, otherProcess.AddRead(0, nil, nil))
	queue.ConfirmRound(0, 0, raft.ReadState{RequestCtx: otherProcess.StartRound(0)})
	require.Empty(t, completed)
	for _, round := range []int{1, 0, 1} {
		queue.ConfirmRound(0, 0, raft.ReadState{RequestCtx: roundContexts[round]})
		require.Equal(t, []int{0, 1}, completed)
	}

	queue.AbandonRound()
	nextContext := queue.StartRound(4 * time.Second)
	queue.ConfirmRound(0, 0, raft.ReadState{RequestCtx: roundContexts[3]})
	require.Equal(t, []int{0, 1}, completed)
	queue.ConfirmRound(0, 0, raft.ReadState{RequestCtx: nextContext})
	require.Equal(t, []int{0, 1, 2, 3}, completed)
}

func TestRoundsArePipelinedUpToLimit(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	queue := NewQueue(election.Config{}, 7)
	var maxLatency, now time.Duration
	answers := map[time.Duration][]byte{}
	for ; now < time.Second; now += time.Millisecond {
		if answers[now] != nil {
			queue.ConfirmRound(now, 0, raft.ReadState{RequestCtx: answers[now]})
		}
		startTime := now
		require.NoError(t, queue.AddRead(now, nil, func(error) {
			if startTime > 2*roundTrip {
				maxLatency = max(maxLatency, now-startTime)
			}
		}))
		answers[now+roundTrip] = queue.StartRound(now)
	}
	require.InDelta(t, roundTrip, maxLatency, float64(roundTrip/roundsPerRoundTrip))
	for ; now < 2*time.Second; now += time.Millisecond {
		require.NoError(t, queue.AddRead(now, nil, nil))
		queue.StartRound(now)
	}
	require.EqualValues(t, maxUnansweredCount, queue.roundCount-queue.answeredRound)
}

type movableCall struct{}

func (movableCall) IsMovable() bool { return true }

func TestOnlyRepeatableReadsOfMovableCallsAreMoved(t *testing.T) {
	var queue Queue
	movable := context.WithValue(t.Context(), status.MovableCallKey{}, movableCall{})
	errorsByName := map[string]error{}
	for name, caller := range map[string]status.Caller{
		"server": nil, "other client": status.WithRepeatableRead(t.Context()),
		"after a write": movable, "repeatable": status.WithRepeatableRead(movable),
	} {
		require.NoError(t, queue.AddRead(0, caller, func(err error) { errorsByName[name] = err }))
	}
	queue.RefuseMovableReads()
	require.Equal(t, map[string]error{"repeatable": request.ErrOverloaded}, errorsByName)
}

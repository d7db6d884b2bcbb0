package proposal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

const fairnessWindowCount = 64

func newFairnessQueue() *Queue {
	return NewQueue(election.Config{HeartbeatInterval: time.Millisecond, ElectionTimeout: time.Minute}, 1, membudget.MinBudget,
		admission.NewController(admission.Config{WindowCount: fairnessWindowCount}))
}

func newClientProposal(sizeBytes int, isUrgent bool) Proposal {
	return Proposal{
		Record: logentry.NewCommandRecord([]byte("command")), CommandBytes: sizeBytes, IsUrgent: isUrgent,
		Caller: admission.WithClient(context.Background(), admission.NewClient()), Callback: func(any, error) {},
	}
}

// fillQueue adds proposals in turn until all are refused.
func fillQueue(queue *Queue, proposals ...Proposal) (addedCount int) {
	for previousCount := -1; addedCount > previousCount; {
		previousCount = addedCount
		for _, proposed := range proposals {
			if queue.AddProposal(0, proposed) == nil {
				addedCount++
			}
		}
	}
	return addedCount
}

func sendForwards(queue *Queue, now time.Duration) (sequences []uint64) {
	queue.SendForwards(now, 1, 0, func(forward Forward) { sequences = append(sequences, listSequences(forward.Records)...) })
	return sequences
}

func TestFloodNeitherRefusesNorHoldsAnotherClient(t *testing.T) {
	for name, flood := range map[string]Proposal{
		"small writes": newClientProposal(10, false), "large writes": newClientProposal(1<<20, false), "renewals": newClientProposal(10, true),
	} {
		t.Run(name, func(t *testing.T) {
			queue := newFairnessQueue()
			fillQueue(queue, flood)
			for range 3 {
				fillQueue(queue, newClientProposal(10, flood.IsUrgent))
			}
			sendForwards(queue, 0)
			for other := newClientProposal(2000, flood.IsUrgent); queue.lastSequence < 2000; {
				require.NoError(t, queue.AddProposal(0, other))
				require.Equal(t, []uint64{queue.lastSequence}, sendForwards(queue, 0))
				queue.CompleteProposals(0, []Result{{Sequence: queue.lastSequence}})
			}
			require.Zero(t, fillQueue(queue, flood))
			require.Zero(t, queue.CheckTimeouts(time.Second, 1, false))
			require.Empty(t, sendForwards(queue, time.Second), "overtaken proposals are not lost")
			require.NoError(t, queue.CheckInvariants())

			queue.FailAll(request.ErrStopped)
			require.False(t, queue.controller.IsLowVolume(admission.NewClient(), 0))
		})
	}
}

func TestManyClientsCannotBypassTheLimit(t *testing.T) {
	var proposals []Proposal
	for range 2000 {
		proposals = append(proposals, newClientProposal(10, false))
	}
	queue := newFairnessQueue()
	limitCount := fillQueue(queue, proposals[0])
	require.Equal(t, fairnessWindowCount/2, fillQueue(queue, proposals...))
	for _, clientCount := range []int{2, 60, 2000} {
		require.Equal(t, limitCount, fillQueue(newFairnessQueue(), proposals[:clientCount]...))
	}
}

func TestSmallWritesBypassLargeOnesOfTheSameClient(t *testing.T) {
	queue, large := newFairnessQueue(), newClientProposal(10<<10, false)
	small, client := large, admission.GetClient(large.Caller)
	small.CommandBytes = 700
	fillQueue(queue, large)
	sendForwards(queue, 0)
	require.False(t, queue.controller.IsExemptFromEarlyRefusal(client), "the client has sent only large writes")
	for range 1000 {
		require.NoError(t, queue.AddProposal(0, small))
		require.Equal(t, []uint64{queue.lastSequence}, sendForwards(queue, 0))
		queue.CompleteProposals(0, []Result{{Sequence: queue.lastSequence}})
		require.Zero(t, fillQueue(queue, large))
		require.True(t, queue.controller.IsExemptFromEarlyRefusal(client))
	}
	limitCount := fillQueue(newFairnessQueue(), small)
	require.LessOrEqual(t, fillQueue(queue, small), 2*limitCount)
	require.Less(t, len(sendForwards(queue, 0)), fairnessWindowCount)
	require.NoError(t, queue.AddProposal(0, newClientProposal(700, false)), "small writes leave room for other clients")
	require.NoError(t, queue.CheckInvariants())
}

func TestOvertakenLargeProposalIsResentOnlyAfterLargeOnesStall(t *testing.T) {
	queue, small, large := newFairnessQueue(), newClientProposal(10, false), newClientProposal(10, false)
	large.Payload = make([]byte, admission.SmallWriteBytes)
	applySmallProposal := func(now time.Duration) (resentSequences []uint64) {
		require.NoError(t, queue.AddProposal(now, small))
		sendForwards(queue, now)
		queue.CompleteProposals(now, []Result{{Sequence: queue.lastSequence}})
		queue.CheckTimeouts(now, 1, false)
		return sendForwards(queue, now)
	}
	queue.config.ElectionTimeout = time.Second
	require.NoError(t, queue.AddProposal(0, large))
	require.Empty(t, applySmallProposal(0))
	require.Empty(t, applySmallProposal(time.Second/2))
	require.Equal(t, []uint64{1}, applySmallProposal(time.Second))
}

func TestSmallWritesBypassFewerLargeOnes(t *testing.T) {
	queue, large := newFairnessQueue(), newClientProposal(10<<10, false)
	small := large
	small.CommandBytes = 700
	for range fairnessWindowCount {
		for _, proposed := range []Proposal{large, small, small, small, small} {
			require.NoError(t, queue.AddProposal(0, proposed))
		}
	}
	sendForwards(queue, 0)
	queue.failMatching(func(pending *pendingProposal) error {
		if pending.charge.IsExpedited {
			return request.ErrUnknownOutcome
		}
		return nil
	})
	require.NoError(t, queue.AddProposal(0, small))
	require.Contains(t, sendForwards(queue, 0), queue.lastSequence)
}

func TestSmallWritesBeyondTheBypassAreReleasedFirstAndRefusedLast(t *testing.T) {
	queue, large := newFairnessQueue(), newClientProposal(10<<10, false)
	small := large
	small.CommandBytes, small.Callback = 700, func(_ any, err error) { require.NoError(t, err) }
	fillQueue(queue, large)
	sentSequences, firstSmallSequence := sendForwards(queue, 0), queue.lastSequence+1
	const smallCount = 4 * fairnessWindowCount
	for range smallCount {
		require.NoError(t, queue.AddProposal(0, small))
	}
	for sentCount := 0; sentCount < smallCount; sentSequences = sentSequences[1:] {
		for _, sequence := range sendForwards(queue, 0) {
			require.GreaterOrEqual(t, sequence, firstSmallSequence)
			sentSequences, sentCount = append(sentSequences, sequence), sentCount+1
		}
		queue.CompleteProposals(0, []Result{{Sequence: sentSequences[0]}})
		require.NoError(t, queue.CheckInvariants())
	}
}

func TestSmallWritesAreDecodedWhileLargeOnesWaitInSockets(t *testing.T) {
	queue, large, small := newFairnessQueue(), newClientProposal(10<<10, false), newClientProposal(700, false)
	for range 100 {
		for _, proposed := range []Proposal{large, small} {
			require.NoError(t, queue.AddProposal(0, proposed))
			admission.GetClient(proposed.Caller).HasInputBacklog.Store(true)
			queue.CompleteProposals(0, []Result{{Sequence: sendForwards(queue, 0)[0]}})
		}
	}
	queue.controller.SetUnreadCount(1_000_000)
	for range 1000 {
		require.True(t, queue.controller.IsExemptFromEarlyRefusal(admission.GetClient(small.Caller)))
		require.False(t, queue.controller.IsExemptFromEarlyRefusal(admission.GetClient(large.Caller)))
	}
}

// A bulk load keeps a constant number of writes pending, so the member is never overloaded.
func TestBulkLoadOfSmallWritesDoesNotStarveLargeOnes(t *testing.T) {
	queue, large := newFairnessQueue(), newClientProposal(100<<10, false)
	large.Callback = func(_ any, err error) { require.NoError(t, err) }
	small := large
	small.CommandBytes = 700
	var sentSequences []uint64
	addProposals := func(now time.Duration, proposed Proposal, count int) {
		for range count {
			require.NoError(t, queue.AddProposal(now, proposed))
			sentSequences = append(sentSequences, sendForwards(queue, now)...)
		}
	}
	addProposals(0, small, 2*fairnessWindowCount-4)
	addProposals(0, large, 4)
	for now := time.Duration(0); now < 2*request.Timeout; now += 5 * time.Millisecond {
		proposed := queue.findIncomplete(sentSequences[0]).Proposal
		queue.CompleteProposals(now, []Result{{Sequence: sentSequences[0]}})
		sentSequences = sentSequences[1:]
		addProposals(now, proposed, 1)
		require.Zero(t, queue.CheckTimeouts(now, 1, false))
	}
	require.NoError(t, queue.CheckInvariants())
}

func TestRareSmallWritesAreDecodedAmongLargeOnesOfTheSameClient(t *testing.T) {
	t.Skip("expected failure: headers do not show a size, and a small write exempts only the next 64 calls")
	queue, large := newFairnessQueue(), newClientProposal(10<<10, false)
	small := large
	small.CommandBytes = 700
	fillQueue(queue, large)
	require.NoError(t, queue.AddProposal(0, small))
	for range 200 {
		require.True(t, queue.controller.IsExemptFromEarlyRefusal(admission.GetClient(small.Caller)))
	}
}

package proposal

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// queueModel offers and completes proposals in steps of one millisecond.
type queueModel struct {
	Queue
	now time.Duration
}

func (m *queueModel) countRefusals(duration time.Duration, offeredPerStep, completedPerStep int) (refusalCount int) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for range offeredPerStep {
			if m.admitProposal(m.now) {
				m.pending = append(m.pending, pendingProposal{startTime: m.now})
			} else {
				refusalCount++
			}
		}
		m.pending = m.pending[min(completedPerStep, len(m.pending)):]
	}
	return refusalCount
}

func TestAdmissionAbsorbsRepeatedFailovers(t *testing.T) {
	var model queueModel
	for range 3 {
		require.Zero(t, model.countRefusals(time.Second, 8, 0))
		require.Zero(t, model.countRefusals(3*time.Second, 8, 30))
	}
}

func TestAdmissionKeepsQueueShortInOverload(t *testing.T) {
	var model queueModel
	model.countRefusals(4*time.Second, 16, 8)
	for range 100 {
		model.countRefusals(50*time.Millisecond, 16, 8)
		require.Less(t, model.now-model.pending[0].startTime, 3*minCongestedDelay)
	}
	model.countRefusals(time.Second, 4, 8)
	require.Zero(t, model.countRefusals(time.Second, 4, 8))
}

func TestAdmissionAcceptsManyFastProposals(t *testing.T) {
	var model queueModel
	model.pending = slices.Repeat([]pendingProposal{{}}, 2*minCongestedCount)
	require.Zero(t, model.countRefusals(5*time.Second, 40, 40))
}

package admission_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
)

// memberModel is a queue of writes that advances in steps of one millisecond.
type memberModel struct {
	clock      admissiontest.Clock
	controller *admission.Controller
	// A write takes at least baseLatency, and at most capacity writes are applied per step.
	baseLatency time.Duration
	capacity    int
	// releaseTimes belong to the first elements of startTimes.
	startTimes, releaseTimes []time.Duration
}

type modelResult struct {
	refusalCount int
	latencies    []time.Duration
}

func (r modelResult) getP99() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

func newMemberModel(capacity int, baseLatency time.Duration) *memberModel {
	m := &memberModel{capacity: capacity, baseLatency: baseLatency}
	m.controller = admission.NewController(admission.Config{Clock: &m.clock})
	m.runOpenLoop(20*time.Second, 1)
	return m
}

func (m *memberModel) runOpenLoop(duration time.Duration, writesPerStep int) modelResult {
	return m.runSteps(duration, func() int { return writesPerStep })
}

func (m *memberModel) runSteps(duration time.Duration, countArrivals func() int) (result modelResult) {
	for range duration / time.Millisecond {
		m.clock.Sleep(time.Millisecond)
		now := m.clock.ReadMonotonic()
		for range countArrivals() {
			if m.controller.AdmitHeaders(true) && m.controller.AdmitForeground(now, admission.QueueState{PendingCount: len(m.startTimes)}, true) {
				m.startTimes = append(m.startTimes, now)
			} else {
				result.refusalCount++
			}
		}
		for len(m.releaseTimes) < len(m.startTimes) && m.controller.HasWindowSpace(admission.QueueState{ReleasedCount: len(m.releaseTimes)}) {
			m.releaseTimes = append(m.releaseTimes, now)
		}
		for count := 0; count < m.capacity && len(m.releaseTimes) > 0 && now-m.releaseTimes[0] >= m.baseLatency; count++ {
			m.releaseTimes = m.releaseTimes[1:]
			latency := now - m.startTimes[0]
			m.startTimes, result.latencies = m.startTimes[1:], append(result.latencies, latency)
			m.controller.RecordDepartures(len(m.startTimes), 1, latency)
		}
	}
	return result
}

func TestOverloadCompletesCapacityWithShortQueueAndEnds(t *testing.T) {
	for _, baseLatency := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond} {
		for _, capacity := range []int{8, 30} {
			model := newMemberModel(capacity, baseLatency)
			result := model.runOpenLoop(time.Minute, 2*capacity)
			require.Greater(t, len(result.latencies), capacity*59_000)
			require.Less(t, result.getP99(), baseLatency+250*time.Millisecond)
			model.runOpenLoop(time.Second, capacity*3/4)
			require.Zero(t, model.runOpenLoop(time.Millisecond, 2000).refusalCount, "the limit of the overload has remained")
		}
	}
}

func TestSlightOverloadIsDetected(t *testing.T) {
	model := newMemberModel(10, 2*time.Millisecond)
	model.runOpenLoop(5*time.Second, 11)
	require.Less(t, model.runOpenLoop(5*time.Second, 11).getP99(), 100*time.Millisecond)
}

// A member whose apply is behind finds its whole window in a few adjacent entries.
func TestOverloadIsDetectedIfWritesAreAppliedInRareBatches(t *testing.T) {
	for _, period := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond} {
		model := newMemberModel(20, 2*time.Millisecond)
		refusalCount := 0
		for range 5 {
			model.capacity = 0
			refusalCount += model.runOpenLoop(period, 10).refusalCount
			model.capacity = 1024
			model.runOpenLoop(time.Millisecond, 10)
		}
		require.Positive(t, refusalCount, "period %s", period)
	}
}

func TestRepeatedStallsCauseNoRefusal(t *testing.T) {
	for _, capacity := range []int{9, 30} {
		model := newMemberModel(capacity, 2*time.Millisecond)
		for stallDuration := 50 * time.Millisecond; stallDuration < 2*time.Second; stallDuration += 170 * time.Millisecond {
			model.capacity = 0
			require.Zero(t, model.runOpenLoop(stallDuration, 8).refusalCount)
			model.capacity = capacity
			require.Zero(t, model.runOpenLoop(8*stallDuration, 8).refusalCount)
		}
	}
}

func TestSlowDiskCausesNoRefusal(t *testing.T) {
	model := newMemberModel(30, 2*time.Millisecond)
	model.baseLatency = 250 * time.Millisecond
	require.Zero(t, model.runOpenLoop(10*time.Second, 2).refusalCount)
	model.baseLatency = 100 * time.Millisecond
	require.Zero(t, model.runOpenLoop(10*time.Second, 8).refusalCount)
}

func TestWindowKeepsBacklogOfExpensiveWritesShort(t *testing.T) {
	model := newMemberModel(1, 2*time.Millisecond)
	model.runSteps(5*time.Second, func() int { return 2000 - len(model.startTimes) })
	require.InDelta(t, 250, len(model.releaseTimes), 10)
}

func TestBurstAboveCapacityCausesNoRefusal(t *testing.T) {
	model := newMemberModel(33, 2*time.Millisecond)
	for range 3 {
		require.Zero(t, model.runOpenLoop(time.Second, 40).refusalCount)
		require.Zero(t, model.runOpenLoop(time.Second, 8).refusalCount)
	}
}

func TestBoundedConcurrencyCausesNoRefusal(t *testing.T) {
	for _, concurrency := range []int{50, 2000, 12_000} {
		model := newMemberModel(2, 2*time.Millisecond)
		require.Zero(t, model.runSteps(10*time.Second, func() int { return concurrency - len(model.startTimes) }).refusalCount)
	}
}

func TestQueueIsBoundedWithoutProgress(t *testing.T) {
	model := newMemberModel(1, 2*time.Millisecond)
	model.capacity = 0
	model.runOpenLoop(5*time.Second, 8)
	require.Len(t, model.startTimes, 16384)
	require.True(t, model.controller.AdmitCritical(16383))
	require.False(t, model.controller.AdmitCritical(16384))
	model.controller.RecordDepartures(0, 0, 0)
	require.True(t, model.controller.AdmitHeaders(true), "all writes have timed out")
}

func TestExhaustedMemoryRefusesHeadersUntilDeparture(t *testing.T) {
	controller := admission.NewController(admission.Config{Clock: new(admissiontest.Clock)})
	require.False(t, controller.AdmitForeground(0, admission.QueueState{PendingCount: 2}, false))
	require.False(t, controller.AdmitHeaders(true))
	controller.RecordDepartures(1, 1, time.Millisecond)
	require.True(t, controller.AdmitHeaders(true))
}

func TestGrowingQueueInSocketsIsRefusedInPart(t *testing.T) {
	model := newMemberModel(8, 2*time.Millisecond)
	countRefusals := func(unreadCount int) int {
		model.controller.SetUnreadCount(unreadCount)
		return model.runOpenLoop(100*time.Millisecond, 8).refusalCount
	}
	for range 20 {
		require.Zero(t, countRefusals(4000), "a constant queue is no overload")
	}
	for _, unreadCount := range []int{5000, 6000, 7000} {
		countRefusals(unreadCount)
	}
	require.Equal(t, 700, countRefusals(8000))
	require.True(t, model.controller.AdmitHeaders(false))
	require.Zero(t, countRefusals(0))
}

func TestUnreadCallsThatNeverArriveExpire(t *testing.T) {
	model := newMemberModel(8, 2*time.Millisecond)
	model.controller.SetUnreadCount(100_000)
	require.False(t, model.controller.AdmitHeaders(true))
	model.clock.Sleep(time.Second)
	require.Zero(t, model.runOpenLoop(time.Second, 1).refusalCount)
	require.Zero(t, model.runOpenLoop(time.Millisecond, 2000).refusalCount, "the overload has ended")
}

func TestWindowCoversPathLatency(t *testing.T) {
	const pathLatency = 80 * time.Millisecond
	member := newMemberModel(100, time.Millisecond)
	member.runOpenLoop(time.Second, 30)
	member.baseLatency = pathLatency
	member.controller.SetPathLatency(pathLatency)
	require.Zero(t, member.runOpenLoop(2*time.Second, 30).refusalCount)
	result := member.runOpenLoop(2*time.Second, 30)
	require.Zero(t, result.refusalCount)
	require.Equal(t, pathLatency, result.getP99())
}

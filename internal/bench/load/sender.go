package load

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/timing"
)

const (
	// ratePerSender keeps a sender, whose cost is mostly the write system call, under a third of a core.
	ratePerSender = 5000
	// A sender of heartbeats writes the requests that are due together, up to maxBatchCount, on a few connections.
	ratePerBatchingSender = 60_000
	maxBatchCount         = 64
	maxSleep              = 50 * time.Millisecond
	// A sender that draws this many busy slots in a row waits for busyDelay.
	maxBusyDrawCount = 32
	busyDelay        = 200 * time.Microsecond
)

var errInFlightLimit = errors.New("not sent: the generator's in-flight limit is reached")

// workload chooses the writes. A slot is an object or a trace prefix; slot i belongs to share i % ShareCount.
type workload interface {
	preload() error
	getSlotCount() int
	// newSlotPicker returns a function that draws from the slots of all shares.
	newSlotPicker(random *rand.Rand) func() int
	// tryStartWrite reports false if the slot, which is this share's, is busy.
	tryStartWrite(at schedule, slot int, random *rand.Rand) bool
}

// runSender issues a Poisson process of the given rate over all slots, of which it executes those
// of its own share. The shares together thus produce the global key distribution without
// communicating. It returns at endTime, which may be lowered meanwhile.
func (s *Session) runSender(step *result.StepRecord, rate float64, endTime *atomic.Int64, random *rand.Rand) {
	defer timing.ReduceWakeupDelay()()
	pickSlot := s.workload.newSlotPicker(random)
	at := schedule{step, time.Duration(step.StartSecond) * time.Second}
	s.batcher.OpenBatch()
	defer s.batcher.CloseBatch()
	for batchCount := 0; ; {
		at.time += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		slot := pickSlot()
		if slot%s.config.ShareCount != s.config.ShareIndex {
			continue
		}
		if batchCount++; batchCount > maxBatchCount || at.time > s.getElapsed() {
			s.batcher.CloseBatch()
			s.sleepUntil(at.time, endTime)
			s.batcher.OpenBatch()
			batchCount = 1
		}
		if int64(at.time) >= endTime.Load() || s.ctx.Err() != nil {
			return
		}
		if s.inFlightCount.Load() >= int64(s.config.MaxInFlight) {
			s.recorder.recordError(at, "", errInFlightLimit)
			continue
		}
		// A busy object is replaced by a new draw. Waiting for it would measure a client-side
		// queue, and writing to it would measure conflicts.
		for drawCount := 1; !s.workload.tryStartWrite(at, slot, random) && s.ctx.Err() == nil; drawCount++ {
			if !s.config.IsControlPlane() { // There a slot is a kind, and another one would change the mix.
				slot = s.getOwnSlot(pickSlot())
			}
			if drawCount%maxBusyDrawCount == 0 {
				s.batcher.CloseBatch()
				timing.Sleep(busyDelay)
				s.batcher.OpenBatch()
			}
		}
		step.Lag.Record(s.getElapsed()-at.time, 1)
	}
}

// sleepUntil returns early if target is not before endTime, or after a failure.
func (s *Session) sleepUntil(target time.Duration, endTime *atomic.Int64) {
	for int64(target) < endTime.Load() && s.ctx.Err() == nil {
		delay := target - s.getElapsed()
		if delay <= 0 {
			return
		}
		timing.Sleep(min(delay, maxSleep))
	}
}

// getOwnSlot returns this share's slot that is nearest in rank to slot.
func (s *Session) getOwnSlot(slot int) int {
	slot += s.config.ShareIndex - slot%s.config.ShareCount
	if slot >= s.workload.getSlotCount() {
		slot -= s.config.ShareCount
	}
	return slot
}

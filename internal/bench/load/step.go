package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// MaxRate is the highest rate of a step, in writes per second.
const MaxRate = 10_000_000

// Measurements are the named figures that an Action reports.
type Measurements = map[string]float64

// Action is something that a scenario does under load. Its context ends with the step.
type Action func(ctx context.Context, measurements Measurements) error

// Step is a period with one target rate.
type Step struct {
	Name     string
	Rate     int           // Writes per second of all shares together; may be 0.
	Duration time.Duration // Rounded up to whole seconds.
	Action   Action        // Optional. It starts with the step and prolongs it until it returns.
	// HasFixedDuration keeps Action from prolonging the step.
	HasFixedDuration bool
}

// Validate returns an error that names the first invalid field.
func (s Step) Validate() error {
	if s.Rate < 0 || s.Rate > MaxRate {
		return fmt.Errorf("rate %d is not between 0 and %d", s.Rate, MaxRate)
	}
	if s.Duration <= 0 || s.Duration > MaxDuration {
		return fmt.Errorf("duration %s is not between 1s and %s", s.Duration, MaxDuration)
	}
	return nil
}

func countSeconds(duration time.Duration) int { return int((duration + time.Second - 1) / time.Second) }

// RunStep offers the step's load, starting where the previous step ended. It does not wait for the responses.
func (s *Session) RunStep(step Step) error {
	if err := step.Validate(); err != nil {
		return err
	}
	record := &result.StepRecord{
		Name: step.Name, Rate: step.Rate, StartSecond: s.nextStepSecond,
		Errors: map[string]uint64{},
	}
	endSecond := record.StartSecond + countSeconds(step.Duration)
	if endSecond >= len(s.recorder.seconds) {
		return fmt.Errorf("the run would last longer than %s", MaxDuration)
	}
	if previous := s.currentStep.Swap(record); previous == nil || previous.Rate == 0 {
		// Time without offered load is no stall.
		s.recorder.lastWriteTime.Store(int64(record.StartSecond) * int64(time.Second))
	}
	var endTime atomic.Int64
	endTime.Store(math.MaxInt64)
	if step.HasFixedDuration {
		endTime.Store(int64(endSecond) * int64(time.Second))
	}
	waitForSenders := s.startSenders(record, &endTime)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	if step.Action != nil && s.sleepUntilSecond(record.StartSecond) == nil {
		measurements := Measurements{}
		if err := step.Action(ctx, measurements); err != nil {
			s.fail(fmt.Errorf("step %s: %w", step.Name, err))
		}
		s.recorder.setMeasurements(record, measurements)
		if !step.HasFixedDuration {
			endSecond = max(endSecond, countSeconds(s.getElapsed()+maxSleep))
		}
	}
	endTime.Store(int64(endSecond) * int64(time.Second))
	waitForSenders()
	record.EndSecond, s.nextStepSecond = endSecond, endSecond
	s.share.Steps = append(s.share.Steps, record)
	if step.Rate == 0 {
		return s.sleepUntilSecond(endSecond)
	}
	return context.Cause(s.ctx)
}

func (s *Session) sleepUntilSecond(second int) error {
	return rpc.Sleep(s.ctx, time.Duration(second)*time.Second-s.getElapsed())
}

func (s *Session) startSenders(record *result.StepRecord, endTime *atomic.Int64) (wait func()) {
	var senders sync.WaitGroup
	divisor := ratePerSender * s.config.ShareCount
	if s.config.Workload == Heartbeats {
		divisor = ratePerBatchingSender * s.config.ShareCount
	}
	senderCount := (record.Rate + divisor - 1) / divisor
	for index := range senderCount {
		stream := dataset.MixHash(dataset.MixHash(uint64(s.config.ShareIndex), uint64(len(s.share.Steps))), uint64(index))
		// The start revision keeps a run on reused objects from repeating the previous run's keys.
		random := rand.New(rand.NewPCG(dataset.MixHash(s.config.Seed, uint64(s.share.StartRevision)), stream))
		senders.Go(func() { s.runSender(record, float64(record.Rate)/float64(senderCount), endTime, random) })
	}
	return senders.Wait
}

// waitForOperations returns when all operations have ended and the last step's usage is recorded.
func (s *Session) waitForOperations() error {
	s.currentStep.Store(nil)
	return s.waitUntil(s.ctx, "all operations have ended", func() bool {
		return s.inFlightCount.Load() == 0 && s.sampledSecondCount.Load() >= int64(s.nextStepSecond)
	})
}

// skipToNextSecond lets the next step start in the future, after a pause in the load.
func (s *Session) skipToNextSecond() {
	s.nextStepSecond = countSeconds(s.getElapsed() + pollInterval)
}

// Drain waits until the writes so far are acknowledged and delivered, and returns the figures of the
// last step. They are not verified until the share is merged. Only a single share may call it.
func (s *Session) Drain() (result.Step, error) {
	err := s.waitForOperations()
	if err == nil {
		err = s.waitForWatchers(s.ctx, "have received the acknowledged writes", s.watchers, func(w *watcher) bool {
			return w.getPosition().revision >= s.getLatestRevision(w.record.Resource)
		})
	}
	if err != nil {
		return result.Step{}, err
	}
	s.skipToNextSecond()
	return s.SummarizeLastStep(), nil
}

// SummarizeLastStep returns the last step's figures so far, which lack the responses and events that are pending.
func (s *Session) SummarizeLastStep() result.Step {
	record := s.share.Steps[len(s.share.Steps)-1]
	return s.recorder.summarize(record, record.StartSecond, record.EndSecond)
}

package admission_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
)

// planOverdueRead returns the plan of a cursor that has read nothing during a write.
func planOverdueRead(controller *admission.Controller, backlogRevisions int64) admission.ReadPlan {
	var catchUp admission.CatchUp
	controller.PlanRead(&catchUp, backlogRevisions, 1)
	return controller.PlanRead(&catchUp, backlogRevisions+1, 1)
}

func TestDueReadsAreEvenlySpaced(t *testing.T) {
	const writeInterval, revisionsPerRead = 100 * time.Microsecond, 150
	controller, clock := admissiontest.NewCongestedController()
	var catchUp admission.CatchUp
	controller.WaitToSend(admission.Backup, 1e9)
	planRead := func(readIndex int64) time.Duration {
		return controller.PlanRead(&catchUp, int64(clock.ReadMonotonic()/writeInterval), readIndex*revisionsPerRead).Delay
	}
	require.Equal(t, 250*time.Millisecond, planRead(0))
	for readIndex := range int64(20) {
		const readDuration = time.Millisecond
		clock.Sleep(readDuration)
		delay := planRead(readIndex + 1)
		require.InDelta(t, 10*time.Millisecond, readDuration+delay, float64(2*writeInterval))
		clock.Sleep(delay)
	}
}

func TestOverdueReadsRunOneAtATimeInOrderOfBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		controller, noSlots := admission.NewController(admission.Config{Registerer: registry}), admission.NewFairSemaphore(0)
		startedBacklogs, readEnds := make(chan int64, 4), make(chan struct{})
		for _, backlogRevisions := range []int64{400, 300, 100, 200} {
			go func() {
				step, err := controller.StartRead(t.Context(), noSlots, planOverdueRead(controller, backlogRevisions))
				assert.NoError(t, err)
				startedBacklogs <- backlogRevisions
				<-readEnds
				step.FinishStep(1e9)
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := controller.StartRead(ctx, noSlots, planOverdueRead(controller, 1))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		for _, expectedBacklog := range []int64{400, 100, 200, 300} {
			synctest.Wait()
			require.Len(t, startedBacklogs, 1)
			require.Equal(t, expectedBacklog, <-startedBacklogs)
			readEnds <- struct{}{}
		}
		synctest.Wait()
		require.Zero(t, controller.GetBackgroundDelay())
		require.Equal(t, map[string]float64{"background guaranteed": 4}, countDecisions(t, registry))
	})
}

func TestOverdueReadUsesTheShareWhileTheGuaranteedSlotIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, slots := admission.NewController(admission.Config{}), admission.NewFairSemaphore(1)
		_, err := controller.StartRead(t.Context(), slots, planOverdueRead(controller, 1))
		require.NoError(t, err)
		controller.WaitToSend(admission.Backup, 1e9)
		startTime := time.Now()
		step, err := controller.StartRead(t.Context(), slots, planOverdueRead(controller, 1000))
		require.NoError(t, err)
		require.Equal(t, 250*time.Millisecond, time.Since(startTime))
		step.FinishStep(0)
		require.True(t, slots.TryAcquire(1))
	})
}

func TestCursorsBecomeCurrentInTurnIfTheGuaranteedSlotCannotServeAll(t *testing.T) {
	// The slot reads 10 revisions per write, which is half of what the cursors need to keep their distance.
	const cursorCount, backlogRevisions, revisionsPerRead, writeInterval = 20, 1000, 10, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		controller, noSlots := admission.NewController(admission.Config{}), admission.NewFairSemaphore(0)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		startTime := time.Now()
		getHeadRevision := func() int64 { return backlogRevisions + int64(time.Since(startTime)/writeInterval) }
		var cursors sync.WaitGroup
		var currentCount atomic.Int64
		for range cursorCount {
			cursors.Go(func() {
				var catchUp admission.CatchUp
				controller.PlanRead(&catchUp, getHeadRevision(), 1) // A first read has only the share.
				time.Sleep(writeInterval)
				for nextRevision := int64(1); nextRevision <= getHeadRevision(); nextRevision += revisionsPerRead {
					step, err := controller.StartRead(ctx, noSlots, controller.PlanRead(&catchUp, getHeadRevision(), nextRevision))
					if err != nil || ctx.Err() != nil {
						return
					}
					time.Sleep(writeInterval)
					step.FinishStep(0)
				}
				currentCount.Add(1)
			})
		}
		cursors.Wait()
		require.EqualValues(t, cursorCount, currentCount.Load())
	})
}

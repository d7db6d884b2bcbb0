package limit

import (
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/status"
)

func TestBackpressurePausesOnlyWhileThatFreesProcessorsForApplyOrMemory(t *testing.T) {
	const pausedFraction = pausesPerRun / (pausesPerRun + 1.0)
	busy := processLoad{lacksProcessors: true}
	for name, test := range map[string]struct {
		applyDelay       time.Duration
		isStarting       bool
		load             processLoad
		expectedFraction float64
	}{
		"apply is current":    {maxApplyDelay / 2, false, busy, 0},
		"apply is behind":     {2 * maxApplyDelay, false, busy, pausedFraction},
		"processors are idle": {2 * maxApplyDelay, false, processLoad{exceedsMemoryLimit: true}, 0},
		"member is starting":  {2 * maxApplyDelay, true, busy, 0},
		"memory is exceeded":  {0, false, processLoad{true, true}, pausedFraction},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter := newBackpressure(nil, func() status.Status {
				commitIndex := uint64(time.Now().UnixNano())
				return status.Status{
					CommitIndex: commitIndex, AppliedIndex: commitIndex - uint64(test.applyDelay),
					IsStarting: test.isStarting,
				}
			})
			limiter.readLoad = func() processLoad { return test.load }
			measurePausedFraction := func() float64 {
				const stepCount = 10_000
				startTime := time.Now()
				for range stepCount {
					stepTime := time.Now()
					limiter.pauseIfDue()
					require.LessOrEqual(t, time.Since(stepTime), maxBackpressurePause, name)
					time.Sleep(time.Millisecond)
				}
				return 1 - float64(stepCount*time.Millisecond)/float64(time.Since(startTime))
			}
			require.InDelta(t, test.expectedFraction, measurePausedFraction(), 0.05, name)
			test.applyDelay, test.load = 0, busy
			require.InDelta(t, 0, measurePausedFraction(), 0.05, name)
		})
	}
}

func TestProcessLoadFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 50))
	require.False(t, readProcessLoad().exceedsMemoryLimit)
	debug.SetMemoryLimit(1)
	require.True(t, readProcessLoad().exceedsMemoryLimit)
}

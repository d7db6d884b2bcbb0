package node

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const largeProcessorCount = 4 * limitedProcessorCount

// simulateLargeMachine sets GOMAXPROCS to largeProcessorCount, and returns the runtime's default.
func simulateLargeMachine(t *testing.T) (defaultCount int) {
	t.Cleanup(runtime.SetDefaultGOMAXPROCS)
	runtime.SetDefaultGOMAXPROCS()
	return runtime.GOMAXPROCS(largeProcessorCount)
}

func TestProcessorLimitStartsAfterDelayAndEndsAtFirstHighLoad(t *testing.T) {
	defaultCount := simulateLargeMachine(t)
	sample := loadSample{sampleTime: time.Now()}
	limiter := processorLimiter{previous: sample}
	addLoad := func(busyProcessorCount int, duration time.Duration) (processorCount int) {
		for range duration / loadSampleInterval {
			sample.sampleTime = sample.sampleTime.Add(loadSampleInterval)
			sample.busyTime += time.Duration(busyProcessorCount) * loadSampleInterval
			limiter.addSample(sample)
		}
		return runtime.GOMAXPROCS(0)
	}
	require.Equal(t, largeProcessorCount, addLoad(1, limitDelay-loadSampleInterval))
	require.Equal(t, largeProcessorCount, addLoad(maxLimitedLoad+1, loadSampleInterval))
	require.Equal(t, largeProcessorCount, addLoad(1, limitDelay-loadSampleInterval), "a high load restarts the delay")
	require.Equal(t, limitedProcessorCount, addLoad(1, loadSampleInterval))
	require.Equal(t, limitedProcessorCount, addLoad(maxLimitedLoad, time.Minute))
	require.Equal(t, defaultCount, addLoad(maxLimitedLoad+1, loadSampleInterval))
}

func TestIdleProcessIsLimitedUntilLimiterStops(t *testing.T) {
	for variable, expectedCount := range map[string]int{"": limitedProcessorCount, "32": largeProcessorCount} {
		t.Setenv("GOMAXPROCS", variable)
		defaultCount := simulateLargeMachine(t)
		synctest.Test(t, func(t *testing.T) {
			defer startProcessorLimiter()()
			time.Sleep(10 * limitDelay)
			require.Equal(t, expectedCount, runtime.GOMAXPROCS(0), "GOMAXPROCS=%q", variable)
		})
		if variable == "" {
			require.Equal(t, defaultCount, runtime.GOMAXPROCS(0))
		}
	}
}

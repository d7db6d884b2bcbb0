package overlap_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus/overlap"
)

// measureOverlap records syncs of serialDuration, or of overlappedDuration while they overlap, and returns the share of the latter.
func measureOverlap(controller *overlap.Controller, serialDuration, overlappedDuration time.Duration) float64 {
	const syncCount = 20_000
	overlappedCount := 0
	for range syncCount {
		if !controller.IsSideWriteDue(0, 0) {
			controller.RecordSync(serialDuration)
		} else {
			controller.RecordSync(overlappedDuration)
			overlappedCount++
		}
	}
	return float64(overlappedCount) / syncCount
}

func TestControllerFollowsTheDisk(t *testing.T) {
	controller := overlap.NewController(1)
	require.Zero(t, measureOverlap(controller, 900*time.Microsecond, 900*time.Microsecond), "fast disk")
	require.Greater(t, measureOverlap(controller, 10*time.Millisecond, 11*time.Millisecond), 0.98, "disk with a high latency")
	// The overlapped syncs are no longer than before, so only a new measurement without overlap shows this.
	require.Less(t, measureOverlap(controller, 2*time.Millisecond, 10*time.Millisecond), 0.07, "disk that has become limited in its operations")
	require.Less(t, measureOverlap(controller, 2*time.Millisecond, 10*time.Millisecond), 0.01, "disk that limits its operations")
	require.Greater(t, measureOverlap(controller, 2*time.Millisecond, 2*time.Millisecond), 0.85, "disk without that limit")
	require.Less(t, measureOverlap(controller, 200*time.Microsecond, 200*time.Microsecond), 0.001, "disk that has become fast")
}

func TestDelayedSyncsOfFastDiskDoNotOverlap(t *testing.T) {
	controller := overlap.NewController(1)
	for index := range 1000 {
		controller.RecordSync(time.Duration(index%8)*time.Millisecond + 300*time.Microsecond)
		require.False(t, controller.IsSideWriteDue(0, 0))
	}
}

// Such a disk lets most syncs pass, and stalls one until it has new tokens.
func TestTokenBucketEndsOverlap(t *testing.T) {
	controller, overlappedCount := overlap.NewController(1), 0
	for range 20_000 {
		duration := 2 * time.Millisecond
		if controller.IsSideWriteDue(0, 0) {
			if overlappedCount++; overlappedCount%30 == 0 {
				duration = 80 * time.Millisecond
			}
		}
		controller.RecordSync(duration)
	}
	require.Less(t, overlappedCount, 1000)
}

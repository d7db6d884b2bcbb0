package limit

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestShortScansThatRunAtOnceAreLimited(t *testing.T) {
	const unscheduledCount = 8
	limiter := &Limiter{slots: newScanSlots(), maxUnscheduledScanCount: unscheduledCount}
	// Each scan starts the next one before it ends.
	var countNestedScans func(remainingCount int) int
	countNestedScans = func(remainingCount int) (runningCount int) {
		budget := limiter.NewReservation(t.Context(), nil)
		err := budget.TryRead(func() error {
			err := budget.AddWork(1)
			if err == nil && remainingCount > 0 {
				runningCount = 1 + countNestedScans(remainingCount-1)
			}
			return err
		})
		if err != nil {
			require.ErrorIs(t, err, mvcc.ErrBudgetExceeded)
		}
		return runningCount
	}
	processorCount := runtime.GOMAXPROCS(0)
	for range 2 {
		require.Equal(t, unscheduledCount+max(processorCount/2, 1), countNestedScans(100*processorCount))
	}
}

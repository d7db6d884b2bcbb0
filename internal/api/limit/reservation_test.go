package limit

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestResultsThatWaitForResponseMemoryAreBounded(t *testing.T) {
	const maxBytes = 1 << 20
	for name, test := range map[string]struct {
		otherBytes  int64
		heldBytes   int
		expectedErr error
	}{
		"below the limit": {maxBytes - 1, mvcc.UnaccountedBytes + 1, nil},
		"at the limit": {
			maxBytes, mvcc.UnaccountedBytes + 1, NewUnreturnedResultError(errResponseMemoryExhausted),
		},
		"small result at the limit": {maxBytes, mvcc.UnaccountedBytes, nil},
	} {
		limiter := &Limiter{
			maxWaitingResultBytes: maxBytes, slots: newScanSlots(),
			waitingReads: prometheus.NewGauge(prometheus.GaugeOpts{}),
		}
		limiter.pools[largeClass] = &memoryPool{}
		limiter.waitingResultBytes.Store(test.otherBytes)
		attemptCount := 0
		err := limiter.NewReservation(t.Context(), nil).CompleteWrite(func() int { return test.heldBytes }, func() error {
			attemptCount++
			if attemptCount == 1 {
				return mvcc.ErrBudgetExceeded
			}
			require.Equal(t, test.otherBytes+int64(test.heldBytes), limiter.waitingResultBytes.Load(), name)
			return nil
		})
		require.ErrorIs(t, err, test.expectedErr, name)
		require.Equal(t, test.otherBytes, limiter.waitingResultBytes.Load(), name)
	}
}

package limit

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// On a member that lacks processors, each yield suspends a reader while its calls wait in the socket.
func TestReaderOfSmallWritesIsNotSuspendedByFloodOfLargeOnes(t *testing.T) {
	const roundCount = 10
	controller := admission.NewController(admission.Config{})
	limiter := NewCallLimiter(Config{Admission: controller, Registry: prometheus.NewRegistry()},
		func() int { return 1_000_000 })
	largeClient, smallClient := admission.NewClient(), admission.NewClient()
	controller.AddCharge(controller.NewCharge(largeClient, 1<<20, false))
	controller.RecordDepartures(1_000_000, 0, 0)
	require.False(t, limiter.AdmitHeaders(true, largeClient))
	smallYieldCount := 0
	for range roundCount {
		for limiter.work.Load() < workPerYield {
			limiter.AdmitHeaders(true, largeClient)
		}
		require.True(t, limiter.AdmitHeaders(true, smallClient))
		if limiter.work.Load() < workPerYield { // Only a yield resets it.
			smallYieldCount++
		}
	}
	require.Equal(t, roundCount, smallYieldCount,
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: the readers of all connections yield together, also that of an exempt client")
}

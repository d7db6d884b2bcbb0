package limit

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// newLimiterWithLargeBacklog returns the limiter of an overloaded member, whose pending bytes are mostly of largeClient.
func newLimiterWithLargeBacklog() (limiter *CallLimiter, largeClient, smallClient *admission.Client) {
	controller := admission.NewController(admission.Config{})
	limiter = NewCallLimiter(Config{Admission: controller, Registry: prometheus.NewRegistry()}, func() int { return 1_000_000 })
	largeClient, smallClient = admission.NewClient(), admission.NewClient()
	controller.AddCharge(controller.NewCharge(largeClient, 1<<20, false))
	controller.AddCharge(controller.NewCharge(smallClient, 500, false))
	controller.RecordDepartures(1_000_000, 0, 0)
	largeClient.HasInputBacklog.Store(true)
	return limiter, largeClient, smallClient
}

// On a member that lacks processors, each yield suspends a reader while its calls wait in the socket.
func TestReaderOfSmallWritesIsNotSuspendedByFloodOfLargeOnes(t *testing.T) {
	limiter, largeClient, smallClient := newLimiterWithLargeBacklog()
	for limiter.work.Load() < workPerYield {
		require.False(t, limiter.AdmitHeaders(true, largeClient))
	}
	require.True(t, limiter.AdmitHeaders(true, smallClient))
	require.GreaterOrEqual(t, limiter.work.Load(), int64(workPerYield), "a yield has reset the work")
	limiter.AdmitHeaders(false, smallClient)
	require.Less(t, limiter.work.Load(), int64(workPerYield), "a read is not exempt from the yield")
}

func TestReaderOfLargeWritesYieldsOnlyWhileSmallWritesAccumulate(t *testing.T) {
	limiter, largeClient, smallClient := newLimiterWithLargeBacklog()
	for _, hasSmallBacklog := range []bool{false, true, false} {
		smallClient.HasInputBacklog.Store(hasSmallBacklog)
		limiter.AdmitHeaders(true, smallClient)
		limiter.wasReaderDelayed = true
		limiter.work.Store(workPerYield)
		limiter.largeCallCount.Store(0)
		limiter.AdmitHeaders(true, largeClient)
		require.Equal(t, hasSmallBacklog, limiter.largeCallCount.Load() == 1)
	}
}

package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// clientv3 leaves about 6 s for the renewal of a lease of 10 s, which includes a second attempt on another endpoint.
func TestProbeAfterSlowCommitsLeavesTimeForAnotherEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 1200 * time.Millisecond
		var probe leaderProbe
		probe.recordRoundTrip(roundTrip)
		time.Sleep(time.Second)
		probe.startProbe(func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		time.Sleep(3 * roundTrip / 2)
		require.False(t, probe.isOverdue())
		time.Sleep(roundTrip)
		require.True(t, probe.isOverdue())
		time.Sleep(maxProbeDuration)
	})
}

package grpcserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionOfOneConnectionReachesOthersWithLongRoundTrips(t *testing.T) {
	var link linkState
	var busy, other congestionState
	start := time.Now()
	isSharing := func(elapsed, roundTrip time.Duration) bool {
		other.shareCongestion(&link, start.Add(elapsed), roundTrip)
		return other.mayShareCongestedLink.Load()
	}
	require.False(t, isSharing(0, 3*time.Millisecond))
	busy.recordCongestion(start, 1e6)
	busy.shareCongestion(&link, start, 3*time.Millisecond)
	require.False(t, isSharing(time.Second, 100*time.Microsecond))
	require.True(t, isSharing(minHoldTime-time.Second, 3*time.Millisecond))
	require.False(t, isSharing(minHoldTime, 3*time.Millisecond), "sharing must not extend the congestion")
}

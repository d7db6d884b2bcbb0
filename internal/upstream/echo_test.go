package upstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

func TestRequestsCountAsLostOnlyWhileHeartbeatsLackNewEchoes(t *testing.T) {
	var monitor echoMonitor
	now := time.Now()
	receiveHeartbeats := func(count int, probeID uint64, interval time.Duration) (losesRequests bool) {
		for range count {
			now = now.Add(interval)
			monitor.recordHeartbeat(probeID, now)
		}
		return monitor.losesRequests.Load()
	}
	require.False(t, receiveHeartbeats(100, 0, deltapb.HeartbeatInterval), "a server that never echoes")
	require.False(t, receiveHeartbeats(100, 1, time.Millisecond), "a burst of heartbeats")
	require.False(t, receiveHeartbeats(2, 2, time.Minute), "heartbeats that wait behind other responses")
	require.True(t, receiveHeartbeats(1+maxHeartbeatsWithoutEcho, 3, deltapb.HeartbeatInterval))
	require.False(t, receiveHeartbeats(1, 4, deltapb.HeartbeatInterval), "a link that has recovered")
}

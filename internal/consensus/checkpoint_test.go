package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestErasureIsConfirmedOnlyOnceLogFilesAreRemoved(t *testing.T) {
	f := startTestFollower(t)
	f.receiveAppend(t, 1, 1, newCommandEntry(1, 2, 10))
	f.node.stepAppend()
	require.False(t, f.node.EraseLog(2))
	f.node.stepAppend()
	require.NoError(t, f.node.config.Log.TruncatePrefix(2))
	require.False(t, f.node.EraseLog(2))
	f.node.stepLogMaintenance()
	require.True(t, f.node.EraseLog(2))
}

func TestLargeCheckpointsAreTakenLessOften(t *testing.T) {
	for sizeBytes, expectedInterval := range map[int64]time.Duration{
		0: 2 * time.Second, 700 << 10: 2 * time.Second, 1 << 20: 4 * time.Second, 1 << 30: 10 * time.Second,
	} {
		n := startTestFollower(t).node
		n.SetCheckpointBytes(sizeBytes)
		n.applied.Index, n.checkpoints.hasChanges, n.config.RetainedLogBytes = n.applied.Index+1, true, 1
		n.now = n.checkpoints.captureTime + expectedInterval - time.Millisecond
		require.False(t, n.isCheckpointDue(), "sizeBytes=%d", sizeBytes)
		n.now += time.Millisecond
		require.True(t, n.isCheckpointDue(), "sizeBytes=%d", sizeBytes)
	}
}

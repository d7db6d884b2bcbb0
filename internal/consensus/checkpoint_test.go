package consensus

import (
	"testing"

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

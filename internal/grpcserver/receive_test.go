package grpcserver

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArrivingMessageIsChargedItsCapacityAndSeldomCopied(t *testing.T) {
	const messageBytes = 1 << 20
	s := &Stream{client: &client{input: quota{total: new(atomic.Int64), limit: messageBytes}}}
	capacities := map[int]bool{}
	for len(s.partial) < messageBytes {
		require.NoError(t, s.appendPart(make([]byte, maxFrameBytes), messageBytes))
		require.Equal(t, cap(s.partial), s.chargedBytes)
		require.LessOrEqual(t, cap(s.partial), partialGrowthFactor*len(s.partial))
		capacities[cap(s.partial)] = true
	}
	require.Equal(t, messageBytes, s.chargedBytes)
	require.Len(t, capacities, 2)
}

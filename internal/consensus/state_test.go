package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// An idle leader appends the next entry only once the last one is committed.
func TestElapsedTimeKeepsPaceWithSlowCommits(t *testing.T) {
	const commitDuration = 2500 * time.Millisecond
	var state State
	for index := uint64(1); index <= 6; index++ {
		state.advance(logentry.Position{Term: 1, Index: index}, time.Duration(index)*commitDuration)
	}
	require.Less(t, state.Elapsed, state.LeaderUptime-time.Second, "the bug is fixed: require equal times instead")
	t.Skip("expected failure: a slow commit counts as a pause of the leader, so leases and history expire late")
}

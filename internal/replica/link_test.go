package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// The cluster commits 100 entries in each report interval, and the member starts 6 s behind.
func TestMemberPausesForwardingOnlyWhileThatLetsItCatchUp(t *testing.T) {
	const stepCount = 200
	for name, test := range map[string]struct {
		// These are the entries that the member receives in an interval.
		forwardingRate, pausedRate uint64
		catchesUp                  bool
		maxPausedCount             int
	}{
		"FastLink":        {forwardingRate: 300, pausedRate: 400, catchesUp: true},
		"FullLink":        {forwardingRate: 40, pausedRate: 160, catchesUp: true, maxPausedCount: 50},
		"SlowDisk":        {forwardingRate: 40, pausedRate: 40, maxPausedCount: stepCount / 2},
		"NoEntriesArrive": {},
	} {
		t.Run(name, func(t *testing.T) {
			var state supervisor
			view, highestIndex, pausedCount := clusterView{Status: &consensus.Status{}}, uint64(2400), 0
			for step := 0; step < stepCount && (view.now <= maxLag+time.Second || state.lag.isLagging.Load()); step++ {
				rate := test.forwardingRate
				if state.link.isNeeded.Load() {
					rate, pausedCount = test.pausedRate, pausedCount+1
				}
				view.now, highestIndex = view.now+reportInterval, highestIndex+100
				view.CommitIndex = min(view.CommitIndex+rate, highestIndex)
				view.AppliedIndex, view.reports = view.CommitIndex, map[uint64]memberReport{
					1: {Revision: kv.Revision(view.CommitIndex)},
					2: {Revision: kv.Revision(highestIndex), AppliedIndex: highestIndex, receiveTime: view.now},
				}
				state.lag.updateLag(view)
				state.link.updateNeed(view, 1, &state.lag)
			}
			require.Equal(t, test.catchesUp, !state.lag.isLagging.Load() && !state.link.isNeeded.Load())
			require.LessOrEqual(t, pausedCount, test.maxPausedCount)
		})
	}
}

package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus"
)

func TestLaggingMemberStaysLaggingWithoutItsPeers(t *testing.T) {
	var monitor lagMonitor
	view := clusterView{Status: &consensus.Status{AppliedIndex: 10}, voterIDs: []uint64{1, 2, 3}}
	// runFor delivers the given applied indexes in every report interval.
	runFor := func(duration time.Duration, appliedIndexes map[uint64]uint64) {
		for endTime := view.now + duration; view.now < endTime; view.now += reportInterval {
			view.reports = map[uint64]memberReport{}
			for id, index := range appliedIndexes {
				view.reports[id] = memberReport{AppliedIndex: index, receiveTime: view.now}
			}
			monitor.updateLag(view)
		}
	}
	runFor(2*maxLag, map[uint64]uint64{1: 10, 2: 50})
	require.True(t, monitor.isLagging.Load())
	runFor(time.Minute, map[uint64]uint64{1: 10})
	require.True(t, monitor.isLagging.Load())
	// A majority without that index shows that it was lost with its reporter.
	runFor(time.Second, map[uint64]uint64{1: 10, 3: 10})
	require.False(t, monitor.isLagging.Load())
}

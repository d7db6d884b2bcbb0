package consensus

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
)

func TestStagesPartitionTheDurationOfProposal(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	timer := newStageTimer(registry)
	timer.recordArrival(4*time.Second, 7)
	timer.recordCommit(8*time.Second, 7)
	sampled := proposal.Result{
		Sequence: 1, EntryIndex: 7, QueueTime: time.Second, SentTime: 2 * time.Second, Callback: func(any, error) {},
	}
	unsampled, untimed := sampled, sampled
	unsampled.Sequence, untimed.EntryIndex = 2, 7+timedEntryCount
	timer.recordResults(16*time.Second, 32*time.Second, []proposal.Result{sampled, unsampled, untimed})

	families, err := registry.Gather()
	require.NoError(t, err)
	actual := map[string]float64{}
	for _, metric := range families[0].GetMetric() {
		actual[metric.GetLabel()[0].GetValue()] = metric.GetHistogram().GetSampleSum()
	}
	expected := map[string]float64{
		"admit": 1, "sequence": 2, "commit": 4, "queue": 8, "apply": 16, "log": 0, "replicate": 0,
	}
	require.Equal(t, expected, actual)
}

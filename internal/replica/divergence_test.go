package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyDifferingHashWithoutMajorityIsUnconfirmed(t *testing.T) {
	newReport := func(samples ...hashSample) memberReport { return memberReport{HashSamples: samples} }
	earlier, own, other := hashSample{Index: 5, Hash: 1}, hashSample{Index: 9, Hash: 2}, hashSample{Index: 9, Hash: 3}
	for name, test := range map[string]struct {
		second, third memberReport
		isUnconfirmed bool
	}{
		"both down":           {},
		"both behind":         {second: newReport(earlier), third: newReport(hashSample{Index: 8, Hash: 3})},
		"stale difference":    {second: memberReport{HashSamples: []hashSample{other}, receiveTime: -maxReportAge - 1}},
		"confirmed":           {second: newReport(other), third: newReport(own)},
		"confirmed later":     {second: newReport(hashSample{Index: 5, Hash: 3}), third: newReport(own)},
		"confirmed too early": {second: newReport(other), third: newReport(earlier), isUnconfirmed: true},
		"all differ":          {second: newReport(other), third: newReport(hashSample{Index: 9, Hash: 4}), isUnconfirmed: true},
	} {
		view := clusterView{voterIDs: []uint64{1, 2, 3}, reports: map[uint64]memberReport{1: newReport(earlier, own), 2: test.second, 3: test.third}}
		var monitor divergenceMonitor
		require.Equal(t, test.isUnconfirmed, monitor.compareHashes(view, 1), name)
		clear(view.reports)
		require.Equal(t, test.isUnconfirmed, monitor.compareHashes(view, 1), "%s, without reports", name)
	}
}

func TestHashSamplesHaveDistinctIndexes(t *testing.T) {
	sample := hashSample{Index: 5, Hash: 1}
	m := machine{currentSample: sample}
	m.addHashSample(sample)
	require.Equal(t, []hashSample{sample}, m.listHashSamples())
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestClusterVersionNeedsCurrentReportOfEveryMember(t *testing.T) {
	upgraded := memberReport{MaxClusterVersion: 2}
	for name, test := range map[string]struct {
		reports  map[uint64]memberReport
		isRaised bool
	}{
		"upgraded":     {map[uint64]memberReport{1: upgraded, 2: upgraded}, true},
		"newer":        {map[uint64]memberReport{1: upgraded, 2: {MaxClusterVersion: 9}}, true},
		"removed":      {map[uint64]memberReport{1: upgraded, 2: upgraded, 3: {}}, true},
		"old":          {map[uint64]memberReport{1: upgraded, 2: {}}, false},
		"not started":  {map[uint64]memberReport{1: upgraded}, false},
		"stale":        {map[uint64]memberReport{1: upgraded, 2: {MaxClusterVersion: 2, receiveTime: -maxReportAge - 1}}, false},
		"disconnected": {map[uint64]memberReport{1: upgraded, 2: {MaxClusterVersion: 2, isDisconnected: true}}, false},
	} {
		membership := consensus.Membership{Members: []consensus.Member{{ID: 1}, {ID: 2, IsLearner: true}}}
		version, isComplete := clusterView{Status: &consensus.Status{Membership: membership}, reports: test.reports}.getCommonVersion()
		require.Equal(t, test.isRaised, isComplete && version == mvcc.ClusterVersion2, name)
	}
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

func newVersionReport(maxVersion clusterversion.Version) memberReport {
	return memberReport{versionReport: versionReport{MaxClusterVersion: maxVersion}}
}

// newVersionView returns the view of a voter and a learner. A third report is from a removed member.
func newVersionView(reports ...memberReport) clusterView {
	members := []membership.Member{{ID: 1, Name: "voter"}, {ID: 2, Name: "learner", IsLearner: true}}
	view := clusterView{Status: &consensus.Status{}, reports: map[uint64]memberReport{}}
	view.Membership.Members = members
	for index, report := range reports {
		view.reports[uint64(index+1)] = report
	}
	return view
}

func TestClusterVersionNeedsCurrentReportOfEveryMember(t *testing.T) {
	upgraded, previous := newVersionReport(clusterversion.Max), newVersionReport(clusterversion.Previous)
	stale, disconnected, holding, finalizing := upgraded, upgraded, upgraded, upgraded
	stale.receiveTime, disconnected.isDisconnected = -maxReportAge-1, true
	holding.HoldsClusterVersion, finalizing.IsFinalizing = true, true
	for name, test := range map[string]struct {
		view     clusterView
		isRaised bool
	}{
		"upgraded":                      {newVersionView(upgraded, upgraded), true},
		"newer":                         {newVersionView(upgraded, newVersionReport(clusterversion.Max+1)), true},
		"removed":                       {newVersionView(upgraded, upgraded, memberReport{}), true},
		"previous":                      {newVersionView(upgraded, previous), false},
		"version 1":                     {newVersionView(upgraded, memberReport{}), false},
		"not started":                   {newVersionView(upgraded), false},
		"stale":                         {newVersionView(upgraded, stale), false},
		"disconnected":                  {newVersionView(upgraded, disconnected), false},
		"held by one":                   {newVersionView(upgraded, holding), false},
		"finalized":                     {newVersionView(finalizing, holding), true},
		"finalized beside previous":     {newVersionView(finalizing, previous), false},
		"finalized beside disconnected": {newVersionView(finalizing, disconnected), false},
		"finalized by removed":          {newVersionView(upgraded, holding, finalizing), false},
	} {
		version, isComplete := test.view.getTargetVersion()
		require.Equal(t, test.isRaised, isComplete && version == clusterversion.Max, name)
	}
}

func TestRefusedFinalizationNamesMemberAndRemedy(t *testing.T) {
	upgraded := newVersionReport(clusterversion.Max)
	for expected, view := range map[string]clusterView{
		"start, reconnect or remove learner": newVersionView(upgraded),
		"upgrade learner":                    newVersionView(upgraded, newVersionReport(clusterversion.Previous)),
		"upgrade voter":                      newVersionView(upgraded, newVersionReport(clusterversion.Max+1)),
	} {
		_, err := view.planFinalization(clusterversion.Previous)
		require.ErrorContains(t, err, expected)
	}
	_, err := newVersionView(upgraded).planFinalization(clusterversion.Max)
	require.NoError(t, err, "a repetition needs no other member")
}

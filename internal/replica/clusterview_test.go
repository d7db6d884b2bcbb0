package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestMinorityCannotShortenWindowOrLowerQuota(t *testing.T) {
	// With -1 the voter has not reported.
	values := []int64{-1, 0, 1, 2, 3}
	rapid.Check(t, func(t *rapid.T) {
		flags := rapid.SliceOfN(rapid.SampledFrom(values), 1, 5).Draw(t, "flags")
		view := clusterView{reports: map[uint64]memberReport{}}
		for id, flag := range flags {
			view.voterIDs = append(view.voterIDs, uint64(id))
			if flag >= 0 {
				view.reports[uint64(id)] = memberReport{Retention: time.Duration(flag), QuotaBytes: flag}
			}
		}
		hasMajority := func(matches func(flag int64) bool) bool {
			others := slices.DeleteFunc(slices.Clone(flags), matches)
			return len(flags)-len(others) >= view.getMajority()
		}
		current := mvcc.Policy{Retention: 9, QuotaBytes: 9}
		policy := view.getMajorityPolicy(current)
		retention, quota := int64(policy.Retention), policy.QuotaBytes
		require.True(t, policy.Retention == current.Retention ||
			hasMajority(func(flag int64) bool { return flag == retention || flag > 0 && flag < retention }), "retention %d", retention)
		require.True(t, quota == current.QuotaBytes || quota == 0 ||
			hasMajority(func(flag int64) bool { return flag > 0 && flag <= quota }), "quota %d", quota)
		for _, value := range values[1:] {
			if hasMajority(func(flag int64) bool { return flag == value }) {
				require.Equal(t, mvcc.Policy{Retention: time.Duration(value), QuotaBytes: value}, policy)
			}
		}
	})
}

func TestPolicyChangesOnlyForMajorityOfRunningVoters(t *testing.T) {
	current := mvcc.Policy{Retention: time.Hour, QuotaBytes: 1000}
	unchanged := memberReport{Retention: time.Hour, QuotaBytes: 1000}
	lower := memberReport{Retention: time.Second, QuotaBytes: 1, HidesCompacted: true}
	higher := memberReport{Retention: 2 * time.Hour}
	stale, disconnected := lower, lower
	stale.receiveTime, disconnected.isDisconnected = -maxReportAge-1, true
	for name, test := range map[string]struct {
		first, second memberReport
		expected      mvcc.Policy
	}{
		"stale report":       {lower, stale, current},
		"disconnected":       {lower, disconnected, current},
		"minority lowers":    {lower, unchanged, current},
		"minority raises":    {higher, unchanged, current},
		"majority lowers":    {lower, lower, mvcc.Policy{Retention: time.Second, QuotaBytes: 1, HidesCompacted: true}},
		"majority raises":    {higher, higher, mvcc.Policy{Retention: 2 * time.Hour}},
		"raised differently": {higher, memberReport{Retention: 3 * time.Hour, QuotaBytes: 2000}, mvcc.Policy{Retention: 2 * time.Hour, QuotaBytes: 2000}},
	} {
		view := clusterView{voterIDs: []uint64{1, 2, 3}, reports: map[uint64]memberReport{1: test.first, 2: test.second}}
		assert.Equal(t, test.expected, view.getMajorityPolicy(current), name)
	}
}

func TestReportOfEarlierEpochKeepsOnlyPutLimitOfEarlierRelease(t *testing.T) {
	newReport := func(maxVersion clusterversion.Version) memberReport {
		return memberReport{
			AppliedIndex: 900, HashSamples: []hashSample{{Index: 5}},
			spaceReport: spaceReport{PutLimitBytes: 100}, versionReport: versionReport{MaxClusterVersion: maxVersion},
		}
	}
	view := clusterView{
		Status:  &consensus.Status{Term: 1 << 32, AppliedEpoch: 1},
		reports: map[uint64]memberReport{2: newReport(clusterversion.V5), 3: newReport(clusterversion.V6)},
	}
	view.clearOtherEpochs(1)
	for id, expectedLimitBytes := range map[uint64]int64{2: 100, 3: 0} {
		require.Zero(t, view.reports[id].AppliedIndex)
		require.Empty(t, view.reports[id].HashSamples)
		require.Equal(t, expectedLimitBytes, view.reports[id].PutLimitBytes)
	}
}

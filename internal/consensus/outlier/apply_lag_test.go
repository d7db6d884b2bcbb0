package outlier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) isBehind(id uint64) bool { return c.members[id].GetVerdict().IsBehind(c.now) }

func TestMemberIsBehindOnlyWhileMajorityHasAppliedMore(t *testing.T) {
	c := newTestCluster(t)
	require.False(t, c.isBehind(2))
	c.members[2].isLogStalled = true
	c.runFor(t, minBehindLag+2*activeProbeInterval)
	require.True(t, c.isBehind(2))
	c.runFor(t, time.Second)
	require.True(t, c.isBehind(2))
	c.members[2].isLogStalled = false
	c.runFor(t, minCurrentDuration)
	require.False(t, c.isBehind(2))

	for _, id := range testIDs[:3] {
		c.members[id].isApplyStalled = true
	}
	c.runFor(t, time.Second)
	require.False(t, c.isBehind(2))
}

func TestMemberIsBehindFromTheEndOfItsPause(t *testing.T) {
	c := newTestCluster(t)
	c.now += time.Minute
	require.True(t, c.isBehind(2), "before the first tick")
	c.runFor(t, minCurrentDuration/2)
	require.True(t, c.isBehind(2))
	c.runFor(t, minCurrentDuration)
	require.False(t, c.isBehind(2))
}

func TestMemberWithoutReportsIsNotBehindAfterPause(t *testing.T) {
	judge := NewJudge(Config{MemberID: 1, ProcessID: 1})
	judge.Evaluate(Member{LeaderID: 1, VoterIDs: []uint64{1}})
	for _, now := range []time.Duration{time.Second, time.Minute} {
		require.False(t, judge.GetVerdict().IsBehind(now))
		judge.RecordTick(Tick{Now: now, CommitIndex: 1, AppliedIndex: 1})
		require.False(t, judge.GetVerdict().IsBehind(now))
	}
}

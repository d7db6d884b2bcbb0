package outlier

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	unexpectedPassMessage = "the expected failure did not occur: remove the skip, and the known issue"

	testTickInterval    = 10 * time.Millisecond
	testElectionTimeout = 500 * time.Millisecond
)

// testMember is a Judge with constant delays. Package simulation tests the faults that need Raft.
type testMember struct {
	*Judge
	lateness, linkDelay, syncDuration        time.Duration
	isApplyStalled, isLogStalled, isRefusing bool
	milliCores                               int
	cpuTime                                  time.Duration
	commitIndex, appliedIndex                uint64
}

type testProbe struct {
	arrivalTime time.Duration
	from, to    uint64
	encoded     []byte
}

// testCluster has the members 1 to 5, of which 1 leads first. A campaign always succeeds.
type testCluster struct {
	now                   time.Duration
	members               map[uint64]*testMember
	leaderID, commitIndex uint64
	probes                []testProbe
	// leaderDelay is added to the links of whichever member leads, as by a load that fills them.
	leaderDelay   time.Duration
	takeoverCount int
}

var testIDs = []uint64{1, 2, 3, 4, 5}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{members: map[uint64]*testMember{}, leaderID: 1}
	for _, id := range testIDs {
		m := &testMember{milliCores: 500}
		m.Judge = NewJudge(Config{
			MemberID: id, ProcessID: id, ElectionTimeout: testElectionTimeout,
			ReadCPUTime: func() time.Duration { return m.cpuTime },
		})
		c.members[id] = m
	}
	c.runFor(t, 3*time.Second)
	return c
}

func (c *testCluster) runFor(t *testing.T, duration time.Duration) {
	for range duration / testTickInterval {
		c.now += testTickInterval
		c.commitIndex++
		for _, id := range testIDs {
			c.tickMember(id)
		}
		c.probes = slices.DeleteFunc(c.probes, func(sent testProbe) bool {
			if sent.arrivalTime <= c.now {
				probe, err := DecodeProbe(sent.encoded)
				require.NoError(t, err)
				c.members[sent.to].HandleProbe(c.now, sent.from, probe)
			}
			return sent.arrivalTime <= c.now
		})
	}
}

func (c *testCluster) setLinkDelays(delay time.Duration) {
	for _, m := range c.members {
		m.linkDelay = delay
	}
}

func (c *testCluster) tickMember(id uint64) {
	m := c.members[id]
	m.cpuTime += testTickInterval * time.Duration(m.milliCores) / 1000
	if !m.isLogStalled {
		m.commitIndex = c.commitIndex
	}
	if !m.isApplyStalled {
		m.appliedIndex = m.commitIndex
	}
	tick := Tick{
		Now: c.now, Lateness: m.lateness, SyncDuration: m.syncDuration, CommitIndex: m.commitIndex, AppliedIndex: m.appliedIndex,
		HasRefusedCall: m.isRefusing,
	}
	if !m.RecordTick(tick) {
		return
	}
	peerIDs := slices.DeleteFunc(slices.Clone(testIDs), func(other uint64) bool { return other == id })
	state := Member{LeaderID: c.leaderID, VoterIDs: testIDs, ProbedIDs: peerIDs, HasStarted: true, IsServing: true, CanLead: true}
	if m.Evaluate(state) {
		c.leaderID = id
		c.takeoverCount++
	}
	for _, to := range peerIDs {
		probe, delay := m.BuildProbe(to), max(m.linkDelay, c.members[to].linkDelay)
		if id == c.leaderID {
			delay += c.leaderDelay
		}
		c.probes = append(c.probes, testProbe{c.now + delay, id, to, AppendProbe(nil, &probe)})
	}
}

func TestVerdictNamesCause(t *testing.T) {
	for expectedCause, injectFault := range map[Cause]func(*testMember){
		CauseCPU:     func(m *testMember) { m.lateness = 50 * time.Millisecond },
		CauseNetwork: func(m *testMember) { m.linkDelay = 50 * time.Millisecond },
		CauseApply:   func(m *testMember) { m.isApplyStalled = true },
		CauseDisk:    func(m *testMember) { m.isApplyStalled, m.syncDuration = true, time.Second },
		// A member applies committed entries before its own sync.
		CauseNone: func(m *testMember) { m.syncDuration = time.Second },
	} {
		c := newTestCluster(t)
		injectFault(c.members[2])
		c.runFor(t, time.Second)
		verdict := c.members[2].GetVerdict()
		require.Equal(t, expectedCause, verdict.Cause)
		require.Equal(t, expectedCause != CauseNone, verdict.ShedsClients)
		require.Zero(t, c.takeoverCount)
	}
}

func TestMemberThatIsBusyWithItsOwnClientsIsNotSlow(t *testing.T) {
	for milliCores, expectedTakeoverCount := range map[int]int{700: 1, 2000: 0} {
		c := newTestCluster(t)
		leader := c.members[1]
		leader.milliCores, leader.lateness, leader.linkDelay = milliCores, 50*time.Millisecond, 50*time.Millisecond
		c.runFor(t, 5*time.Second)
		require.Equal(t, expectedTakeoverCount, c.takeoverCount)
		require.Equal(t, expectedTakeoverCount == 1, leader.GetVerdict().ShedsClients)
	}
}

func TestHoldDoublesWhileSlownessRecurs(t *testing.T) {
	c := newTestCluster(t)
	m := c.members[2]
	for _, expectedHold := range []time.Duration{minHoldDuration, 2 * minHoldDuration, 4 * minHoldDuration} {
		m.lateness = 50 * time.Millisecond
		c.runFor(t, time.Second)
		m.lateness = 0
		c.runFor(t, expectedHold)
		require.True(t, m.GetVerdict().ShedsClients)
		c.runFor(t, time.Second)
		require.False(t, m.GetVerdict().ShedsClients)
	}
}

func TestLoadThatFillsAnyLeadersLinksCausesOneTakeover(t *testing.T) {
	c := newTestCluster(t)
	c.leaderDelay = 200 * time.Millisecond
	c.runFor(t, 5*time.Minute)
	require.Equal(t, 1, c.takeoverCount)
	for id, m := range c.members {
		require.Zero(t, m.holdDuration, "member %d has been slow", id)
	}
	require.Equal(t, CauseNetwork, c.members[c.leaderID].GetVerdict().Cause)

	c.leaderDelay = 0
	c.runFor(t, 10*time.Second)
	c.members[c.leaderID].linkDelay = 50 * time.Millisecond
	c.runFor(t, time.Second)
	require.Equal(t, 2, c.takeoverCount)
}

func TestPathLatencyCoversRoundTripsOfWrite(t *testing.T) {
	c := newTestCluster(t)
	c.setLinkDelays(20 * time.Millisecond)
	c.runFor(t, 2*time.Second)
	require.Equal(t, 40*time.Millisecond, c.members[1].GetPathLatency())
	require.Equal(t, 80*time.Millisecond, c.members[2].GetPathLatency())
}

func TestProbeLayout(t *testing.T) {
	encoded := AppendProbe(nil, &Probe{Report: Report{IsCandidate: true}})
	require.Len(t, encoded, 104)
	decoded, err := DecodeProbe(append(encoded, "a later field"...))
	require.NoError(t, err)
	require.True(t, decoded.IsCandidate)
	withoutAppliedIndex, err := DecodeProbe(encoded[:96])
	require.NoError(t, err)
	require.Equal(t, decoded, withoutAppliedIndex)
	_, err = DecodeProbe(encoded[:95])
	require.Error(t, err)
}

// Flow control can withhold the log from a member without delaying its probes.
func TestMemberBehindTheMajorityIsSuspectAndThenSlow(t *testing.T) {
	c := newTestCluster(t)
	m := c.members[2]
	require.False(t, m.IsSuspect())
	m.isLogStalled = true
	c.runFor(t, 2*minSuspectLag)
	require.True(t, m.IsSuspect())
	c.runFor(t, 500*time.Millisecond)
	require.Equal(t, CauseNetwork, m.GetVerdict().Cause)
	require.False(t, m.IsSuspect())
}

func TestMembersThatAreEquallyBehindAreNotSuspect(t *testing.T) {
	c := newTestCluster(t)
	for _, id := range testIDs[2:] {
		c.members[id].isLogStalled = true
	}
	for range 20 {
		c.runFor(t, minSuspectLag)
		for _, m := range c.members {
			require.False(t, m.IsSuspect() || m.GetVerdict().ShedsClients)
		}
	}
}

func TestApplyPausesOnlyWhileStarvedMemberRefusesCalls(t *testing.T) {
	c := newTestCluster(t)
	m := c.members[2]
	requirePauseAfter := func(duration time.Duration, expected bool) {
		c.runFor(t, duration)
		require.True(t, m.GetVerdict().ShedsClients)
		require.Equal(t, expected, m.PausesApply())
	}
	m.lateness, m.isRefusing = 90*time.Millisecond, true
	requirePauseAfter(600*time.Millisecond, false)
	m.isApplyStalled = true
	requirePauseAfter(2*minPausedLag, true)
	m.isRefusing = false
	requirePauseAfter(trialTimeout, false)
	m.isRefusing = true
	requirePauseAfter(slotDuration, true)
	requirePauseAfter(maxApplyPause, false)
}

func TestIntermittentDelayOfAnyLeaderCausesOneTakeover(t *testing.T) {
	c := newTestCluster(t)
	for _, healthySeconds := range []int{3, 6, 10, 20, 20} {
		c.leaderDelay = 200 * time.Millisecond
		c.runFor(t, 3*time.Second)
		c.leaderDelay = 0
		c.runFor(t, time.Duration(healthySeconds)*time.Second)
	}
	require.Equal(t, 1, c.takeoverCount)
}

// While all links have the delay, the leader is no slower than the candidates, and yet it is not healthy.
func TestLeaderAsSlowAsItsPredecessorAllowsNoSecondTakeover(t *testing.T) {
	c := newTestCluster(t)
	for range 3 {
		c.leaderDelay = 200 * time.Millisecond
		c.setLinkDelays(0)
		c.runFor(t, 7*time.Second)
		c.leaderDelay = 0
		c.setLinkDelays(100 * time.Millisecond)
		c.runFor(t, 20*time.Second)
	}
	require.Equal(t, 1, c.takeoverCount)

	c.setLinkDelays(0)
	c.runFor(t, time.Minute+10*time.Second)
	c.members[c.leaderID].lateness = 50 * time.Millisecond
	c.runFor(t, time.Second)
	require.Equal(t, 2, c.takeoverCount)
}

func TestStarvedLeaderTransfersToStarvedVoterOnlyForAnotherFault(t *testing.T) {
	const shortStall, longStall = testElectionTimeout, starvedStallTimeoutCount * testElectionTimeout
	for name, test := range map[string]struct {
		leader     Leader
		starvedIDs []uint64
		expectedID uint64
	}{
		"lag":                    {Leader{IsLagging: true}, testIDs, 0},
		"short write stall":      {Leader{WriteDuration: shortStall, CommitsWithoutOwnLog: true}, testIDs, 0},
		"short read stall":       {Leader{ReadDuration: shortStall}, testIDs, 0},
		"long write stall":       {Leader{WriteDuration: longStall, CommitsWithoutOwnLog: true}, testIDs, 2},
		"long read stall":        {Leader{IsLagging: true, ReadDuration: longStall}, testIDs, 2},
		"no space":               {Leader{}, testIDs, 2},
		"voter 3 is not starved": {Leader{IsLagging: true}, []uint64{1, 2, 4, 5}, 3},
		"leader is not starved":  {Leader{ReadDuration: shortStall}, testIDs[1:], 2},
	} {
		c := newTestCluster(t)
		for _, id := range test.starvedIDs {
			c.members[id].lateness = 90 * time.Millisecond
		}
		c.runFor(t, time.Second)
		test.leader.Now = c.now
		successorID := c.members[1].PlanTransfer(test.leader, []uint64{1}, func() []Successor {
			return []Successor{{ID: 2, MatchIndex: 2}, {ID: 3, MatchIndex: 1}}
		})
		require.Equal(t, test.expectedID, successorID, name)
	}
}

func TestSuccessorWithSlowLinksIsReplaced(t *testing.T) {
	c := newTestCluster(t)
	c.leaderDelay = 200 * time.Millisecond
	c.runFor(t, 10*time.Second)
	require.Equal(t, 1, c.takeoverCount, "the leader changed although all links are equally slow")
	c.leaderDelay, c.members[c.leaderID].linkDelay = 0, 200*time.Millisecond
	c.runFor(t, time.Minute)
	require.Equal(t, 1, c.takeoverCount, unexpectedPassMessage)
	t.Skip("expected failure: after an unconfirmed takeover, a slow successor leads for maxTakeoverBackoff")
}

func TestMemberWhoseLinksStallFirstKeepsItsClients(t *testing.T) {
	c := newTestCluster(t)
	c.members[2].linkDelay = 50 * time.Millisecond
	c.runFor(t, 600*time.Millisecond)
	c.setLinkDelays(50 * time.Millisecond)
	c.runFor(t, time.Second)
	require.True(t, c.members[2].GetVerdict().ShedsClients, unexpectedPassMessage)
	c.runFor(t, minHoldDuration)
	require.False(t, c.members[2].GetVerdict().ShedsClients)
	t.Skip("expected failure: the first member with a delay that all will have sheds its clients for minHoldDuration")
}

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
)

// The leader resumes first, and reads messages from before the pause. history.recordChange checks the commit times.
func TestScenarioPauseOfAllMembersBackdatesNoWrite(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		for _, pause := range []time.Duration{850 * time.Millisecond, 10 * time.Second} {
			leader := c.findLeader()
			leader.pausedUntil = c.now + pause
			c.runFor(300 * time.Millisecond)
			for _, m := range members {
				if m != leader {
					m.pausedUntil = leader.pausedUntil + 50*time.Millisecond
				}
			}
			c.runFor(leader.pausedUntil - c.now + 5*time.Millisecond)
			requireWrite(c, leader)
			requireProgress(c, members...)
		}
	})
}

// At no time do two running members have a wrong clock.
func TestScenarioClockOfStoppedMemberMovesNoCommitTime(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.faults.wrongClockIDs = []uint64{members[1].id, members[2].id}
		members[1].clockOffset = time.Hour
		c.runFor(time.Second)
		stopMembers(members[1])
		members[1].clockOffset = 0
		c.runFor(time.Second)
		members[2].clockOffset = time.Hour
		c.runFor(time.Second)
		requireWrite(c, members[0])
		members[2].clockOffset = 0
		c.runFor(time.Second)
	})
}

// The member returns unverified, so it answers no heartbeat before its barrier has been committed.
func TestScenarioCorrectedClockOfRestartedMemberMovesNoCommitTime(t *testing.T) {
	for name, firstOffset := range map[string]time.Duration{"ahead": time.Hour, "behind": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				c.faults.wrongClockIDs = []uint64{members[1].id, members[2].id}
				members[1].clockOffset = firstOffset
				c.runFor(time.Second)
				stopMembers(members[1])
				members[1].clockOffset = 0
				c.runFor(2 * time.Second)
				members[2].clockOffset = time.Hour
				c.runFor(time.Second)
				startMembers(members[1])
				requireProgress(c, members...)
				members[2].clockOffset = 0
				c.runFor(time.Second)
			})
		})
	}
}

// Between its correction and its stop, the member acknowledges a write. In some cases it answers no heartbeat.
func TestScenarioClockCorrectedJustBeforeStopMovesNoCommitTime(t *testing.T) {
	for delay := time.Duration(0); delay < 50*time.Millisecond; delay += 10 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				c.faults.wrongClockIDs = []uint64{members[1].id, members[2].id}
				members[1].clockOffset = time.Hour
				c.runFor(time.Second + delay)
				members[1].clockOffset = 0
				startWrite(c, members[0])
				c.runFor(15 * time.Millisecond)
				stopMembers(members[1])
				c.runFor(2 * time.Second)
				members[2].clockOffset = time.Hour
				c.runFor(time.Second)
				requireWrite(c, members[0])
				members[2].clockOffset = 0
				c.runFor(time.Second)
			})
		})
	}
}

// No running process has heard the stopped voters, so a majority of the clocks includes the slow one.
func TestScenarioSlowClockInBareMajorityBackdatesNoWrite(t *testing.T) {
	for name, memberCount := range map[string]int{"two of three": 3, "three of five": 5} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, memberCount, func(c *cluster, members []*member) {
				running := members[:memberCount/2+1]
				stopMembers(members[len(running):]...)
				for _, m := range running {
					restartMember(m)
					requireProgress(c, running...)
				}
				// Without an entry in wrongClockIDs, history.recordChange still checks for backdated writes.
				slow := running[0]
				if slow == c.findLeader() {
					slow = running[1]
				}
				stopClients(c)
				slow.clockOffset = -time.Hour
				c.runFor(time.Second)
				requireProgress(c, running...)
			})
		})
	}
}

// At no time do two running members have a wrong clock. history.recordChange checks for backdated writes.
func TestScenarioSlowClockOfStoppedMemberBackdatesNoWrite(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		members[1].clockOffset = -time.Hour
		c.runFor(time.Second)
		stopMembers(members[1])
		members[1].clockOffset = 0
		c.runFor(time.Second)
		members[2].clockOffset = -time.Hour
		c.runFor(2 * time.Second)
		requireWrite(c, members[0])
		members[2].clockOffset = 0
		c.runFor(time.Second)
	})
}

// Two clocks move the log's time ahead. Once one of them is right again, the leader's alone must not keep it there.
func TestScenarioFastLeaderYieldsToMajorityBehindLog(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		c.runFor(2 * leaseTTL) // An expiry would be dated by the two wrong clocks.
		c.faults.wrongClockIDs = []uint64{members[0].id, members[1].id}
		members[0].clockOffset, members[1].clockOffset = 5*time.Second, 5*time.Second
		c.runFor(2 * time.Second)
		members[1].clockOffset = 0
		c.runFor(10 * time.Second)
		// history.recordChange checks that the commit time is not in the future.
		requireWrite(c, members[0])
	})
}

// Two of three voters run, and one clock is slow. A time before a write must not select it.
func TestScenarioSlowClockInBareMajorityMisleadsNoRestore(t *testing.T) {
	for name, test := range map[string]struct {
		isLeaderSlow bool
		clockOffset  time.Duration
	}{"follower": {false, -10 * time.Second}, "leader": {true, -10 * time.Second}, "leader behind the log": {true, -time.Hour}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				stopClients(c)
				c.runFor(2 * leaseTTL)
				for _, m := range members {
					m.kill()
					m.restartAfter(longOutage)
				}
				c.runFor(time.Minute)
				leader, slow := members[0], members[1]
				if test.isLeaderSlow {
					slow = leader
				}
				*restrictCampaigns(c) = leader
				c.faults.wrongClockIDs, slow.clockOffset = []uint64{slow.id}, test.clockOffset
				startMembers(members[:2]...)
				requireCondition(c, "the leader serves", func() bool { return isServing(leader) })
				resolveTime := func(instant time.Duration) (int64, error) {
					query := &historypb.ResolveTimeRequest_UnixNanos{UnixNanos: wallClockEpoch.Add(instant).UnixNano()}
					response, err := leader.process.replica.GetStore().ResolveTime(&historypb.ResolveTimeRequest{Query: query})
					return response.GetRevision(), err
				}
				earlierTime := c.now
				c.runFor(time.Second)
				requireWrite(c, leader)
				if revision, err := resolveTime(earlierTime); status.Code(err) != codes.FailedPrecondition {
					c.reportViolation("a time before the last write selects revision %d with error %v, expected a refusal", revision, err)
				}

				startMembers(members[2])
				requireCondition(c, "the third voter serves", func() bool { return isServing(members[2]) })
				requireWrite(c, leader)
				expectedRevision := int64(leader.process.replica.GetStore().GetRevision())
				if revision, err := resolveTime(c.now + time.Millisecond); revision != expectedRevision {
					c.reportViolation("the present selects revision %d with error %v, expected %d", revision, err, expectedRevision)
				}
				slow.clockOffset = 0
			})
		})
	}
}

// After the outage the slow clock is still ahead of the log, so the leader cannot tell it from its own being ahead.
func TestScenarioSlowClockAfterOutageBackdatesNoWrite(t *testing.T) {
	c := newCluster(0, getTraceWriter())
	err := c.runScenario(func() {
		c.foundCluster(3)
		requireProgress(c, c.members...)
		stopClients(c)
		for _, m := range c.members {
			m.kill()
			m.restartAfter(longOutage)
		}
		c.runFor(time.Minute)
		c.members[1].clockOffset = -10 * time.Second
		startMembers(c.members[:2]...)
		requireProgress(c, c.members[:2]...)
	})
	require.ErrorContains(t, err, "before its request", "the bug is fixed: require no error instead")
	t.Skip("expected failure: in a bare majority, a clock that is slow but not behind the log dates the writes")
}

// A lead below maxLogTimeAge must not make the only right clock seem to be behind the log.
func TestScenarioSmallLeadOfStoppedMemberMovesNoCommitTime(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.faults.wrongClockIDs = []uint64{members[0].id, members[1].id}
		members[1].clockOffset = 700 * time.Millisecond
		c.runFor(time.Second)
		requireWrite(c, members[0])
		stopMembers(members[1])
		members[1].clockOffset = 0
		c.runFor(2 * time.Second)
		members[0].clockOffset = time.Hour
		c.runFor(time.Second)
		requireWrite(c, members[0])
		members[0].clockOffset = 0
		c.runFor(time.Second)
	})
}

// The member still sends messages, but answers no heartbeat.
func TestScenarioClockCorrectedInOneWayPartitionMovesNoCommitTime(t *testing.T) {
	for name, firstOffset := range map[string]time.Duration{"ahead": time.Hour, "behind": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				c.faults.wrongClockIDs = []uint64{members[1].id, members[2].id}
				members[1].clockOffset = firstOffset
				c.runFor(time.Second)
				unblock := c.network.blockLinks(members, members[1:2])
				c.runFor(100 * time.Millisecond)
				members[1].clockOffset = 0
				c.runFor(5 * time.Second)
				members[2].clockOffset = time.Hour
				c.runFor(2 * time.Second)
				requireWrite(c, members[0])
				members[2].clockOffset = 0
				unblock()
				c.runFor(time.Second)
			})
		})
	}
}

// The suspension also stops the monotonic clock, by which the leader extrapolates the stopped member's.
func TestScenarioSuspendedLeaderInBareMajorityMisleadsNoRestore(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		const suspension = 8 * time.Second
		stopClients(c)
		c.runFor(2 * leaseTTL)
		leader := members[0]
		*restrictCampaigns(c) = leader
		stopMembers(members[2])
		c.runFor(2 * time.Second)
		c.faults.wrongClockIDs, leader.clockOffset = []uint64{leader.id}, -suspension
		freezeMember(leader, suspension)
		c.runFor(suspension + 2*time.Second)
		query := &historypb.ResolveTimeRequest_UnixNanos{UnixNanos: wallClockEpoch.Add(c.now).UnixNano()}
		c.runFor(2 * time.Second)
		requireWrite(c, leader)
		response, err := leader.process.replica.GetStore().ResolveTime(&historypb.ResolveTimeRequest{Query: query})
		if status.Code(err) != codes.FailedPrecondition {
			c.reportViolation("a time before the last write selects revision %d with error %v, expected a refusal", response.GetRevision(), err)
		}
		leader.clockOffset = 0
	})
}

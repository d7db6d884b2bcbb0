package simulation

import (
	"slices"
	"testing"
	"time"
)

// stallMessages delays what senders send to receivers by up to duration, as an overloaded member's run queue does.
func stallMessages(c *cluster, senders, receivers []*member, duration time.Duration) {
	c.network.stallLinks(senders, receivers, duration)
	c.runFor(duration + 200*time.Millisecond)
}

func requireFailoverWithin(c *cluster, timeout time.Duration, followers []*member) {
	if !c.runUntil(timeout, func() bool { return slices.Contains(followers, c.findLeader()) }) {
		c.reportViolation("no follower was elected within %v", timeout)
	}
}

// setLowLatencies keeps the duration of an election small against the timeouts.
func setLowLatencies(c *cluster) {
	c.networkLatency, c.diskLatency = time.Millisecond, time.Millisecond
}

func TestScenarioBareMajorityKeepsLeaderWhileFollowerStalls(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopMembers(members[3:]...)
		c.runFor(5 * time.Second)
		c.network.stallLinks(members[1:2], members, 1500*time.Millisecond)
		requireStableLeader(c, members[0], getTerm(members[0]), 3*time.Second)

		defer c.network.blockLinks(members[1:2], members)()
		requireCondition(c, "the leader steps down", func() bool { return members[0].process.lastStatus.LeaderID == 0 })
	})
}

func TestScenarioLateMessagesExtendTimeouts(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		setLowLatencies(c)
		expectedTerm := getTerm(members[0])
		stallMessages(c, members, members, 300*time.Millisecond)
		for range 3 {
			stallMessages(c, members[:1], members[1:], 650*time.Millisecond)
			stallMessages(c, members[1:], members[:1], 1500*time.Millisecond)
		}
		requireStableLeader(c, members[0], expectedTerm, time.Second)
	})
}

func TestScenarioFailoverAfterLateMessages(t *testing.T) {
	for name, test := range map[string]struct {
		failureDelay, failoverTimeout time.Duration
		canLeaderSend                 bool
	}{
		"silent leader, extended timeout":    {0, time.Second, false},
		"silent leader, normal timeout":      {5 * time.Second, 600 * time.Millisecond, false},
		"send-only leader, extended timeout": {0, 2500 * time.Millisecond, true},
		"send-only leader, normal timeout":   {5 * time.Second, time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, func(c *cluster, members []*member) {
				setLowLatencies(c)
				stallMessages(c, members, members, 300*time.Millisecond)
				c.runFor(test.failureDelay)
				defer c.network.blockLinks(members[1:], members[:1])()
				if !test.canLeaderSend {
					defer c.network.blockLinks(members[:1], members[1:])()
				}
				requireFailoverWithin(c, test.failoverTimeout, members[1:])
			})
		})
	}
}

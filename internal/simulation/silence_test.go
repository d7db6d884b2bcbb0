package simulation

import (
	"fmt"
	"testing"
	"time"
)

// stallMessages delays what senders send to receivers by up to duration, as an overloaded member's run queue does.
func stallMessages(c *cluster, senders, receivers []*member, duration time.Duration) {
	c.network.stallLinks(senders, receivers, duration)
	c.runFor(duration + 200*time.Millisecond)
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

// starveMembers delays every goroutine of members by up to 60 ms, as a long run queue does, until stop is called.
func starveMembers(c *cluster, members []*member) (stop func()) {
	isStopped := false
	var pauseMembers func()
	pauseMembers = func() {
		for _, m := range members {
			m.pausedUntil = c.now + 60*time.Millisecond
		}
		if !isStopped {
			c.schedule(70*time.Millisecond, pauseMembers)
		}
	}
	pauseMembers()
	return func() { isStopped = true }
}

func TestScenarioOverloadExtendsTimeouts(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		setLowLatencies(c)
		expectedTerm := getTerm(members[0])
		stallMessages(c, members, members, 300*time.Millisecond)
		defer starveMembers(c, members)()
		for range 3 {
			stallMessages(c, members[:1], members[1:], 650*time.Millisecond)
			stallMessages(c, members[1:], members[:1], 1500*time.Millisecond)
		}
		requireStableLeader(c, members[0], expectedTerm, time.Second)
	})
}

func TestScenarioPauseOfAllMembersKeepsLeader(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		for _, m := range members {
			m.pausedUntil = c.now + 2*time.Second
		}
		requireStableLeader(c, members[0], getTerm(members[0]), 3*time.Second)
	})
}

func TestScenarioFailoverAfterLateMessages(t *testing.T) {
	for name, test := range map[string]struct{ canSend, canReceive, isPaused bool }{
		"paused":       {canSend: true, canReceive: true, isPaused: true},
		"cut off":      {},
		"send-only":    {canSend: true},
		"receive-only": {canReceive: true},
	} {
		for _, lateCount := range []int{0, 1, 4} {
			t.Run(fmt.Sprintf("%s leader after %d late heartbeats", name, lateCount), func(t *testing.T) {
				runScenario(t, 5, func(c *cluster, members []*member) {
					setLowLatencies(c)
					for range lateCount {
						stallMessages(c, members, members, 300*time.Millisecond)
					}
					if test.isPaused {
						members[0].pausedUntil = c.now + 2*time.Second
					}
					if !test.canReceive {
						defer c.network.blockLinks(members[1:], members[:1])()
					}
					if !test.canSend {
						defer c.network.blockLinks(members[:1], members[1:])()
					}
					isAcknowledged := startWrite(c, members[1])
					if !c.runUntil(600*time.Millisecond, func() bool { return *isAcknowledged }) {
						c.reportViolation("a write stalled for more than 600 ms")
					}
				})
			})
		}
	}
}

package simulation

import (
	"testing"
	"time"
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

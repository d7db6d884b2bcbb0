package simulation

import (
	"slices"
	"testing"
	"time"
)

// The member still hears the other followers' reports, so it knows how far behind it is.
func TestScenarioLaggingMemberStopsServing(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		unblock := c.network.blockLinks(members[:1], members[1:2])
		c.runFor(5 * time.Second)
		for index, m := range members {
			if isServing := m.process.replica.GetStatus().IsServing; isServing == (index == 1) {
				c.reportViolation("member %d has IsServing = %t, and only member %d lags", m.id, isServing, members[1].id)
			}
		}
		// No member is left to which it could send its clients.
		stopMembers(slices.Delete(slices.Clone(members), 1, 2)...)
		c.runFor(5 * time.Second)
		if !members[1].process.replica.GetStatus().IsServing {
			c.reportViolation("member %d still waits to reach members that are down", members[1].id)
		}
		startMembers(members...)
		unblock()
		requireProgress(c, members...)
	})
}

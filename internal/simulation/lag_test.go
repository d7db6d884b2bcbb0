package simulation

import (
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
		unblock()
		requireProgress(c, members...)
	})
}

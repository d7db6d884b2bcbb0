package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The last write is only in the log, so a start without it would assign that revision again.
func TestScenarioSoleVoterRefusesToStartWithoutItsLog(t *testing.T) {
	for name, learnerCount := range map[string]int{"alone": 0, "with a learner": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(0, getTraceWriter())
			err := c.runScenario(func() {
				c.foundCluster(1)
				voter := c.members[0]
				requireProgress(c, voter)
				for range learnerCount {
					requireNewMember(c, voter, true)
				}
				node := voter.process.replica.GetConsensus()
				index := node.GetAppliedIndex()
				requireCondition(c, "a checkpoint is durable", func() bool { return node.RequestCheckpoint(index) })
				requireWrite(c, voter)
				voter.kill()
				require.NoError(t, voter.disk.Remove(dataDirectory+"/replica/log"))
				voter.start()
			})
			require.ErrorContains(t, err, "no other voter has a copy of the data")
			for _, path := range c.members[0].disk.ListFiles() {
				require.NotRegexp(t, "/replica/(log|damaged)/", path)
			}
		})
	}
}

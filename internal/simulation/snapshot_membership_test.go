package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The founders' last checkpoints precede the growth, and so list them as the only voters.
func TestScenarioSnapshotGivesWipedFoundersNoEarlierMembership(t *testing.T) {
	runFoundingScenario(t, 2, func(c *cluster) {
		c.retainedLogBytes, c.retention = 16<<20, time.Hour
		founders := slices.Clone(c.members)
		c.growCluster(5)
		others := c.members[len(founders):]
		requireWrite(c, others[0])
		stopMembers(founders...)
		for _, m := range founders {
			c.eraseDisk(m)
			m.extendInitialCluster()
		}
		requireLeader(c, others...)
		hasSnapshot := func(m *member) bool {
			return m.process != nil && m.process.lastStatus.AppliedIndex > 0
		}
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return slices.ContainsFunc(founders, func(m *member) bool { return isSentTo(message, m) && hasSnapshot(m) })
		})
		startMembers(founders...)
		requireCondition(c, "both founders have installed a snapshot", func() bool { return hasSnapshot(founders[0]) && hasSnapshot(founders[1]) })
		reconnect := disconnectMembers(c, founders, others)
		stopMembers(founders...)
		startMembers(founders...)
		requireNoLeader(c, founders...)
		release(matchNone)
		reconnect()
	})
}

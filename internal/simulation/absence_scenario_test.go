package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Every remaining process is replaced twice within the 30 s, so none has seen the whole silence.
func TestScenarioAbsenceIsRecordedDespiteRestarts(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopClients(c)
		stopMembers(members[3:]...)
		for index := range 6 {
			c.runFor(4500 * time.Millisecond)
			restartMember(members[index%3])
		}
		if len(c.membership.AbsentIDs) > 0 {
			c.reportViolation("the absent voters are recorded after less than 30 s")
		}
		requireCondition(c, "the absent voters are recorded", func() bool { return len(c.membership.AbsentIDs) > 0 })
		requireProgress(c, members[:3]...)
		c.eraseDisk(members[0])
		requireProgress(c, members[:3]...)
	})
}

// recordAbsence kills the last two of five members, and waits until they are recorded as absent.
func recordAbsence(c *cluster, members []*member) {
	useLowLatency(c)
	stopClients(c)
	for _, m := range members[3:] {
		m.kill()
		m.restartAfter(longOutage)
	}
	c.runUntil(time.Minute, func() bool { return len(c.membership.AbsentIDs) > 0 })
	requireProgress(c, members[:3]...)
}

// A third voter fails and both absent ones return. The first votes and answers heartbeats, but acknowledges nothing.
func TestScenarioStalledAbsentVoterYieldsToHealthyOne(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stalled, healthy := members[3], members[4]
		recordAbsence(c, members)
		stopMembers(members[2])
		holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && isSentTo(m, stalled) })
		startMembers(stalled)
		c.runFor(time.Second)
		// The stalled voter's responses always arrive first.
		var delayHealthyVoter func()
		delayHealthyVoter = func() {
			c.network.stallLinks([]*member{healthy}, members, 20*time.Millisecond)
			c.scheduleFault(10*time.Millisecond, delayHealthyVoter)
		}
		delayHealthyVoter()
		startMembers(healthy)
		requireProgress(c, members[0], members[1], healthy)
	})
}

// One absent voter acknowledges a write and stalls, and then the other returns. With the leader they are a majority but
// no quorum, because the other two could not cover a loss of the leader's disk.
func TestScenarioAbsentVotersNeverCountTogether(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stalled, healthy := members[3], members[4]
		recordAbsence(c, members)
		var writeIndex uint64
		holdMessages(c, func(m *raftpb.Message) bool {
			for _, entry := range m.GetEntries() {
				if stalled.startedProcess == nil {
					writeIndex = max(writeIndex, entry.GetIndex())
				} else if entry.GetIndex() > writeIndex && isSentTo(m, stalled) {
					return true
				}
			}
			return m.GetType() == raftpb.MsgAppResp && isSentBy(m, members[:3]...)
		})
		isAcknowledged := startWrite(c, c.findLeader())
		c.runFor(10 * time.Millisecond)
		startMembers(stalled)
		c.runFor(time.Second)
		startMembers(healthy)
		if c.runUntil(6*time.Second, func() bool { return *isAcknowledged }) {
			c.reportViolation("a write was committed by one present voter and both absent ones")
		}
	})
}

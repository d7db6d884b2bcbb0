package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func isTrusted(m *member) bool { return m.process != nil && m.process.lastStatus.IsTrusted }

// killMembers leaves the disks verified.
func killMembers(members ...*member) {
	for _, m := range members {
		m.kill()
		m.restartAfter(longOutage)
	}
}

// requireMove waits until m has rejoined from another machine.
func requireMove(c *cluster, m *member) (returnToOriginal func()) {
	returnToOriginal = c.moveToOtherMachine(m)
	requireCondition(c, "the moved member has rejoined", func() bool { return isTrusted(m) })
	return returnToOriginal
}

// requireNoElection is requireNoLeader for members of which one may be the last leader.
func requireNoElection(c *cluster) {
	electionCount := len(c.leaders)
	if c.runUntil(4*time.Second, func() bool { return len(c.leaders) > electionCount }) {
		c.reportViolation("member %d was elected and lacks a committed write", c.findLeader().id)
	}
}

func TestScenarioReturnToOriginalMachine(t *testing.T) {
	for name, memberCount := range map[string]int{"three voters": 3, "five voters": 5} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, memberCount, func(c *cluster, members []*member) {
				moved, outdated := members[memberCount/2], members[memberCount/2+1:]
				returnToOriginal := requireMove(c, moved)
				killMembers(outdated...)
				requireWrite(c, members[0])
				killMembers(members[:memberCount/2]...)
				returnToOriginal()
				startMembers(members[memberCount/2:]...)
				requireNoElection(c)
				startMembers(members...)
				requireProgress(c, members...)
			})
		})
	}
}

// The outdated voter receives no entry after the move, so only the probes have told it of the new incarnation.
func TestScenarioReturnToOriginalMachineAfterFence(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		current, moved, outdated := members[0], members[1], members[2]
		requireWrite(c, current)
		c.runFor(100 * time.Millisecond)
		stopMembers(current, outdated)
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return isSentTo(message, outdated) || isSentBy(message, outdated)
		})
		returnToOriginal := c.moveToOtherMachine(moved)
		startMembers(current, outdated)
		requireCondition(c, "all members have rejoined", func() bool {
			return isTrusted(current) && isTrusted(moved) && isTrusted(outdated)
		})
		requireWrite(c, current)
		killMembers(current, outdated)
		release(matchNone)
		returnToOriginal()
		startMembers(moved, outdated)
		requireNoElection(c)
		startMembers(current)
		requireProgress(c, members...)
	})
}

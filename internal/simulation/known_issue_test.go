package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// This test is expected to fail: see journal/bugs/wait-for-absent-voters.md.
func TestMajorityServesAfterFullPowerLoss(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopMembers(members...)
		startMembers(members[:3]...)
		requireCondition(c, "the replica is open", func() bool { return members[0].process != nil })
		isAcknowledged := startWrite(c, members[0])
		if c.runUntil(10*time.Second, func() bool { return *isAcknowledged }) {
			c.reportViolation("the expected failure did not occur: remove the skip, and the known issue")
		}
	})
	t.Skip("expected failure: three of five voters wait for the others after a full power loss")
}

// This test is expected to fail: see journal/bugs/absent-voter-of-three-cannot-replace-another.md.
func TestAbsentVoterOfThreeReplacesFailedOne(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		recordAbsenceOfThirdVoter(c, members)
		stopMembers(members[1])
		startMembers(members[2])
		isAcknowledged := startWrite(c, members[0])
		if c.runUntil(10*time.Second, func() bool { return *isAcknowledged }) {
			c.reportViolation("the expected failure did not occur: remove the skip, and the known issue")
		}
	})
	t.Skip("expected failure: a voter of three that was recorded as absent forms no quorum with one other")
}

// This test is expected to fail: see journal/bugs/unrecorded-voter-cannot-acknowledge.md.
func TestRebootedVoterNeedsNoCatchUpOfDisconnectedOne(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		disconnectMembers(c, members[:1], members[2:])
		c.runFor(absenceDelay)
		// The withheld messages represent a catch-up that takes longer than the timeout below.
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return (message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgSnap) && isSentTo(message, members[2])
		})
		stopMembers(members[0])
		startMembers(members[0])
		isAcknowledged := startWrite(c, members[1])
		if c.runUntil(10*time.Second, func() bool { return *isAcknowledged }) {
			c.reportViolation("the expected failure did not occur: remove the skip, and the known issue")
		}
		release(matchNone)
		requireProgress(c, members[:2]...)
	})
	t.Skip("expected failure: after a reboot of the leader, writes wait for the catch-up of the voter that it could not reach")
}

// This test is expected to fail: see journal/bugs/undetectable-rollback.md.
func TestRollbackWithinChangeTimeToleranceLosesNoWrite(t *testing.T) {
	c := newCluster(1, getTraceWriter())
	err := c.runScenario(func() {
		c.foundCluster(3)
		requireCondition(c, "a leader is elected", func() bool { return c.findLeader() != nil })
		leader := c.findLeader()
		followers := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == leader })
		restored := followers[0]
		c.runFor(time.Second)
		c.networkLatency = 50 * time.Microsecond
		unblock := c.network.blockLinks([]*member{leader, restored}, followers[1:])
		requireWrite(c, leader)
		image := restored.disk.CopyImage()
		requireWrite(c, leader)
		c.loseData(restored, 3, "rollback", func() { restored.disk.RestoreFiles(image) })
		stopMembers(leader)
		restored.startEarly()
		unblock()
		c.workload.startClients(80 * time.Millisecond)
		c.runFor(4 * time.Second)
	})
	require.Regexp(t, "changed: member|stale answer", err,
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: a copy that is restored within 50 ms of its last write counts as intact")
}

func TestScenarioVoterThatMissedTwoRemovalsNeedsNoOperator(t *testing.T) {
	runMembershipScenario(t, 5, func(c *cluster, members []*member) {
		stopMembers(members[2])
		requireRemoval(c, members[0], members[3])
		requireRemoval(c, members[0], members[4])
		stopMembers(members[1])
		c.eraseDisk(members[1])
		members[0].kill()
		startMembers(members[:3]...)
		c.runFor(8 * time.Second)
		require.True(t, members[2].isWaitingAfterRemovals())
	})
	t.Skip("expected failure: a voter that has missed two removals cannot be told from an old copy of the larger cluster")
}

func TestNeededVoterRebootsAfterDroppingStorage(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		members[0].kill()
		members[0].restartAfter(longOutage)
		reconnect := disconnectMembers(c, members[1:2], members[2:])
		dropStorage(c, members[2])
		requireCondition(c, "the replica is open", func() bool { return members[2].process != nil })
		stopMembers(members[2])
		startMembers(members[2])
		reconnect()
		isAcknowledged := startWrite(c, members[1])
		if c.runUntil(10*time.Second, func() bool { return *isAcknowledged }) {
			c.reportViolation("the expected failure did not occur: remove the skip, and the known issue")
		}
		startMembers(members[0])
		requireProgress(c, members...)
	})
	t.Skip("expected failure: a voter that reboots between dropping its storage and a snapshot counts as empty")
}

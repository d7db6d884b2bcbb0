package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func eraseMemberFile(m *member) { m.systemDisk.RestoreImage(memfs.New(0).CopyImage()) }

// requireNoTrust runs with clients for several seconds, in which m must keep waiting.
func requireNoTrust(c *cluster, m *member) {
	c.workload.startClients(80 * time.Millisecond)
	if c.runUntil(5*time.Second, func() bool { return m.process != nil && m.process.lastStatus.IsTrusted }) {
		c.reportViolation("member %d is trusted and lacks a committed write", m.id)
	}
}

func TestScenarioEmptyFormerVoterHidesNoOldCopy(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		restored, stale, removed := members[0], members[1], members[2]
		learners := requireLearners(c, restored, 1)
		image := restored.disk.CopyImage()
		stale.kill()
		stale.restartAfter(longOutage)
		requirePromotions(c, restored, learners)
		requireRemoval(c, restored, removed)
		successor := c.addSuccessor(restored, removed, true)
		requireCondition(c, "the addition is applied", func() bool { return c.isMember(successor) })
		stopMembers(successor)
		requireWrite(c, restored)
		stopMembers(restored, learners[0])
		restored.disk.RestoreImage(image)
		eraseMemberFile(restored)
		restored.hasLostData, restored.isRestored = true, true
		startMembers(restored, stale, successor)
		requireNoTrust(c, restored)
	})
}

// Three voters become five while one is stopped. The other two of the three then lose data.
func TestScenarioSecondLossHidesNoOldCopy(t *testing.T) {
	for name, test := range map[string]struct {
		loseMore         func(*cluster, *member)
		keepsMemberFiles bool
	}{
		"empty disk":  {loseMore: (*cluster).eraseDisk},
		"lost log":    {loseMore: (*cluster).eraseLog},
		"second copy": {loseMore: func(*cluster, *member) {}, keepsMemberFiles: true},
	} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, 3, func(c *cluster, members []*member) {
				learners := requireLearners(c, members[0], 2)
				restore := copyDisks(c, members[:2]...)
				members[2].kill()
				members[2].restartAfter(longOutage)
				requirePromotions(c, members[0], learners)
				requireWrite(c, members[0])
				c.runFor(time.Second)
				stopMembers(slices.Concat(members[:2], learners)...)
				restore()
				test.loseMore(c, members[1])
				if !test.keepsMemberFiles {
					eraseMemberFile(members[0])
					eraseMemberFile(members[1])
				}
				startMembers(members...)
				requireNoTrust(c, members[0])
			})
		})
	}
}

// restoreFirstVoter grows the cluster of first to three voters, and then stops first and restores its earlier disk.
func restoreFirstVoter(c *cluster, first *member, copiedLearnerCount int) (others []*member) {
	others = requireLearners(c, first, copiedLearnerCount)
	restore := copyDisks(c, first)
	others = append(others, requireLearners(c, first, 2-copiedLearnerCount)...)
	requirePromotions(c, first, others)
	requireWrite(c, first)
	c.runFor(time.Second)
	stopMembers(first)
	restore()
	requireProgress(c, others...)
	return others
}

func TestScenarioCopyOfSingleVoterWaitsForLaterVoters(t *testing.T) {
	for name, test := range map[string]struct {
		copiedLearnerCount int
		isListedByFlag     bool
	}{
		"member file":     {},
		"promotions":      {copiedLearnerCount: 2},
		"initial cluster": {isListedByFlag: true},
	} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, 1, func(c *cluster, members []*member) {
				others := restoreFirstVoter(c, members[0], test.copiedLearnerCount)
				if test.isListedByFlag {
					members[0].extendInitialCluster()
					eraseMemberFile(members[0])
				}
				reconnect := disconnectMembers(c, members, others)
				startMembers(members...)
				requireNoTrust(c, members[0])
				restartMember(members[0])
				requireNoTrust(c, members[0])
				reconnect()
				requireProgress(c, c.members...)
			})
		})
	}
}

// The whole machine is restored, so only the other voters show that its data is old.
func TestScenarioCopyOfSingleVoterWaitsForContact(t *testing.T) {
	runMembershipScenario(t, 1, func(c *cluster, members []*member) {
		reconnect := disconnectMembers(c, members, restoreFirstVoter(c, members[0], 0))
		eraseMemberFile(members[0])
		startMembers(members...)
		c.workload.startClients(80 * time.Millisecond)
		c.runFor(time.Second)
		reconnect()
		requireProgress(c, c.members...)
	})
}

// Only the birth time of the log's files shows that the data is a copy.
func TestScenarioRecreatedFilesOfSingleVoterWait(t *testing.T) {
	runMembershipScenario(t, 1, func(c *cluster, members []*member) {
		restored, image := members[0], members[0].disk.CopyImage()
		reconnect := disconnectMembers(c, members, restoreFirstVoter(c, restored, 0))
		restored.disk.RecreateFiles(image)
		eraseMemberFile(restored)
		startMembers(restored)
		requireNoTrust(c, restored)
		restartMember(restored)
		requireNoTrust(c, restored)
		reconnect()
		requireProgress(c, c.members...)
	})
}

func TestScenarioElectedCopyOfSingleVoterDeposesNoLeader(t *testing.T) {
	runMembershipScenario(t, 1, func(c *cluster, members []*member) {
		restored, others := members[0], restoreFirstVoter(c, members[0], 0)
		leader, reconnect := c.findLeader(), disconnectMembers(c, members, others)
		eraseMemberFile(restored)
		startMembers(restored)
		for range getTerm(leader) {
			clear(c.leaders)
			restartMember(restored)
			requireLeader(c, restored)
		}
		node, expectedTerm := restored.process.replica.GetConsensus(), getTerm(leader)
		reconnect()
		requireCondition(c, "the copy stops", func() bool { return errors.Is(node.GetFailure(), consensus.ErrLogRolledBack) })
		restored.prepareToJoin()
		c.eraseDisk(restored)
		requireStableLeader(c, leader, expectedTerm, 2*time.Second)
	})
}

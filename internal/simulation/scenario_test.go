package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// A, B and C hold a write. C returns from an earlier copy, and only D and E, which lack the write, answer it.
func TestScenarioRollbackInsideQuorum(t *testing.T) {
	for name, restore := range map[string]func(*memfs.FS, *memfs.Image){
		"image": (*memfs.FS).RestoreImage, "files": (*memfs.FS).RestoreFiles,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, func(c *cluster, members []*member) {
				restored := members[2]
				image := restored.disk.CopyImage()
				unblock := c.network.blockLinks(members[:3], members[3:])
				requireProgress(c, members[:3]...)
				c.loseData(restored, 5, "rollback", func() { restore(restored.disk, image) })
				members[0].pausedUntil, members[1].pausedUntil = c.now+4*time.Second, c.now+4*time.Second
				unblock()
				c.runFor(4 * time.Second)
			})
		})
	}
}

func TestScenarioBareMajoritySurvivesKill(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopMembers(members[3:]...)
		for _, m := range members[:3] {
			m.kill()
			m.start()
			requireProgress(c, members[:3]...)
		}
	})
}

func isWaitingForAbsentMembers(m *member) bool {
	return m.process != nil && m.process.lastStatus != nil && strings.Contains(m.process.lastStatus.Wait.Reason, "last ran without")
}

func TestScenarioBareMajoritySurvivesReboot(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopMembers(members[3:]...)
		c.workload.isStopped = true
		c.runUntil(time.Minute, func() bool { return len(c.membership.AbsentIDs) > 0 })
		for _, m := range members[:3] {
			requireProgress(c, members[:3]...)
			m.simulatePowerLoss()
			m.start()
			// The reboot ends without an operator, so no member may advise one to declare others lost.
			if c.runUntil(time.Second, func() bool { return slices.ContainsFunc(members[:3], isWaitingForAbsentMembers) }) {
				c.reportViolation("a member reports a wait for absent members during the reboot of member %d", m.id)
			}
		}
		requireProgress(c, members[:3]...)
		c.eraseDisk(members[0])
		requireProgress(c, members[:3]...)
	})
}

// If C could form a quorum with the absent D and E, A and B would not know everything that C has promised.
func TestScenarioAbsentMembersReturnBehindPartition(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		for _, m := range members[3:] {
			m.kill()
			m.restartAfter(longOutage)
		}
		c.runUntil(time.Minute, func() bool { return len(members[2].process.lastStatus.Membership.AbsentIDs) > 0 })
		unblock := c.network.blockLinks(members[:2], members[2:])
		unblockReplies := c.network.blockLinks(members[2:], members[:2])
		startMembers(members[3:]...)
		c.runFor(3 * time.Second)
		stopMembers(members[3:]...)
		c.eraseDisk(members[2])
		unblock()
		unblockReplies()
		requireProgress(c, members[:3]...)
	})
}

func TestScenarioFullPowerLossWithTwoLostDisks(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		image := members[1].disk.CopyImage()
		c.runFor(time.Second)
		stopMembers(members...)
		c.eraseDisk(members[0])
		c.loseData(members[1], 5, "rollback", func() { members[1].disk.RestoreImage(image) })
	})
}

func TestScenarioRemovedLeaderIsCutOffAtCommit(t *testing.T) {
	runScenario(t, 2, func(c *cluster, members []*member) {
		c.removeMember(members[0], members[0])
		c.runUntil(time.Second, func() bool { return len(c.membership.Members) == 1 })
		members[1].kill()
		members[1].restartAfter(time.Second)
		if !c.runUntil(recoveryTimeout, func() bool { return members[0].downUntil == never }) {
			c.reportViolation("the removed member has not stopped")
		}
	})
}

func corruptStorage(c *cluster, m *member) {
	for _, path := range m.disk.ListFiles() {
		if strings.HasSuffix(path, ".segment") || strings.HasSuffix(path, ".packed") {
			m.isCorrupted = m.disk.CorruptByte(path, 8) == nil || m.isCorrupted
		}
	}
	if !m.isCorrupted {
		c.reportViolation("member %d has no file to corrupt", m.id)
	}
}

func TestScenarioSnapshotDoesNotSpreadCorruption(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		c.runFor(6 * time.Second)
		c.workload.isStopped = true
		// Only the corrupted member and the leader remain as sources, and a follower is preferred.
		defer c.network.blockLinks(members[3:], members[2:3])()
		corruptStorage(c, members[1])
		c.eraseDisk(members[2])
		requireProgress(c, members[2])
	})
}

func TestScenarioWaitNamesUncommittedVoter(t *testing.T) {
	runScenario(t, 4, func(c *cluster, members []*member) {
		added := loseCommitOfAddition(c, members)
		c.runFor(4 * time.Second)
		if reason := members[1].process.lastStatus.Wait.Reason; !strings.Contains(reason, fmt.Sprintf("unreachable: %x", added.id)) {
			c.reportViolation("the wait does not name the added voter: %q", reason)
		}
	})
}

// The leader's match index for the wiped member stays above its log for as long as the snapshot takes.
func TestScenarioSlowSnapshotCausesNoRetryLoop(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.networkLatency = 50 * time.Microsecond
		c.eraseDisk(members[1])
		c.runUntil(recoveryTimeout, func() bool { return c.counts["snapshot transfer"] > 0 })
		members[1].diskStalledUntil = c.now + 3*time.Second
		c.runFor(3 * time.Second)
	})
}

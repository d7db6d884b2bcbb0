package simulation

import (
	"testing"
	"time"
)

// runScenarioWithoutSnapshots is runScenario for members that assume no disk snapshots.
func runScenarioWithoutSnapshots(t *testing.T, memberCount int, scenario func(c *cluster, members []*member)) {
	runScenario(t, memberCount, func(c *cluster, members []*member) {
		c.assumesNoSnapshots = true
		scenario(c, members)
	})
}

func TestScenarioMajorityWithoutSnapshotsResumesAfterPowerLoss(t *testing.T) {
	runScenarioWithoutSnapshots(t, 5, func(c *cluster, members []*member) {
		c.workload.sendBurst()
		c.runFor(c.drawDuration(time.Millisecond, time.Second))
		stopMembers(members...)
		// The evidence must outlast a start at which the majority was incomplete.
		startMembers(members[2:4]...)
		c.runFor(3 * time.Second)
		stopMembers(members[2:4]...)
		startMembers(members[2:]...)
		c.workload.checkProgress(func() []*member { return append([]*member{}, members[2:]...) }, 5*time.Second)
	})
}

func TestScenarioMajorityWithOneUserOfSnapshotsWaits(t *testing.T) {
	runScenarioWithoutSnapshots(t, 5, func(c *cluster, members []*member) {
		members[0].mayUseSnapshots = true
		stopMembers(members...)
		startMembers(members[:3]...)
		requireNoTrust(c, members[1])
	})
}

// The copy ends together with the log of the stale voter, so only its files show that it is one.
func TestScenarioWithoutSnapshotsDetectsRestoredFiles(t *testing.T) {
	runScenarioWithoutSnapshots(t, 3, func(c *cluster, members []*member) {
		leader, restored, stale := members[0], members[1], members[2]
		image := restored.disk.CopyImage()
		stopMembers(stale)
		c.runFor(minCopyAge)
		requireWrite(c, leader)
		stopMembers(leader)
		c.loseData(restored, 3, "rollback", func() { restored.disk.RestoreFiles(image) })
		startMembers(restored, stale)
		requireNoLeader(c, restored, stale)
	})
}

// The snapshot violates the assumption, and is still detected because it ends long before the log of the stale voter.
func TestScenarioWithoutSnapshotsDetectsEarlierSnapshot(t *testing.T) {
	runScenarioWithoutSnapshots(t, 3, func(c *cluster, members []*member) {
		leader, restored, stale := members[0], members[1], members[2]
		restore := copyDisks(c, restored)
		c.runFor(3 * time.Second)
		stopMembers(stale)
		requireWrite(c, leader)
		stopMembers(leader)
		restore()
		startMembers(restored, stale)
		requireNoLeader(c, restored, stale)
	})
}

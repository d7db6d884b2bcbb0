package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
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
		// TestLogIsOriginalAfterPowerLossInFirstWriteAfterPause covers a write that follows a pause.
		for endTime := c.now + minCopyAge + c.drawDuration(time.Millisecond, time.Second); c.now < endTime; {
			startWrite(c, members[0])
			c.runFor(5 * time.Millisecond)
		}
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

// This test is expected to fail: see journal/bugs/torn-write-prevents-attestation.md.
func TestLogIsOriginalAfterPowerLossInFirstWriteAfterPause(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		m := members[1]
		reconnect := disconnectMembers(c, members[:1], members[1:2])
		c.runFor(minCopyAge)
		m.kill()
		// The change time of a write reaches the disk, and none of its bytes does.
		for _, path := range m.listLogFiles() {
			content, err := vfs.ReadFile(m.disk, path)
			require.NoError(t, err)
			file, err := m.disk.Open(path)
			require.NoError(t, err)
			_, err = file.WriteAt(content, 0)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		m.simulatePowerLoss()
		restartMember(m)
		require.False(t, m.process.replica.GetConsensus().GetEvidence().IsOriginal,
			"the expected failure did not occur: remove the skip, and the known issue")
		reconnect()
	})
	t.Skip("expected failure: a log whose last write has left only its change time looks modified")
}

package simulation

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// minCopyAge is the age from which the product promises to detect a restored copy.
const minCopyAge = 2 * wal.ChangeTimeTolerance

func (c *cluster) stallDisk(m *member) {
	m.diskStalledUntil = c.now + c.drawFaultDuration()
	c.recordEvent("disk stall", "member %d until %v", m.id, m.diskStalledUntil)
}

// stallLogOrStorage stalls the syncs of only one of the two. It often starts an election, and kills and restarts m,
// inside the stall, so that whatever m has sent ahead of its disk reaches its peers and its next process.
func (c *cluster) stallLogOrStorage(m *member) {
	name, stalledUntil := "log stall", &m.logStalledUntil
	if c.drawPercent(30) {
		name, stalledUntil = "storage stall", &m.storageStalledUntil
	}
	duration := c.drawFaultDuration()
	*stalledUntil = c.now + duration
	c.recordEvent(name, "member %d until %v", m.id, *stalledUntil)
	// These writes occupy the append worker, so that later ones do not even reach the page cache.
	c.workload.sendBurst()
	killDelay := c.drawDuration(duration/8, duration)
	if leader := c.findLeader(); leader != nil && c.drawPercent(60) {
		c.scheduleFault(c.drawDuration(killDelay/8, killDelay), func() {
			drawElement(&c.scheduler, []func(*member){c.resetConnections, c.crashMember, c.isolateMember})(leader)
		})
	}
	if c.drawPercent(70) {
		c.scheduleFault(killDelay, func() {
			c.recordEvent("kill inside a "+name, "member %d", m.id)
			m.kill()
			*stalledUntil = 0
			m.restartAfter(c.drawDuration(100*time.Microsecond, 20*time.Millisecond))
		})
	}
}

func (c *cluster) failDiskOperation(m *member) {
	m.failingOperation = drawElement(&c.scheduler, []memfs.Operation{
		memfs.OperationSync, memfs.OperationSync, memfs.OperationSyncDirectory, memfs.OperationWrite,
		memfs.OperationCreate, memfs.OperationRename, memfs.OperationRemove,
	})
}

func (c *cluster) fillDisk(m *member) {
	m.disk.SetFreeBytes(c.random.Int64N(8 << 10))
	duration := c.drawFaultDuration()
	c.undoAfter(duration, func() { m.disk.SetFreeBytes(-1) })
	c.recordEvent("full disk", "member %d for %v", m.id, duration)
}

// loseData stops m and calls destroy, if the fault model allows that in a cluster of voterCount voters.
func (c *cluster) loseData(m *member, voterCount int, name string, destroy func()) {
	if m.downUntil == never || !c.canLoseData(m, voterCount) {
		return
	}
	c.recordEvent(name, "member %d", m.id)
	m.kill()
	destroy()
	m.hasLostData, m.hasIdentity = true, m.hasIdentity && c.isFounded()
	m.restartAfter(c.drawFaultDuration())
}

func (c *cluster) eraseDisk(m *member) {
	c.loseData(m, c.countStableVoters(), "wiped disk", func() {
		m.disk.RestoreImage(memfs.New(0).CopyImage())
		m.isCorrupted, m.hasDamagedIdentity = false, false
	})
}

// copyDisk returns a function that restores the copy, no sooner than minCopyAge from now.
func (c *cluster) copyDisk(m *member) (restore func()) {
	if m.isCorrupted || m.process == nil && c.clusterID != 0 {
		return func() {}
	}
	// The restored member acts on the voters that its copy lists.
	image, imageVoterCount, imageClusterID := m.disk.CopyImage(), c.founderCount, c.clusterID
	if m.process != nil {
		imageVoterCount = len(m.process.lastStatus.Membership.ListVoterIDs())
	}
	return func() {
		// A copy from a founding that started over belongs to another cluster.
		if !c.isFounded() || imageClusterID != 0 && imageClusterID != c.clusterID {
			return
		}
		c.loseData(m, min(imageVoterCount, c.countStableVoters()), "rollback", func() {
			m.isCorrupted, m.hasDamagedIdentity = false, false
			// A clock that jumps back to the time of the copy hides files that were overwritten in place.
			if c.drawPercent(50) || slices.Contains(c.faults.wrongClockIDs, m.id) {
				m.disk.RestoreImage(image)
			} else {
				m.disk.RestoreFiles(image)
			}
		})
	}
}

func (c *cluster) rollBackDisk(m *member) {
	c.scheduleFault(minCopyAge+c.drawFaultDuration(), c.copyDisk(m))
}

// rollBackInsideQuorum lets a bare majority advance, and then rolls m back and moves it to the minority, which with
// it is a majority. Independent faults would rarely produce this, the hardest case for recovery.
func (c *cluster) rollBackInsideQuorum(m *member) {
	others := slices.DeleteFunc(c.listCurrentMembers(), func(other *member) bool { return other == m })
	c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	minority, rest := others[:len(others)/2], others[len(others)/2:]
	restore, duration := c.copyDisk(m), minCopyAge+c.drawFaultDuration()
	c.separateMembers(minority, append(slices.Clone(rest), m), duration)
	c.scheduleFault(duration, func() {
		restore()
		var delay time.Duration
		if c.drawPercent(70) {
			// The restored member hears from the others, with or without a leader, but may not have the time to catch up.
			for _, other := range append(slices.Clone(rest), m) {
				if other != m && c.drawPercent(60) {
					c.crashMember(other)
				}
				other.startEarly()
			}
			delay = c.drawDuration(10*time.Millisecond, 200*time.Millisecond)
		}
		c.scheduleFault(delay, func() {
			c.separateMembers(rest, append(slices.Clone(minority), m), c.drawDuration(500*time.Millisecond, 2*time.Second))
		})
	})
	c.faults.quietUntil = c.now + duration + c.drawFaultDuration()
}

// corruptDisk flips one bit, which the member may notice at once, later or never.
func (c *cluster) corruptDisk(m *member) {
	paths := m.disk.ListFiles()
	if len(paths) == 0 || !c.isFounded() || !c.canLoseData(m, c.countStableVoters()) {
		return
	}
	path := drawElement(&c.scheduler, paths)
	if offset := c.random.Int64N(64 << c.random.IntN(7)); m.disk.CorruptByte(path, offset) == nil {
		m.isCorrupted, m.hasDamagedIdentity = true, m.hasDamagedIdentity || path == dataDirectory+"/identity"
		c.recordEvent("corruption", "member %d, %s at offset %d", m.id, path, offset)
	}
}

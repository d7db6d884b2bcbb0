package simulation

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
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
	m.isRestored, m.knowsOfLoss = m.isRestored || name == "rollback", false
	destroy()
	m.hasLostData, m.hasIdentity = true, m.hasIdentity && c.isFounded()
	m.restartAfter(c.drawFaultDuration())
}

func (c *cluster) eraseDisk(m *member) {
	c.loseData(m, c.countStableVoters(), "wiped disk", m.eraseData)
}

func (m *member) eraseData() {
	m.disk.RestoreImage(memfs.New(0).CopyImage())
	m.isCorrupted, m.hasDamagedIdentity, m.isRestored, m.knowsOfLoss = false, false, false, true
}

func (m *member) listLogFiles() []string {
	return slices.DeleteFunc(m.disk.ListFiles(), func(path string) bool { return !strings.HasPrefix(path, logDirectory+"/0") })
}

// damageLog calls damage for the log's files, if there are any.
func (c *cluster) damageLog(m *member, name string, damage func(paths []string) error) {
	if !c.isFounded() || len(m.listLogFiles()) == 0 {
		return
	}
	c.loseData(m, c.countStableVoters(), name, func() { m.editDisk(func() error { return damage(m.listLogFiles()) }) })
}

// editDisk calls edit for a stopped member, with no fault pending on its disk. A full disk stays full.
func (m *member) editDisk(edit func() error) {
	m.failingOperation = ""
	m.disk.CancelCrash()
	freeBytes, err := m.disk.GetFreeBytes("/")
	m.disk.SetFreeBytes(-1)
	if err := errors.Join(err, edit()); err != nil {
		panic(err)
	}
	m.disk.SetFreeBytes(freeBytes)
}

func (c *cluster) eraseLog(m *member) {
	c.damageLog(m, "lost log", func([]string) error {
		m.knowsOfLoss = true
		return errors.Join(m.disk.Remove(logDirectory), m.disk.SyncDirectory(path.Dir(logDirectory)))
	})
}

// eraseLogTail zeroes the last used file of the log from a random offset on.
func (c *cluster) eraseLogTail(m *member) {
	if c.assumesNoSnapshots {
		c.eraseLog(m)
		return
	}
	c.damageLog(m, "lost log tail", func(paths []string) error {
		for _, filePath := range slices.Backward(paths) {
			content, err := vfs.ReadFile(m.disk, filePath)
			if err != nil {
				return err
			}
			// The two tags are specified in docs/formats/wal.md.
			if bytes.HasPrefix(content, []byte("RVWG")) {
				// Within wal.ChangeTimeTolerance of the last remaining group, this is a torn write to every observer.
				// So it is under a clock that was stepped back, and the operator then cannot state that the disk is intact.
				m.isRestored = m.isRestored || slices.Contains(c.faults.wrongClockIDs, m.id)
				m.clockOffset += minCopyAge
				defer func() { m.clockOffset -= minCopyAge }()
				clear(content[c.random.IntN(max(1, bytes.Index(content, []byte("STOP")))):])
				return vfs.WriteFile(m.disk, filePath, content)
			}
		}
		return nil
	})
}

// copyDisk returns a function that restores the copy, no sooner than minCopyAge from now. Some copies include the member file.
func (c *cluster) copyDisk(m *member) (restore func()) {
	if m.isCorrupted || m.isStorageHidden || m.process == nil && c.clusterID != 0 {
		return func() {}
	}
	// The restored member acts on the voters that its copy lists.
	image, imageVoterCount, imageClusterID := m.disk.CopyImage(), c.founderCount, c.clusterID
	systemImage := m.systemDisk.CopyImage()
	var imageMembers []*pb.Member
	if m.process != nil {
		imageVoterCount = len(m.process.lastStatus.Membership.ListVoterIDs())
		applied, pending, _ := m.process.replica.ListMemberVersions()
		imageMembers = slices.Concat(applied, pending)
	}
	isLaterVoter := func(id uint64) bool {
		return id != m.raftID && imageMembers != nil &&
			!slices.ContainsFunc(imageMembers, func(listed *pb.Member) bool { return listed.GetID() == id && !listed.GetIsLearner() })
	}
	return func() {
		// A copy from a founding that started over belongs to another cluster.
		if !c.isFounded() || imageClusterID != 0 && imageClusterID != c.clusterID {
			return
		}
		// A wrong clock needs the snapshot of a device.
		if c.assumesNoSnapshots && slices.Contains(c.faults.wrongClockIDs, m.id) {
			return
		}
		// One or two founders without their member files could found a second cluster after a later wipe.
		includesMemberFile := len(m.initialCluster) > 2 && c.drawPercent(40)
		isEvident := !includesMemberFile && slices.ContainsFunc(m.recordedVoterIDs, isLaterVoter)
		if !isEvident && 2*c.countHiddenLosses(m) >= imageVoterCount {
			return
		}
		c.loseData(m, c.countStableVoters(), "rollback", func() {
			m.isCorrupted, m.hasDamagedIdentity, m.knowsOfLoss = false, false, isEvident
			if imageVoterCount == 1 {
				c.counts["rollback to a single voter"]++
			}
			if includesMemberFile {
				m.systemDisk.RestoreImage(systemImage)
				m.recordedVoterIDs = nil
			}
			// A clock that jumps back to the time of the copy hides files that were overwritten in place.
			if c.drawPercent(50) && !c.assumesNoSnapshots || slices.Contains(c.faults.wrongClockIDs, m.id) {
				m.disk.RestoreImage(image)
			} else {
				m.disk.RestoreFiles(image)
			}
		})
	}
}

// countHiddenLosses counts candidate, and the members that may lack data without evidence of that.
func (c *cluster) countHiddenLosses(candidate *member) (count int) {
	for _, m := range c.members {
		if m == candidate || m.hasLostData && !m.knowsOfLoss || m.isCorrupted {
			count++
		}
	}
	return count
}

// keepCopy makes a copy for restoreCopyOfEarlierVoters.
func (m *member) keepCopy() {
	restore := m.cluster.copyDisk(m)
	m.cluster.schedule(minCopyAge, func() { m.restoreActions = append(m.restoreActions, restore) })
}

func (c *cluster) restoreCopyOfEarlierVoters(m *member) {
	if len(m.restoreActions) > 0 {
		drawElement(&c.scheduler, m.restoreActions)()
	}
}

func (c *cluster) rollBackDisk(m *member) {
	c.scheduleFault(minCopyAge+c.drawFaultDuration(), c.copyDisk(m))
}

// rollBackInsideQuorum lets a bare majority advance, and then rolls m back and moves it to the minority, which with
// it is a majority. Independent faults would rarely produce this, the hardest case for recovery.
func (c *cluster) rollBackInsideQuorum(m *member) { c.restoreInsideQuorum(m, c.copyDisk(m)) }

func (c *cluster) restoreInsideQuorum(m *member, restore func()) {
	others := slices.DeleteFunc(c.listCurrentMembers(), func(other *member) bool { return other == m })
	c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	minority, rest := others[:len(others)/2], others[len(others)/2:]
	duration := minCopyAge + c.drawFaultDuration()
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

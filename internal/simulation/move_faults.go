package simulation

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// moveToOtherMachine restarts m on a copy of its disks. The returned function stops m, and attaches the originals,
// which are untouched and still mounted.
func (c *cluster) moveToOtherMachine(m *member) (returnToOriginal func()) {
	c.recordEvent("move to another machine", "member %d", m.id)
	m.kill()
	disk, systemDisk, recordedVoterIDs := m.disk, m.systemDisk, m.recordedVoterIDs
	disk.CancelCrash()
	m.attachDisk(memfs.New(c.random.Uint64()))
	m.disk.RestoreImage(disk.CopyImage())
	m.systemDisk = memfs.New(c.random.Uint64())
	m.systemDisk.RestoreImage(systemDisk.CopyImage())
	m.restartAfter(minCopyAge)
	return func() {
		c.loseData(m, c.countStableVoters(), "return to the original machine", func() {
			m.disk, m.systemDisk, m.recordedVoterIDs = disk, systemDisk, recordedVoterIDs
			m.disk.SetFreeBytes(-1)
			m.isCorrupted, m.hasDamagedIdentity, m.isRestored, m.isSuperseded = false, false, true, true
		})
	}
}

// moveAndReturn returns m to its original machine once it has rejoined from another one.
func (c *cluster) moveAndReturn(m *member) {
	isIntact := func() bool {
		return m.process != nil && m.process.lastStatus.IsTrusted && !m.hasLostData && !m.isStorageHidden && !m.isCorrupted
	}
	// An attestation and the assumption of no snapshots both admit a member without the peers that must remember it.
	if !c.isFounded() || !isIntact() || c.assumesNoSnapshots {
		return
	}
	voterCount := len(m.process.lastStatus.Membership.ListVoterIDs())
	attestationCount := c.counts["attestation of a disk"]
	returnToOriginal := c.moveToOtherMachine(m)
	c.scheduleFault(minCopyAge+c.drawDuration(100*time.Millisecond, time.Second), func() {
		if !isIntact() || c.counts["attestation of a disk"] != attestationCount {
			return
		}
		c.restoreInsideQuorum(m, func() {
			if 2*c.countHiddenLosses(m) < voterCount {
				returnToOriginal()
			}
		})
	})
}

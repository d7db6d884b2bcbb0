package simulation

import (
	"errors"
	"path"
	"slices"
	"strings"
)

const (
	storageDirectory       = dataDirectory + "/replica/storage"
	hiddenStorageDirectory = "/unmounted"
)

// hideStorage starts m without its storage directory, as if that were not mounted yet. Any number of members can do so at
// once. One that the fault model lets lose its data can also fetch a snapshot meanwhile.
func (c *cluster) hideStorage(m *member) {
	if !c.isFounded() || m.process == nil || m.process.lastStatus.AppliedIndex == 0 || m.isStorageHidden || m.hasLostData || m.isCorrupted {
		return
	}
	mayFetch := c.canLoseData(m, c.countStableVoters()) && c.drawPercent(50)
	c.undoAfter(minCopyAge+c.drawFaultDuration(), c.unmountStorage(m, mayFetch))
}

// unmountStorage returns the function that stops m and mounts its storage again, unless m has replaced that.
func (c *cluster) unmountStorage(m *member, mayFetch bool) (mountStorage func()) {
	c.recordEvent("start without storage", "member %d", m.id)
	c.crashMember(m)
	m.moveDirectory(storageDirectory, hiddenStorageDirectory)
	m.isStorageHidden, m.hasLostData = true, m.hasLostData || mayFetch
	unblock := func() {}
	if !mayFetch {
		unblock = c.network.blockLinks(c.members, []*member{m})
	}
	m.startEarly()
	transferCount := m.transferCount
	return func() {
		unblock()
		m.isStorageHidden = false
		isHidden := func(name string) bool { return strings.HasPrefix(name, hiddenStorageDirectory) }
		if !slices.ContainsFunc(m.disk.ListFiles(), isHidden) {
			return
		}
		m.kill()
		m.restartAfter(restartDelay)
		if m.transferCount == transferCount {
			m.moveDirectory(hiddenStorageDirectory, storageDirectory)
		}
	}
}

// moveDirectory durably replaces the directory at newPath of a stopped member.
func (m *member) moveDirectory(oldPath, newPath string) {
	m.editDisk(func() error {
		return errors.Join(m.disk.Remove(newPath), m.disk.MakeDirectory(path.Dir(newPath)), m.disk.Rename(oldPath, newPath),
			m.disk.SyncDirectory(path.Dir(oldPath)), m.disk.SyncDirectory(path.Dir(newPath)))
	})
}

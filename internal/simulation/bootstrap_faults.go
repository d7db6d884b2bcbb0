package simulation

import (
	"slices"
	"time"
)

// foundingFaultKinds are the faults that can affect a member without a replica.
var foundingFaultKinds = []func(*cluster, *member){
	(*cluster).crashMember, (*cluster).crashAtFileOperation, (*cluster).crashSeveralMembers, (*cluster).pauseMember,
	(*cluster).isolateMember, (*cluster).partitionNetwork, (*cluster).stallMessages, (*cluster).stallDisk,
	(*cluster).failDiskOperation, (*cluster).rollBackDisk, (*cluster).eraseDisk, (*cluster).eraseDisk, (*cluster).eraseDisk,
}

// disruptFounding injects faults a few polls apart, and whenever a founder obtains its identity.
func (c *cluster) disruptFounding() {
	c.recordEvent("disrupted founding", "")
	c.faults.maxDuration = c.drawDuration(20*time.Millisecond, time.Second)
	c.faults.kinds, c.faults.transitionPercent = foundingFaultKinds, 50
	for count := c.random.IntN(20); count >= 0 && !c.isFounded(); count-- {
		drawElement(&c.scheduler, foundingFaultKinds)(c, drawElement(&c.scheduler, c.members))
		c.runFor(c.drawDuration(time.Millisecond, 20*time.Millisecond+8*(c.networkLatency+c.diskLatency)))
	}
}

// growCluster adds voters one by one, as kubeadm does. The founders' command lines do not list them.
func (c *cluster) growCluster(voterCount int) {
	c.recordEvent("growth", "to %d voters", voterCount)
	isServing := func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.getServingProcess() == nil })
	}
	for c.runUntil(recoveryTimeout, isServing) && len(c.members) < voterCount {
		c.addNewMember(c.members[0], false)
	}
}

// replaceMember removes m and adds it again at the same peer URL, with an empty disk. One member may miss both
// changes and be the only one that the successor reaches, and all may fail around the successor's first start.
func (c *cluster) replaceMember(m *member) {
	leader := c.findLeader()
	if leader == nil || leader.getServingProcess() == nil || !c.isMember(m) || !c.canRemove(m) {
		return
	}
	stale := drawElement(&c.scheduler, c.listCurrentMembers())
	others := slices.DeleteFunc(c.listCurrentMembers(), func(other *member) bool { return other == stale || other == m })
	partitionEndTime := c.now
	if stale != leader && stale != m && c.countStableVoters() > 3 {
		partitionEndTime += c.drawDuration(time.Second, 3*time.Second)
		c.separateMembers([]*member{stale}, others, partitionEndTime-c.now)
	}
	c.removeMember(leader, m)
	c.faults.quietUntil = c.now + c.drawDuration(200*time.Millisecond, time.Second)
	var addWhenRemoved func()
	addWhenRemoved = func() {
		leader := c.findLeader()
		switch {
		case !slices.Contains(c.faults.leavingIDs, m.raftID) || c.findHost(m.address) != m || len(c.members) >= maxMemberCount:
		case c.isMember(m) || len(c.membership.PreviousVoterIDs) > 0 || leader.getServingProcess() == nil || !c.canAdd():
			c.scheduleFault(20*time.Millisecond, addWhenRemoved)
		default:
			successor := c.addSuccessor(leader, m, c.drawPercent(30))
			if partitionEndTime > c.now && c.drawPercent(70) {
				c.separateMembers([]*member{successor}, others, partitionEndTime-c.now)
			}
			if c.drawPercent(60) {
				c.scheduleFault(c.drawDuration(c.networkLatency, 16*(c.networkLatency+c.diskLatency)), func() { c.crashSeveralMembers(nil) })
			}
		}
	}
	addWhenRemoved()
}

// addSuccessor stops the removed member predecessor, and adds a member on its machine.
func (c *cluster) addSuccessor(proposer, predecessor *member, isLearner bool) *member {
	predecessor.kill()
	predecessor.markRemoved()
	successor := c.addMember()
	successor.address = predecessor.address
	successor.systemDisk.RestoreImage(predecessor.systemDisk.CopyImage())
	c.recordEvent("replacement", "member %d follows member %d", successor.id, predecessor.id)
	c.proposeAddition(proposer, successor, isLearner)
	return successor
}

package simulation

import (
	"errors"
	"slices"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const maxMemberCount = 9

// adoptMembership starts the members that were added, as their operator would.
func (c *cluster) adoptMembership(membership membership.Membership) {
	hasRemoval := len(membership.RemovedIDs) > len(c.membership.RemovedIDs)
	c.membership, c.memberships = membership, append(c.memberships, membership)
	c.recordEvent("membership change", "voters %v of %d members, absent %v", membership.ListVoterIDs(), len(membership.Members), membership.AbsentIDs)
	if len(membership.AbsentIDs) > 0 {
		c.counts["absence record"]++
	}
	for _, m := range c.listCurrentMembers() {
		switch {
		case m.initialCluster == nil:
			m.prepareToJoin()
			m.restartAfter(c.drawFaultDuration())
		case hasRemoval && (m.hasIdentity || m.isJoining):
			// An operator updates the command lines, or a member that was down could know only removed peers.
			m.isJoining = m.extendInitialCluster() || m.isJoining
		}
	}
}

func (m *member) prepareToJoin() {
	m.initialCluster, m.isJoining, m.downUntil = []bootstrap.Peer{m.getPeer()}, true, 0
	m.extendInitialCluster()
}

// extendInitialCluster adds the current members to the command line of m, and reports whether any was missing.
func (m *member) extendInitialCluster() (isChanged bool) {
	for _, current := range m.cluster.listCurrentMembers() {
		peer := current.getPeer()
		if !slices.ContainsFunc(m.initialCluster, func(listed bootstrap.Peer) bool { return listed.Name == peer.Name }) {
			m.initialCluster, isChanged = append(m.initialCluster, peer), true
		}
	}
	return isChanged
}

// changeMembership proposes a random change through m.
func (c *cluster) changeMembership(m *member) {
	if m.getServingProcess() == nil {
		return
	}
	target := drawElement(&c.scheduler, c.membership.Members)
	switch {
	case target.IsLearner && c.drawPercent(80):
		c.promoteMember(m, c.getMember(target.ID))
	case c.drawPercent(50) && c.canRemove(c.getMember(target.ID)):
		c.removeMember(m, c.getMember(target.ID))
	case len(c.members) < maxMemberCount && c.canAdd():
		c.addNewMember(m, c.drawPercent(60))
	}
}

func (c *cluster) promoteMember(proposer, learner *member) {
	c.proposeChange(proposer, membership.OperationPromote, membership.Member{ID: learner.raftID})
}

func (c *cluster) removeMember(proposer, target *member) {
	c.faults.leavingIDs = append(c.faults.leavingIDs, target.raftID)
	c.proposeChange(proposer, membership.OperationRemove, membership.Member{ID: target.raftID})
}

// addNewMember returns a member that starts once its addition is applied.
func (c *cluster) addNewMember(proposer *member, isLearner bool) *member {
	added := c.addMember()
	c.proposeAddition(proposer, added, isLearner)
	return added
}

func (c *cluster) proposeAddition(proposer, added *member, isLearner bool) {
	added.downUntil, added.hasLostData, added.knowsOfLoss = never, true, true
	c.proposeChange(proposer, membership.OperationAdd, membership.Member{ID: added.raftID, PeerURLs: added.listPeerURLs(), IsLearner: isLearner})
}

// proposeChange requires that proposer is running.
func (c *cluster) proposeChange(proposer *member, operation membership.Operation, target membership.Member) {
	for _, m := range c.members {
		m.keepCopy()
	}
	p, change := proposer.process, membership.Change{Operation: operation, Member: target}
	c.recordEvent("request to "+string(operation), "member %d through member %d", c.getMember(target.ID).id, proposer.id)
	p.schedule(0, func() {
		p.replica.GetConsensus().ProposeChange(nil, change, func(err error) { c.observeAnswer(change, err) })
	})
}

// observeAnswer releases the share of the fault model that a refused change had reserved.
func (c *cluster) observeAnswer(change membership.Change, err error) {
	id := change.Member.ID
	c.recordEvent("answer to a membership change", "%s member %d: %v", change.Operation, c.getMember(id).id, err)
	_, isRefused := errors.AsType[membership.Refusal](err)
	if !isRefused && !errors.Is(err, consensus.ErrNoLeader) {
		return
	}
	switch change.Operation {
	case membership.OperationAdd:
		c.getMember(id).hasLostData = false
	case membership.OperationRemove:
		c.faults.leavingIDs = slices.DeleteFunc(c.faults.leavingIDs, func(leavingID uint64) bool { return leavingID == id })
	}
}

// countStableVoters returns the number of voters that no requested removal can take away.
func (c *cluster) countStableVoters() int {
	return len(slices.DeleteFunc(c.membership.ListVoterIDs(), func(id uint64) bool { return slices.Contains(c.faults.leavingIDs, id) }))
}

// countDataAtRisk counts the members that lack or may lack data, and also candidate unless it is nil.
func (c *cluster) countDataAtRisk(candidate *member) (count int) {
	for _, m := range c.members {
		if m == candidate || m.hasLostData || m.isCorrupted {
			count++
		}
	}
	return count
}

func (c *cluster) canLoseData(m *member, voterCount int) bool {
	return 2*c.countDataAtRisk(m) < voterCount
}

// canAdd allows one new member at a time even if it is no minority, since a cluster of one must be able to grow.
func (c *cluster) canAdd() bool {
	count := c.countDataAtRisk(nil)
	return count == 0 || 2*(count+1) < c.countStableVoters()
}

func (c *cluster) canRemove(m *member) bool {
	remainingCount := c.countStableVoters() - 1
	return c.canLoseData(nil, remainingCount) && 2*len(c.faults.wrongClockIDs) < remainingCount && !slices.Contains(c.faults.leavingIDs, m.raftID)
}

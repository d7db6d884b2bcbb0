package simulation

import (
	"slices"
	"time"
)

// runDisaster copies every disk, stops a minority, and lets the others change the voters and accept writes. Then some of
// those lose data, and the rest return late or never. Independent faults would rarely leave only members that all lack a write.
func (c *cluster) runDisaster() {
	c.recordEvent("disaster", "")
	c.faults.maxDuration = 200 * time.Millisecond
	c.workload.startClients(80 * time.Millisecond)
	c.exerciseProxies()
	c.runFor(c.drawDuration(100*time.Millisecond, 3*time.Second))
	founders := c.listCurrentMembers()
	c.random.Shuffle(len(founders), func(i, j int) { founders[i], founders[j] = founders[j], founders[i] })
	staleCount := (len(founders) - 1) / 2
	var restoreActions []func()
	for _, m := range founders[staleCount:] {
		restoreActions = append(restoreActions, c.copyDisk(m))
	}
	if c.drawPercent(50) {
		c.leaveUncommittedEntries(founders[:staleCount])
	}
	for _, m := range founders[:staleCount] {
		c.crashMember(m)
		m.restartAfter(longOutage)
	}
	if len(founders) < 3 || c.drawPercent(50) {
		c.addVoters(min(2, maxMemberCount-len(c.members)))
	}
	if m := drawElement(&c.scheduler, founders[staleCount:]); c.drawPercent(20) && c.canRemove(m) && m.process != nil {
		c.removeMember(m, m)
	}
	c.runFor(minCopyAge + c.drawDuration(300*time.Millisecond, 3*time.Second))

	for _, m := range c.members {
		if !slices.Contains(founders[:staleCount], m) {
			c.crashMember(m)
			m.restartAfter(longOutage)
		}
	}
	for index, m := range founders[staleCount:] {
		restore := func(*member) { restoreActions[index]() }
		drawElement(&c.scheduler, []func(*member){restore, restore, c.eraseDisk, c.eraseLog, c.eraseLogTail})(m)
	}
	var absentMembers []*member
	for _, m := range c.listCurrentMembers() {
		if m.hasLostData || slices.Contains(founders[:staleCount], m) || c.drawPercent(15) {
			m.startEarly()
		} else {
			absentMembers = append(absentMembers, m)
		}
	}
	if c.drawPercent(80) {
		c.startOperator(c.drawPercent(30))
	}
	c.runFor(c.drawDuration(3*time.Second, 6*time.Second))
	if 2*len(absentMembers) < c.countStableVoters() && c.drawPercent(60) {
		for _, m := range absentMembers {
			c.loseMember(m)
		}
	}
}

// leaveUncommittedEntries makes one of minority the leader, and gives it writes that the other members never receive.
// The caller must stop minority next.
func (c *cluster) leaveUncommittedEntries(minority []*member) {
	leader := c.findLeader().getServingProcess()
	if len(minority) == 0 || leader == nil {
		return
	}
	successor := minority[0]
	leader.schedule(0, func() { _ = leader.replica.GetConsensus().TransferLeadership(successor.raftID) }) // It may be refused.
	c.runFor(c.drawDuration(100*time.Millisecond, time.Second))
	others := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return slices.Contains(minority, m) })
	defer c.network.blockLinks(minority, others)()
	c.workload.sendBurst()
	c.runFor(c.drawDuration(100*time.Millisecond, 400*time.Millisecond))
}

// addVoters adds learners and promotes them, one by one. It stops at the first step that does not succeed in time.
func (c *cluster) addVoters(voterCount int) {
	const stepTimeout = 3 * time.Second
	hasLeader := func() bool { return c.findLeader().getServingProcess() != nil }
	for range voterCount {
		if !c.runUntil(stepTimeout, hasLeader) {
			return
		}
		added := c.addNewMember(c.findLeader(), true)
		if !c.runUntil(stepTimeout, func() bool { return added.getServingProcess() != nil && hasLeader() }) {
			return
		}
		c.promoteMember(c.findLeader(), added)
		c.runUntil(stepTimeout, func() bool { return c.membership.IsVoter(added.raftID) })
	}
}

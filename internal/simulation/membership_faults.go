package simulation

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// disruptMembershipChange changes the voters and lets each member learn a different part of that change and of the
// writes around it. Then one member loses its data, and the others fail or are cut off.
func (c *cluster) disruptMembershipChange(target *member) {
	leader := c.findLeader()
	if leader == nil || leader.getServingProcess() == nil {
		return
	}
	restore := c.copyDisk(target)
	if !c.changeVoters(leader) {
		return
	}
	c.recordEvent("disrupted membership change", "")
	// A change takes two to three round trips with a sync each.
	drawStepTime := func() time.Duration {
		return time.Duration(c.random.Int64N(int64(12 * (c.networkLatency + c.diskLatency))))
	}
	failureTime := minCopyAge + 12*(c.networkLatency+c.diskLatency)
	p := leader.process
	for range 4 {
		p.schedule(drawStepTime(), func() { c.workload.putValue(p, "key/0", 0, nil) })
	}
	for _, m := range c.listCurrentMembers() {
		// Half of these faults precede the change.
		c.scheduleFault(drawStepTime()*time.Duration(c.random.IntN(2)), func() {
			switch {
			case m == leader && c.drawPercent(40):
				m.diskStalledUntil = c.now + failureTime
			case m == leader && c.drawPercent(60):
				m.applyStalledUntil = c.now + failureTime
			case m != leader && c.drawPercent(60):
				c.separateMembers([]*member{leader}, []*member{m}, failureTime)
			}
		})
	}
	c.scheduleFault(failureTime, func() { c.failAfterMembershipChange(target, restore) })
	c.faults.quietUntil = c.now + failureTime + c.drawDuration(200*time.Millisecond, 2*time.Second)
}

// changeVoters proposes a promotion or a removal, and reports whether it did. Otherwise it may add a learner, for a
// later call to promote.
func (c *cluster) changeVoters(leader *member) bool {
	learnerIndex := slices.IndexFunc(c.membership.Members, func(listed membership.Member) bool { return listed.IsLearner })
	switch target := drawElement(&c.scheduler, c.listCurrentMembers()); {
	case learnerIndex >= 0:
		c.promoteMember(leader, c.listCurrentMembers()[learnerIndex])
		return true
	case c.drawPercent(50) && c.canRemove(target):
		c.removeMember(leader, target)
		return true
	case len(c.members) < maxMemberCount && c.canAdd():
		c.addNewMember(leader, true)
	}
	return false
}

func (c *cluster) failAfterMembershipChange(target *member, restore func()) {
	if c.drawPercent(50) {
		restore()
	} else {
		c.eraseDisk(target)
	}
	crashPercent := drawElement(&c.scheduler, []int{0, 30, 100})
	for _, m := range c.members {
		if m != target && c.drawPercent(crashPercent) {
			c.crashMember(m)
		}
		if c.drawPercent(80) {
			m.startEarly()
		}
		if m != target && c.drawPercent(25) {
			c.separateMembers([]*member{m}, c.members, c.drawDuration(time.Second, 2*time.Second))
		}
	}
}

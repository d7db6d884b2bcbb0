package simulation

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
)

// runLoss loses more data than the fault model allows, and lets the operator give up the unreachable members. Those then
// start again and again, with their entries, while the others accept writes and suffer further faults.
func (c *cluster) runLoss() {
	c.recordEvent("loss", "")
	c.faults.maxDuration = 300 * time.Millisecond
	c.workload.startClients(80 * time.Millisecond)
	c.runFor(c.drawDuration(500*time.Millisecond, 2*time.Second))
	voters := c.listCurrentMembers()
	c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	minorityCount := (len(voters) - 1) / 2
	survivors, lostMembers := voters[:len(voters)-2*minorityCount], slices.Clone(voters[len(voters)-minorityCount:])
	erasedVoters := voters[len(survivors):][:minorityCount]
	for range c.random.IntN(3) {
		if leader := c.findLeader(); leader.getServingProcess() != nil {
			learner := c.addNewMember(leader, true)
			c.runUntil(recoveryTimeout, func() bool { return learner.getServingProcess() != nil })
			lostMembers = append(lostMembers, learner)
		}
	}
	if c.drawPercent(70) {
		c.advanceWithout(survivors[:min(len(survivors), minorityCount)])
	}
	c.workload.sendBurst()
	c.runFor(c.drawDuration(10*time.Microsecond, 8*(c.networkLatency+c.diskLatency)))
	c.workload.isStopped = true
	for _, m := range c.members {
		if slices.Contains(lostMembers, m) || !slices.Contains(voters, m) && m.downUntil != never {
			c.loseMember(m)
		}
	}
	for _, m := range erasedVoters {
		m.kill()
		m.eraseData()
		m.hasLostData = true
	}
	for _, m := range voters {
		m.startEarly()
	}
	c.hasOperator = true
	c.workload.checkProgress(c.listSurvivors, recoveryTimeout)
	if c.history.jumpRevision != 0 {
		c.returnLostMembers()
	}
}

// advanceWithout stops outdated, and gives the others many further entries, and possibly another membership.
func (c *cluster) advanceWithout(outdated []*member) {
	for _, m := range outdated {
		c.crashMember(m)
		m.restartAfter(longOutage)
	}
	c.runFor(time.Second)
	for range drawElement(&c.scheduler, []int{20, 100, 400}) {
		c.workload.sendBurst()
		c.runFor(max(10*time.Millisecond, 2*(c.networkLatency+c.diskLatency)))
	}
	if leader := c.findLeader(); leader.getServingProcess() != nil && len(c.members) < maxMemberCount && c.drawPercent(40) {
		c.addNewMember(leader, true)
		c.runFor(time.Second)
	}
	if leader := c.findLeader(); leader.getServingProcess() != nil && c.founderCount%2 == 1 && c.drawPercent(25) {
		c.removeMember(leader, outdated[0])
		c.runFor(time.Second)
	}
}

// returnLostMembers restarts each lost member at random times, as a service manager would.
func (c *cluster) returnLostMembers() {
	lostMembers := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return !m.isLost })
	c.network.emptiesProbes = c.drawPercent(50)
	var restartMember func(m *member)
	restartMember = func(m *member) {
		c.scheduleFault(c.drawDuration(50*time.Millisecond, 2*time.Second), func() {
			c.recordEvent("return of a lost member", "member %d", m.id)
			if c.drawPercent(30) {
				m.kill()
			}
			m.downUntil = 0
			m.start()
			restartMember(m)
		})
	}
	for _, m := range lostMembers {
		restartMember(m)
	}
	kinds := []func(*cluster, *member){
		(*cluster).crashMember, (*cluster).crashSeveralMembers, (*cluster).isolateMember, (*cluster).stallDisk,
		(*cluster).transferLeadership, (*cluster).eraseDisk,
	}
	if c.drawPercent(40) {
		kinds = []func(*cluster, *member){(*cluster).eraseDisk}
	}
	faultPercent := drawElement(&c.scheduler, []int{0, 4, 20})
	for endTime := c.now + c.drawDuration(4*time.Second, 10*time.Second); c.now < endTime && c.violation == nil; {
		// The reference has no keys after a jump, so the other requests cannot be checked.
		m := drawElement(&c.scheduler, c.listSurvivors())
		if p := m.getServingProcess(); p != nil {
			p.schedule(0, func() { c.workload.putValue(p, "progress", 0, nil) })
		}
		if c.drawPercent(faultPercent) {
			drawElement(&c.scheduler, kinds)(c, m)
		}
		c.runFor(c.drawDuration(20*time.Millisecond, 200*time.Millisecond))
		if faultPercent == 0 && m.getServingProcess() == nil {
			c.reportViolation("a lost member has returned, and %s without serving", m.describeState())
		}
	}
	c.endFaults()
	for _, m := range lostMembers {
		c.loseMember(m)
	}
	if c.drawPercent(50) {
		c.restartAllMembers()
	}
}

// restartAllMembers requires that the survivors and the emptied lost members resume after a power loss of all,
// once --initial-cluster names no member whose addition was given up.
func (c *cluster) restartAllMembers() {
	c.workload.checkProgress(c.listSurvivors, recoveryTimeout)
	for _, m := range c.listCurrentMembers() {
		if m.isLost {
			m.eraseData()
			m.isLost, m.hasLostData, m.downUntil = false, true, 0
			m.start()
		}
	}
	c.workload.checkProgress(c.listCurrentMembers, recoveryTimeout)
	c.runFor(time.Second)
	c.recordEvent("power loss after a jump", "")
	for _, m := range c.listCurrentMembers() {
		m.initialCluster = slices.DeleteFunc(m.initialCluster, func(listed bootstrap.Peer) bool {
			return !slices.ContainsFunc(c.listCurrentMembers(), func(other *member) bool { return other.getPeer().Name == listed.Name })
		})
		m.simulatePowerLoss()
		m.restartAfter(c.drawFaultDuration())
	}
	c.hasOperator = false
	c.workload.checkProgress(c.listCurrentMembers, recoveryTimeout)
}

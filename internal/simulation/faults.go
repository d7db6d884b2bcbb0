package simulation

import (
	"slices"
	"time"
)

const (
	maxTransitionFaultCount = 30
	// longOutage outlasts every run. The end of the faults cuts it short.
	longOutage = time.Hour
)

type faultState struct {
	maxDuration time.Duration
	isEnded     bool
	// kinds are the enabled faults. transitionPercent is the share of the transitions that trigger one.
	kinds             []func(*cluster, *member)
	transitionPercent int
	// transitionCount limits those faults, because each causes further transitions.
	transitionCount int
	// quietUntil holds back the faults at random times while one with several steps plays out.
	quietUntil time.Duration
	// undoActions end the faults that have a duration. Each has an effect only once.
	undoActions []func()
	// mayRecordAbsence reports that a minority was down for long enough to be recorded as absent.
	mayRecordAbsence bool
	// leavingIDs are the members whose removal was requested and not refused.
	leavingIDs []uint64
	// wrongClockIDs are the members that have ever had a wrong clock. Their peers may still remember it.
	wrongClockIDs []uint64
}

// faultKinds are the faults that a run chooses from. Each acts on one member, or starts from it.
var faultKinds = []func(*cluster, *member){
	(*cluster).crashMember, (*cluster).crashAtFileOperation, (*cluster).crashSeveralMembers, (*cluster).pauseMember,
	(*cluster).isolateMember, (*cluster).partitionNetwork, (*cluster).stallMessages, (*cluster).degradeNetwork, (*cluster).resetConnections,
	(*cluster).stallDisk, (*cluster).stallLogOrStorage, (*cluster).failDiskOperation, (*cluster).fillDisk, (*cluster).jumpClock,
	(*cluster).rollBackDisk, (*cluster).rollBackInsideQuorum, (*cluster).eraseDisk, (*cluster).corruptDisk,
	(*cluster).restoreCopyOfEarlierVoters, (*cluster).eraseLog, (*cluster).eraseLogTail, (*cluster).moveAndReturn,
	(*cluster).changeMembership, (*cluster).disruptMembershipChange, (*cluster).replaceMember, (*cluster).transferLeadership,
	(*cluster).slowDownMember, (*cluster).hideStorage,
}

// runRandomFaults enables a random subset of the faults, because some faults mask the bugs that others expose.
func (c *cluster) runRandomFaults() {
	kinds := []func(*cluster, *member){drawElement(&c.scheduler, faultKinds)}
	enabledPercent := drawElement(&c.scheduler, []int{20, 40, 100})
	for _, kind := range faultKinds {
		if c.drawPercent(enabledPercent) {
			kinds = append(kinds, kind)
		}
	}
	duration, requestInterval := c.drawDuration(2*time.Second, 8*time.Second), 80*time.Millisecond
	meanInterval := c.drawDuration(40*time.Millisecond, 600*time.Millisecond)
	c.faults.maxDuration = c.drawDuration(200*time.Millisecond, 4*time.Second)
	if c.drawPercent(4) {
		c.runOnBareMajority()
	}
	if c.drawPercent(15) {
		// This fault needs a working cluster and a learner that has caught up, which the other faults rarely leave.
		kinds = append(kinds[:1], slices.Repeat([]func(*cluster, *member){(*cluster).disruptMembershipChange}, 8)...)
		duration *= 2
	} else if c.drawPercent(8) {
		kinds = append(kinds[:1], (*cluster).replaceMember, (*cluster).replaceMember)
	}
	c.network.replaysMessages = c.drawPercent(25)
	c.faults.kinds, c.faults.transitionPercent = kinds, drawElement(&c.scheduler, []int{0, 10, 40})
	c.workload.startClients(requestInterval)
	c.exerciseProxies()
	if c.drawPercent(25) {
		c.startOperator(c.drawPercent(50))
	}
	for endTime := c.now + duration; c.now < endTime && c.violation == nil; {
		c.runFor(time.Duration(c.random.Int64N(int64(2 * meanInterval))))
		// A fault is most likely to expose a bug while requests are in flight.
		c.workload.sendBurst()
		c.runFor(c.drawDuration(10*time.Microsecond, 8*(c.networkLatency+c.diskLatency)))
		target := drawElement(&c.scheduler, c.members)
		if leader := c.findLeader(); leader != nil && c.drawPercent(35) {
			target = leader
		}
		drawElement(&c.scheduler, kinds)(c, target)
		c.runFor(max(0, c.faults.quietUntil-c.now))
	}
}

// observeTransition runs when m changes its term, leader, trust or membership. It may inject a fault within the next
// few messages, because a uniformly random time rarely falls inside an election or a recovery.
func (c *cluster) observeTransition(m *member) {
	if c.faults.transitionCount >= maxTransitionFaultCount || !c.drawPercent(c.faults.transitionPercent) {
		return
	}
	c.faults.transitionCount++
	c.scheduleFault(c.drawDuration((c.networkLatency+c.diskLatency)/8, 8*(c.networkLatency+c.diskLatency)), func() {
		for range 1 + c.random.IntN(2) {
			drawElement(&c.scheduler, c.faults.kinds)(c, m)
		}
	})
}

func (c *cluster) scheduleFault(delay time.Duration, inject func()) {
	c.schedule(delay, func() {
		if !c.faults.isEnded {
			inject()
		}
	})
}

// runOnBareMajority keeps a minority down until the leader is about to record it as absent.
func (c *cluster) runOnBareMajority() {
	c.faults.mayRecordAbsence = true
	c.runFor(time.Second)
	outage := 29*time.Second + c.drawDuration(100*time.Millisecond, 2*time.Second)
	for _, m := range c.members[:(len(c.members)-1)/2] {
		m.kill()
		m.restartAfter(outage + c.drawDuration(200*time.Millisecond, 8*time.Second))
	}
	c.runFor(outage)
}

// endFaults repairs everything except lost data and wrong clocks, and stops the random clients.
func (c *cluster) endFaults() {
	c.recordEvent("end of faults", "")
	c.faults.isEnded, c.workload.isStopped, c.network.interceptors = true, true, nil
	for _, undo := range c.faults.undoActions {
		undo()
	}
	for _, m := range c.members {
		m.failingOperation = ""
		m.disk.CancelCrash()
		if m.initialCluster == nil && m.hasLostData {
			// Its addition has an unknown outcome, so the others may be waiting for it.
			m.prepareToJoin()
		}
		m.startEarly()
	}
}

func (c *cluster) drawFaultDuration() time.Duration {
	return c.drawDuration(10*time.Millisecond, max(c.faults.maxDuration, 20*time.Millisecond))
}

// undoAfter calls undo once: after duration, at the end of the faults, or when the returned function is called.
func (c *cluster) undoAfter(duration time.Duration, undo func()) (undoOnce func()) {
	isDone := false
	undoOnce = func() {
		if !isDone {
			isDone = true
			undo()
		}
	}
	c.faults.undoActions = append(c.faults.undoActions, undoOnce)
	c.schedule(duration, undoOnce)
	return undoOnce
}

func (c *cluster) crashMember(m *member) {
	if c.drawPercent(50) {
		c.recordEvent("kill", "member %d", m.id)
		m.kill()
	} else {
		c.recordEvent("power loss", "member %d", m.id)
		m.simulatePowerLoss()
	}
	m.restartAfter(c.drawFaultDuration())
}

// crashAtFileOperation can also hit the start of a member that is down.
func (c *cluster) crashAtFileOperation(m *member) {
	m.disk.CrashAfter(c.random.IntN(4 << c.random.IntN(5)))
	m.finishCrash = func() {
		c.recordEvent("crash at a file operation", "member %d", m.id)
		c.crashMember(m)
	}
}

func (c *cluster) crashSeveralMembers(*member) {
	percent := drawElement(&c.scheduler, []int{50, 100})
	for _, m := range c.members {
		if c.drawPercent(percent) {
			c.crashMember(m)
		}
	}
}

func (c *cluster) pauseMember(m *member) {
	m.pausedUntil = max(m.pausedUntil, c.now+c.drawFaultDuration())
	c.recordEvent("pause", "member %d until %v", m.id, m.pausedUntil)
}

func (c *cluster) isolateMember(m *member) {
	c.separateMembers([]*member{m}, c.members, c.drawFaultDuration())
}

// partitionNetwork leaves some members on neither side, where they reach both.
func (c *cluster) partitionNetwork(m *member) {
	sides := [3][]*member{{m}}
	sideCount := 2 + c.random.IntN(2)
	for _, other := range c.members {
		if side := c.random.IntN(sideCount); other != m {
			sides[side] = append(sides[side], other)
		}
	}
	c.separateMembers(sides[0], sides[1], c.drawFaultDuration())
}

func (c *cluster) separateMembers(first, second []*member, duration time.Duration) {
	var unblockActions []func()
	direction := drawElement(&c.scheduler, []string{"<->", "<->", "->", "<-"})
	if direction != "<-" {
		unblockActions = append(unblockActions, c.network.blockLinks(first, second))
	}
	if direction != "->" {
		unblockActions = append(unblockActions, c.network.blockLinks(second, first))
	}
	c.undoAfter(duration, func() {
		for _, unblock := range unblockActions {
			unblock()
		}
	})
	c.recordEvent("partition", "%v %s %v for %v", first, direction, second, duration)
}

func (c *cluster) stallMessages(m *member) {
	senders, receivers := []*member{m}, slices.DeleteFunc(slices.Clone(c.members), func(*member) bool { return c.drawPercent(30) })
	if c.drawPercent(30) {
		senders, receivers = receivers, senders
	}
	duration := c.drawFaultDuration()
	c.network.stallLinks(senders, receivers, duration)
	c.recordEvent("stalled messages", "%v -> %v for %v", senders, receivers, duration)
}

func (c *cluster) degradeNetwork(*member) {
	c.network.unreliablePercent = drawElement(&c.scheduler, []int{2, 10, 30})
	duration := c.drawFaultDuration()
	c.undoAfter(duration, func() { c.network.unreliablePercent = 0 })
	c.recordEvent("loss, duplication and delay", "%d%% for %v", c.network.unreliablePercent, duration)
}

func (c *cluster) resetConnections(m *member) {
	c.recordEvent("connection reset", "member %d", m.id)
	c.network.closeConnections(m)
}

func (c *cluster) transferLeadership(m *member) {
	if leader := c.findLeader(); leader != nil && leader.process != nil {
		p := leader.process
		p.schedule(0, func() {
			c.recordEvent("leadership transfer", "from member %d to member %d: %v", leader.id, m.id, p.replica.GetConsensus().TransferLeadership(m.id))
		})
	}
}

func (c *cluster) jumpClock(m *member) {
	if !slices.Contains(c.faults.wrongClockIDs, m.id) {
		if 2*(len(c.faults.wrongClockIDs)+1) >= c.countStableVoters() {
			return
		}
		c.faults.wrongClockIDs = append(c.faults.wrongClockIDs, m.id)
	}
	m.clockOffset = c.drawDuration(time.Millisecond, 1000*time.Hour) * time.Duration(c.random.IntN(3)-1)
	c.recordEvent("clock jump", "member %d is off by %v", m.id, m.clockOffset)
}

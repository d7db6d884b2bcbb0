package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/api/historypb"
)

// The operator knows only these texts of a member's status.
const (
	diskAdvice   = "run: revctl member attest --disk-not-restored"
	lossAdvice   = "--members-lost"
	rescueAdvice = "restore a rescue backup"
)

const (
	operatorInterval = 250 * time.Millisecond
	// lossDelay is the time for which the operator lets an attestation take effect before giving up any data.
	lossDelay = 3 * time.Second
)

// errRescueAdvised ends a run whose cluster would be replaced with a restored one.
var errRescueAdvised = errors.New("the members advise a rescue")

func (m *member) hasAdvice(advice string) bool {
	return m.process != nil && strings.Contains(strings.Join(m.process.replica.GetStatus().Problems, "\n"), advice)
}

// sendAttestation calls onSuccess if the running member m accepts request.
func (m *member) sendAttestation(request *historypb.AttestRequest, onSuccess func()) {
	p := m.process
	p.schedule(0, func() {
		if p.replica.Attest(context.Background(), request) == nil {
			onSuccess()
		}
	})
}

// attestDisks states that a disk was not restored wherever that is true and advised. If isEager, it needs no advice.
func (c *cluster) attestDisks(isEager bool) (isAdvised bool) {
	for _, m := range c.members {
		if m.process != nil && !m.isRestored && (isEager || m.hasAdvice(diskAdvice)) {
			isAdvised = true
			m.sendAttestation(&historypb.AttestRequest{DiskNotRestored: true}, func() {
				c.recordEvent("attestation of a disk", "member %d", m.id)
			})
		}
	}
	return isAdvised
}

// startOperator attests disks until the faults end.
func (c *cluster) startOperator(isEager bool) {
	c.scheduleFault(operatorInterval, func() {
		c.attestDisks(isEager)
		c.startOperator(isEager)
	})
}

// mayNeedOperator reports whether a wait is documented although the faults have ended: a member or its data is lost, or
// an intact disk cannot be told from an old copy.
func (c *cluster) mayNeedOperator() bool {
	return c.hasOperator && slices.ContainsFunc(c.members, func(m *member) bool {
		return m.isLost || m.hasLostData || m.isWaitingAfterRemovals() || m.hasAdvice("older than its member file")
	})
}

// isWaitingAfterRemovals reports whether the intact disk of m is from a cluster that tolerates more lost disks than the
// present one.
func (m *member) isWaitingAfterRemovals() bool {
	return m.process != nil && !m.hasLostData && m.process.lastStatus.Wait.Reason != "" &&
		(m.maxVoterCount-1)/2 > m.cluster.countStableVoters()/2
}

// followAdvice runs after the end of the faults, when every unreachable member is lost. It makes the true statements that
// the members advise, with the least harmful first, and reports whether there were any.
func (c *cluster) followAdvice() (hasActed bool) {
	if !c.mayNeedOperator() {
		return false
	}
	hasActed = c.attestDisks(false)
	if !hasActed {
		for _, m := range c.members {
			if m.hasAdvice(lossAdvice) {
				hasActed = true
				m.sendAttestation(&historypb.AttestRequest{MembersLost: true}, func() { c.history.allowLoss(m) })
			}
		}
	}
	if hasActed {
		c.runFor(lossDelay)
	}
	return hasActed
}

// checkRescueAdvice ends the run if a voter advises a rescue, and the intact survivors are indeed no majority.
func (c *cluster) checkRescueAdvice() {
	voterIDs := c.membership.ListVoterIDs()
	intactVoters := slices.DeleteFunc(c.listSurvivors(), func(m *member) bool {
		// Without the time of its header, a torn write cannot be told from a lost tail.
		isTorn := m.hasAdvice("ends in an incomplete write")
		return m.hasLostData || m.isCorrupted || isTorn || !slices.Contains(voterIDs, m.raftID)
	})
	if 2*len(intactVoters) > len(voterIDs) {
		return
	}
	runningVoters := slices.DeleteFunc(c.listSurvivors(), func(m *member) bool { return m.startedProcess == nil || !c.membership.IsVoter(m.raftID) })
	hasRepairSource := 2*len(runningVoters) > len(voterIDs) &&
		slices.ContainsFunc(runningVoters, func(m *member) bool { return m.process != nil && m.process.lastStatus.AppliedIndex > 0 })
	isAdvising := func(m *member) bool {
		isAwaitingRepair := !hasRepairSource && m.startedProcess != nil && m.startedProcess.isAwaitingRepair
		return c.membership.IsVoter(m.raftID) && (isAwaitingRepair || m.hasAdvice(rescueAdvice))
	}
	if index := slices.IndexFunc(c.members, isAdvising); index >= 0 && c.violation == nil && c.mayNeedOperator() {
		c.recordEvent("advice to rescue", "member %d", c.members[index].id)
		c.violation = errRescueAdvised
	}
}

// loseMember stops m for the rest of the run.
func (c *cluster) loseMember(m *member) {
	c.recordEvent("lost member", "member %d", m.id)
	m.simulatePowerLoss()
	m.downUntil, m.isLost = never, true
}

func (c *cluster) listSurvivors() []*member {
	return slices.DeleteFunc(c.listCurrentMembers(), func(m *member) bool { return m.isLost })
}

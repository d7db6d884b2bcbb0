package simulation

import (
	"fmt"
	"slices"
	"time"
)

const (
	progressRetryInterval = 250 * time.Millisecond
	// maxAdviceCount bounds the rounds of attestations that one recovery may need.
	maxAdviceCount = 4
)

// checkProgress requires that, within timeout, each listed member is trusted and completes a write and a default
// read, and that every watcher then receives all revisions.
func (w *workload) checkProgress(listMembers func() []*member, timeout time.Duration) {
	c := w.cluster
	hasServed := map[*process]bool{}
	listPending := func() []*member {
		return slices.DeleteFunc(listMembers(), func(m *member) bool { return hasServed[m.process] && m.process.lastStatus.IsTrusted })
	}
	deadline, adviceCount := c.now+timeout, 0
	for len(listPending()) > 0 && c.violation == nil {
		if (adviceCount > 0 || c.now >= deadline-timeout/2) && adviceCount < maxAdviceCount && c.followAdvice() {
			deadline, adviceCount = c.now+timeout, adviceCount+1
		}
		for _, m := range listPending() {
			if c.now >= deadline {
				c.checkRescueAdvice()
				c.reportViolation("no progress for %v: %s", timeout, m.describeState())
			} else if p := m.getServingProcess(); p != nil {
				p.schedule(0, func() {
					w.putValue(p, "progress", 0, func() { p.schedule(0, func() { w.readCurrent(p, func() { hasServed[p] = true }) }) })
				})
			}
		}
		c.runFor(progressRetryInterval)
	}
	revision := c.history.getRevision()
	for _, current := range w.watchers {
		for current.nextRevision <= revision && c.violation == nil {
			if p := drawElement(&c.scheduler, listMembers()).getServingProcess(); c.now >= deadline {
				c.reportViolation("no progress for %v: a watcher is at revision %d of %d", timeout, current.nextRevision, revision)
			} else if p != nil {
				current.resumeStream(p)
			}
			c.runFor(progressRetryInterval / 10)
		}
	}
}

// checkProgressWithoutOneMember ends all faults but one outage. Unless the others are in a documented wait, they must
// serve.
func (c *cluster) checkProgressWithoutOneMember() {
	absent := drawElement(&c.scheduler, c.listCurrentMembers())
	if leader := c.findLeader(); leader != nil && c.drawPercent(50) {
		absent = leader
	}
	c.endFaults()
	absent.kill()
	absent.restartAfter(longOutage)
	listOthers := func() []*member {
		return slices.DeleteFunc(c.listCurrentMembers(), func(m *member) bool { return m == absent })
	}
	isUntrusted := func(m *member) bool { return m.process == nil || !m.process.lastStatus.IsTrusted }
	isExpectedToServe := func() bool {
		// Until a change of the voters is complete, the others may know only the previous ones, and need their majority.
		previousIDs := c.membership.PreviousVoterIDs
		hasMajority := c.countStableVoters() >= 3 && (len(previousIDs) > 2 || !slices.Contains(previousIDs, absent.raftID))
		return hasMajority && c.countDataAtRisk(nil) == 0 && !slices.ContainsFunc(listOthers(), isUntrusted)
	}
	if !c.faults.mayRecordAbsence && c.runUntil(time.Second, isExpectedToServe) {
		c.recordEvent("progress check without one member", "member %d", absent.id)
		c.workload.checkProgress(listOthers, recoveryTimeout)
	}
}

func (m *member) describeState() string {
	if m.process == nil {
		return fmt.Sprintf("member %d is down or has no identity", m.id)
	}
	return fmt.Sprintf("member %d has status %+v", m.id, *m.process.lastStatus)
}

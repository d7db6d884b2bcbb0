package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// stallLogs delays the syncs of the logs of members until duration has passed, and runs until they have begun one.
func stallLogs(c *cluster, duration time.Duration, members ...*member) {
	for _, m := range members {
		m.logStalledUntil = c.now + duration
	}
	c.runFor(time.Second)
}

func TestScenarioStalledVotersAreRecordedAsAbsent(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d voters", voterCount), func(t *testing.T) {
			runScenario(t, voterCount, func(c *cluster, members []*member) {
				stopClients(c)
				present, stalled := members[:voterCount/2+1], members[voterCount/2+1:]
				stallLogs(c, 2*absenceDelay, stalled...)
				c.runFor(absenceDelay)
				requireCondition(c, "the absent voters are recorded", func() bool { return len(c.membership.AbsentIDs) > 0 })
				recordIndex := c.membership.Index
				for _, m := range present {
					stopMembers(m)
					startMembers(m)
					requireProgress(c, present...)
				}
				if c.membership.Index != recordIndex {
					c.reportViolation("the record was cleared while the logs were stalled")
				}
				c.runFor(stalled[0].logStalledUntil - c.now)
				requireCondition(c, "the record is cleared", func() bool { return len(c.membership.AbsentIDs) == 0 })
			})
		})
	}
}

// The second follower stalls before the first is recorded as absent, and the first recovers.
func TestScenarioStalledMajorityRecordsNoAbsence(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		stallLogs(c, absenceDelay, members[1])
		c.runFor(15 * time.Second)
		stallLogs(c, absenceDelay, members[2])
		c.runFor(members[1].logStalledUntil - c.now)
		requireProgress(c, members[:2]...)
		c.runFor(members[2].logStalledUntil - c.now)
	})
}

func TestScenarioWaitNamesStalledVoter(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		rebooted, stalled := members[1], members[2]
		expected := "needs space or repair: " + members[0].process.lastStatus.Membership.FormatMembers([]uint64{stalled.raftID})
		stallLogs(c, 12*time.Second, stalled)
		stopMembers(rebooted)
		startMembers(rebooted)
		requireCondition(c, "the wait names the stalled voter", func() bool {
			return rebooted.process != nil && strings.Contains(rebooted.process.lastStatus.Wait.Reason, expected)
		})
	})
}

func TestScenarioStalledMemberCountsForNoChange(t *testing.T) {
	for _, operation := range []membership.Operation{membership.OperationPromote, membership.OperationRemove} {
		t.Run(string(operation), func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				leader, stalled, target, expected := members[0], members[1], members[2], membership.ErrQuorumEndangered
				if operation == membership.OperationPromote {
					stalled = requireNewMember(c, leader, true)
					target, expected = stalled, membership.ErrLearnerBehind
				}
				proposeChange := func() error {
					p, answer := leader.process, context.DeadlineExceeded
					change := membership.Change{Operation: operation, Member: membership.Member{ID: target.raftID}}
					p.schedule(0, func() { p.replica.GetConsensus().ProposeChange(nil, change, func(err error) { answer = err }) })
					c.runFor(time.Second)
					return answer
				}
				stopClients(c)
				stallLogs(c, 8*time.Second, stalled)
				c.runFor(5 * time.Second)
				if err := proposeChange(); !errors.Is(err, expected) {
					c.reportViolation("the change returned %v, expected a refusal: %v", err, expected)
				}
				c.runFor(2 * time.Second)
				if err := proposeChange(); err != nil {
					c.reportViolation("the change returned %v after the stall", err)
				}
			})
		})
	}
}

package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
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

// stallLogReads delays the reads of the log of m until duration has passed, and returns their count. A read under the
// mutex of consensus cannot be suspended, and is a violation.
func stallLogReads(c *cluster, m *member, duration time.Duration) (readCount *int) {
	readCount, endTime := new(0), c.now+duration
	m.disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRead && strings.HasSuffix(path, ".wal") && m.process != nil && c.now < endTime {
			*readCount++
			if bytes.Contains(debug.Stack(), []byte("consensus.(*Node).update(")) {
				c.reportViolation("member %d read its log under the mutex of consensus", m.id)
			} else {
				c.suspendWorker(m, endTime-c.now)
			}
		}
		return m.interceptOperation(operation, path)
	})
	return readCount
}

// The leader has the entries that a returning follower needs only on its disk. With four voters, every commit waits for
// that follower once another has stopped.
func TestScenarioStalledLogReadDoesNotBlockLeader(t *testing.T) {
	runFoundingScenario(t, 4, func(c *cluster) {
		c.retainedLogBytes, c.retention = 16<<20, time.Hour
		c.workload.startClients(80 * time.Millisecond)
		requireProgress(c, c.members...)
		members := listMembersLeaderFirst(c)
		returning := members[3]
		// A purge by the clients would truncate the log.
		stopClients(c)
		returning.kill()
		returning.restartAfter(longOutage)
		requireProgress(c, members[:3]...)
		for _, m := range members[:3] {
			restartMember(m)
			requireProgress(c, members[:3]...)
		}
		c.runFor(time.Second)
		leader := requireLeader(c, members[:3]...)
		followers := slices.DeleteFunc(slices.Clone(members[:3]), func(m *member) bool { return m == leader })
		readCount := stallLogReads(c, leader, 15*time.Second)
		stopMembers(followers[0])
		startMembers(returning)
		requireCondition(c, "the leader reads its log", func() bool { return *readCount > 0 })
		requireProgress(c, leader, followers[1], returning)
		c.runFor(15 * time.Second)
	})
}

// A restarted follower learns only from the leader that the entries at the end of its log are committed.
func TestScenarioStalledLogReadDoesNotBlockFollower(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		leader, follower := members[0], members[1]
		stopClients(c)
		// No checkpoint covers the write, and the log records its commit.
		follower.storageStalledUntil = c.now + 2*time.Second
		requireWrite(c, follower)
		c.runFor(time.Second)
		follower.kill()
		follower.storageStalledUntil = 0
		readCount := stallLogReads(c, follower, 5*time.Second)
		restartMember(follower)
		requireCondition(c, "the follower reads its log", func() bool { return *readCount > 0 })
		stopMembers(members[2])
		requireWrite(c, leader)
	})
}

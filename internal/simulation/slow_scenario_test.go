package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/outlier"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// slowFault lasts until restore is called, or the faults end.
type slowFault struct {
	inject        func(c *cluster, m *member) (restore func())
	expectedCause outlier.Cause
}

func newThrottleFault(runPercent int) slowFault {
	inject := func(c *cluster, m *member) func() { return c.throttleMember(m, runPercent, longOutage) }
	return slowFault{inject, outlier.CauseCPU}
}

func newLinkFault(condition linkCondition) slowFault {
	inject := func(c *cluster, m *member) func() { return c.degradeLinks(m, condition, longOutage) }
	return slowFault{inject, outlier.CauseNetwork}
}

var (
	narrowLinks = newLinkFault(linkCondition{bytesPerSecond: 2500})
	slowFaults  = map[string]slowFault{
		"half of the time":    newThrottleFault(50),
		"a tenth of the time": newThrottleFault(10),
		"narrow links":        narrowLinks,
		"stalling links":      newLinkFault(linkCondition{stallPercent: 20}),
	}
)

// runSlowScenario starts scenario on fast machines that have measured each other under a steady load.
func runSlowScenario(t *testing.T, priorities []int32, scenario func(c *cluster, members []*member)) {
	// The scenarios are long, and their latencies do not depend on the seed.
	const seedCount = 2
	runScenarioSeeds(t, seedCount, len(priorities), func(c *cluster) {
		c.networkLatency, c.diskLatency = 200*time.Microsecond, 200*time.Microsecond
		c.logSegmentBytes, c.retainedLogBytes, c.retention = 1<<20, 1<<20, time.Hour
		for index, m := range c.members {
			m.leaderPriority = priorities[index]
		}
		c.workload.startClients(25 * time.Millisecond)
		requireProgress(c, c.members...)
		c.runFor(1500 * time.Millisecond)
		scenario(c, listMembersLeaderFirst(c))
	})
}

func runWithEachSlowFault(t *testing.T, memberCount int, scenario func(c *cluster, members []*member, fault slowFault)) {
	t.Parallel()
	for name, fault := range slowFaults {
		t.Run(name, func(t *testing.T) {
			runSlowScenario(t, make([]int32, memberCount), func(c *cluster, members []*member) { scenario(c, members, fault) })
		})
	}
}

func getVerdict(m *member) outlier.Verdict { return m.process.lastStatus.Verdict }

// requireShedding waits for timeout until exactly the expected members shed their clients.
func requireShedding(c *cluster, timeout time.Duration, expected ...*member) {
	isUnexpected := func(m *member) bool { return m.process != nil && m.shedsClients != slices.Contains(expected, m) }
	if !c.runUntil(timeout, func() bool { return !slices.ContainsFunc(c.members, isUnexpected) }) {
		c.reportViolation("expected that exactly members %v shed their clients within %v", expected, timeout)
	}
}

func requireEventCount(c *cluster, name string, maxCount int) {
	if c.counts[name] > maxCount {
		c.reportViolation("%d events of kind %q, expected at most %d", c.counts[name], name, maxCount)
	}
}

func TestScenarioSlowLeaderIsReplaced(t *testing.T) {
	runWithEachSlowFault(t, 5, func(c *cluster, _ []*member, fault slowFault) {
		// A takeover that has proved right does not delay the next.
		for range 2 {
			leader := c.findLeader()
			restore := fault.inject(c, leader)
			if !c.runUntil(2*time.Second, func() bool { return c.findLeader() != leader }) {
				c.reportViolation("slow member %d still leads after 2s", leader.id)
			}
			requireShedding(c, 3*time.Second, leader)
			c.runFor(2500 * time.Millisecond)
			restore()
			requireShedding(c, 10*time.Second)
		}
	})
}

func TestScenarioSlowFollowersShedClients(t *testing.T) {
	runWithEachSlowFault(t, 5, func(c *cluster, members []*member, fault slowFault) {
		restoreFirst, restoreSecond := fault.inject(c, members[1]), fault.inject(c, members[2])
		requireShedding(c, 2*time.Second, members[1:3]...)
		requireStableLeader(c, members[0], getTerm(members[0]), time.Second)
		if cause := getVerdict(members[1]).Cause; cause != fault.expectedCause {
			c.reportViolation("the cause is %q, expected %q", cause, fault.expectedCause)
		}
		requireEventCount(c, "shedding", 2)
		restoreFirst()
		restoreSecond()
		requireShedding(c, 10*time.Second)
	})
}

func TestScenarioSheddingLeavesServingMajority(t *testing.T) {
	runSlowScenario(t, make([]int32, 5), func(c *cluster, members []*member) {
		c.throttleMember(members[1], 30, longOutage)
		c.throttleMember(members[2], 30, longOutage)
		requireShedding(c, time.Second, members[1:3]...)
		members[3].kill()
		requireShedding(c, 1500*time.Millisecond)
	})
}

// Only the leader's links carry the log, so one takeover is needed to learn that all links are slow.
func TestScenarioEqualSlownessKeepsLeaderAndClients(t *testing.T) {
	runWithEachSlowFault(t, 5, func(c *cluster, members []*member, fault slowFault) {
		maxElectionCount := c.counts["election"]
		if fault.expectedCause == outlier.CauseNetwork {
			maxElectionCount++
		}
		for _, m := range members {
			fault.inject(c, m)
			c.runFor(c.drawDuration(time.Millisecond, 20*time.Millisecond))
		}
		if fault.expectedCause == outlier.CauseNetwork {
			// One member can have its first delays well before the others.
			c.runFor(4 * time.Second)
			c.counts["shedding"] = 0
		}
		c.runFor(4 * time.Second)
		requireEventCount(c, "election", maxElectionCount)
		requireEventCount(c, "shedding", 0)
	})
}

// The stall of apply stands for the leader's work, which takes no simulated time.
func TestScenarioLaggingLeaderOfStarvedVotersKeepsLeading(t *testing.T) {
	runSlowScenario(t, make([]int32, 3), func(c *cluster, members []*member) {
		for _, m := range members {
			c.throttleMember(m, 10, longOutage)
		}
		stallApply(5*time.Second, members[0])
		requireStableLeader(c, members[0], getTerm(members[0]), 4500*time.Millisecond)
		if members[0].process.replica.GetStatus().IsServing {
			c.reportViolation("leader %d serves, expected it to lag", members[0].id)
		}
	})
}

func TestScenarioSinglePauseIsNoSlowness(t *testing.T) {
	runSlowScenario(t, make([]int32, 3), func(c *cluster, members []*member) {
		members[1].pausedUntil = c.now + 2*time.Second
		requireStableLeader(c, members[0], getTerm(members[0]), 3*time.Second)
		members[0].pausedUntil = c.now + 300*time.Millisecond
		requireStableLeader(c, members[0], getTerm(members[0]), 2*time.Second)
		requireEventCount(c, "shedding", 0)
	})
}

func TestScenarioDistantFollowerIsNotSlow(t *testing.T) {
	runSlowScenario(t, make([]int32, 3), func(c *cluster, members []*member) {
		members[1].kill()
		c.degradeLinks(members[1], linkCondition{delay: 40 * time.Millisecond}, longOutage)
		members[1].start()
		c.runFor(5 * time.Second)
		requireEventCount(c, "shedding", 0)
	})
}

func TestScenarioLeadershipReturnsToHighestPriority(t *testing.T) {
	runSlowScenario(t, []int32{0, 1, 2, 0, -1}, func(c *cluster, _ []*member) {
		preferred, second := c.members[2], c.members[1]
		requireLeader(c, preferred)
		stopMembers(preferred)
		requireLeader(c, second)
		startMembers(preferred)
		requireLeader(c, preferred)

		c.runFor(time.Second)
		restore := c.throttleMember(preferred, 20, longOutage)
		requireLeader(c, second)
		c.runFor(100 * time.Millisecond)
		requireStableLeader(c, second, getTerm(second), 6*time.Second)
		restore()
		requireLeader(c, preferred)

		c.runFor(200 * time.Millisecond)
		preferred.process.replica.GetConsensus().DeclineLeadership()
		if err := preferred.process.replica.GetConsensus().TransferLeadership(0); err != nil {
			c.reportViolation("no successor: %v", err)
		}
		requireLeader(c, second)
		requireStableLeader(c, second, getTerm(second), 5*time.Second)
	})
}

// This test is expected to fail: see journal/slow-members.md.
func TestSentWriteOfSlowMemberIsAnsweredBeforeItsBacklog(t *testing.T) {
	runSlowScenario(t, make([]int32, 3), func(c *cluster, members []*member) {
		stallApply(3*time.Second, members[1])
		isAcknowledged := startWrite(c, members[1])
		requireWrite(c, members[2])
		requireShedding(c, time.Second, members[1])
		if c.runUntil(1500*time.Millisecond, func() bool { return *isAcknowledged }) {
			c.reportViolation("the expected failure did not occur: remove the skip, and the known issue")
		}
		requireCondition(c, "the write is acknowledged", func() bool { return *isAcknowledged })
	})
	t.Skip("expected failure: a slow member answers a committed write only after it has applied its backlog")
}

func TestScenarioSheddingMemberHoldsWritesWhileItFallsBehind(t *testing.T) {
	runSuspectScenario(t, false)
}

func TestScenarioMemberThatKeepsItsClientsHoldsNoWrite(t *testing.T) { runSuspectScenario(t, true) }

func runSuspectScenario(t *testing.T, keepsClients bool) {
	runSlowScenario(t, make([]int32, 3), func(c *cluster, members []*member) {
		leader, slow := members[0], members[1]
		slow.keepsClients = keepsClients
		restartMember(slow)
		requireProgress(c, members...)
		c.runFor(5 * time.Second)
		release := holdMessages(c, func(message *raftpb.Message) bool { return isSentTo(message, slow) })
		defer release(matchAll)
		c.runFor(150 * time.Millisecond)
		// Only the proposals of a caller are held, and those of the workload have none.
		put, _ := c.workload.newPut("scenario", 0)
		command, err := slow.process.replica.GetStore().EncodeWriteTxn(&pb.TxnRequest{Success: []*pb.RequestOp{put}})
		require.NoError(t, err)
		slow.process.schedule(0, func() {
			slow.process.replica.QueueProposal(t.Context(), command, func(mvcc.Result, error) {})
			slow.process.replica.FlushProposals()
		})
		isCommitted := c.runUntil(20*time.Millisecond, func() bool {
			response, err := leader.process.replica.GetStore().Range(&pb.RangeRequest{Key: []byte("scenario")})
			return err == nil && response.Count > 0
		})
		if isCommitted != keepsClients {
			c.reportViolation("the write is committed at once: %t, expected %t", isCommitted, keepsClients)
		}
	})
}

package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// The member still hears the other followers' reports, so it knows how far behind it is.
func TestScenarioLaggingMemberStopsServing(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		unblock := c.network.blockLinks(members[:1], members[1:2])
		c.runFor(5 * time.Second)
		for index, m := range members {
			if isServing := m.process.replica.GetStatus().IsServing; isServing == (index == 1) {
				c.reportViolation("member %d has IsServing = %t, and only member %d lags", m.id, isServing, members[1].id)
			}
		}
		// Its data is as stale as before, although no member is left to which it could send its clients.
		stopMembers(slices.Delete(slices.Clone(members), 1, 2)...)
		c.runFor(5 * time.Second)
		if members[1].process.replica.GetStatus().IsServing {
			c.reportViolation("member %d serves data that it knows to be stale", members[1].id)
		}
		startMembers(members...)
		unblock()
		requireProgress(c, members...)
	})
}

func stallApply(duration time.Duration, members ...*member) {
	for _, m := range members {
		m.applyStalledUntil = m.cluster.now + duration
	}
}

// All logs are equally long, so only the applied index distinguishes the last member.
func TestScenarioLaggingLeaderTransfersToCurrentVoter(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		expectedTerm := getTerm(members[0]) + 1
		stallApply(8*time.Second, members[:2]...)
		c.runFor(time.Second)
		// These two still serve at the time of the transfer.
		stallApply(7*time.Second, members[2:4]...)
		c.runFor(3 * time.Second)
		requireStableLeader(c, members[4], expectedTerm, 8*time.Second)
		requireProgress(c, members...)
	})
}

func TestScenarioBrieflyLaggingLeaderKeepsLeading(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stallApply(2500*time.Millisecond, members[0])
		requireStableLeader(c, members[0], getTerm(members[0]), 5*time.Second)
	})
}

func TestScenarioVotersThatAllLagKeepTheirLeader(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		requireNewMember(c, members[0], true)
		stallApply(8*time.Second, members...)
		requireStableLeader(c, members[0], getTerm(members[0]), 7*time.Second)
		if members[0].process.replica.GetStatus().IsServing {
			c.reportViolation("leader %d serves, expected it to lag behind the learner", members[0].id)
		}
		if err := members[0].process.replica.GetConsensus().TransferLeadership(0); err != nil {
			c.reportViolation("a graceful stop finds no successor among lagging voters: %v", err)
		}
	})
}

// The leader appends nothing during a transfer, so continuous attempts would block the other members' writes.
func TestScenarioFailedTransferIsRepeatedAfterDelay(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		var lastAttemptTime time.Duration
		release := holdMessages(c, func(message *raftpb.Message) bool {
			isTransfer := message.GetType() == raftpb.MsgTimeoutNow
			if isTransfer {
				lastAttemptTime = c.now
			}
			return isTransfer
		})
		stallApply(10*time.Second, members[0])
		requireCondition(c, "the leader attempts a transfer", func() bool { return lastAttemptTime != 0 })
		c.runFor(1500 * time.Millisecond)
		if age := c.now - lastAttemptTime; age < time.Second {
			c.reportViolation("the last transfer attempt was %v ago, expected at least 1s", age)
		}
		release(matchNone)
		requireLeader(c, members[1:]...)
	})
}

func TestScenarioLeaderWaitsForApplyOfMajority(t *testing.T) {
	runSlowScenario(t, make([]int32, 5), func(c *cluster, members []*member) {
		store := members[0].process.replica.GetStore()
		stallApply(8*time.Second, members[2:]...)
		c.runFor(5 * time.Second)
		startRevision, expiryCount := store.GetRevision(), c.counts["lease expiry"]
		c.runFor(2 * time.Second)
		// Leases still expire, each in one revision.
		expectedRevision := startRevision + kv.Revision(c.counts["lease expiry"]-expiryCount)
		if revision := store.GetRevision(); revision != expectedRevision {
			c.reportViolation("revision is %d, expected %d while a majority is 5s behind", revision, expectedRevision)
		}
	})
}

// Both followers apply 20 entries a second, and the load has 40.
func TestScenarioBulkLoadDoesNotOutrunMajority(t *testing.T) {
	runBulkScenario(t, 1, func(c *cluster, members []*member) {
		isSlow := true
		var delayApply func()
		delayApply = func() {
			if isSlow {
				stallApply(50*time.Millisecond, members[1:]...)
				c.schedule(time.Millisecond, delayApply)
			}
		}
		delayApply()
		defer func() { isSlow = false }()
		defer startBulkLoad(c, members[0], 300_000, 25*time.Millisecond)()
		if c.runUntil(10*time.Second, func() bool { return !members[1].process.replica.GetStatus().IsServing }) {
			c.reportViolation("%s, and %s", members[1].describeState(), members[0].describeState())
		}
	})
}

func TestScenarioSlowMinorityDoesNotDelayWrites(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stallApply(8*time.Second, members[3:]...)
		c.runFor(4 * time.Second)
		isAcknowledged := startWrite(c, members[0])
		if !c.runUntil(time.Second, func() bool { return *isAcknowledged }) {
			c.reportViolation("a write waits for the apply of a minority")
		}
	})
}

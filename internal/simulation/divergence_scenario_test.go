package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// divergeMember gives the idle member m an alarm that is not in the log.
func divergeMember(c *cluster, m *member) {
	m.isCorrupted = true
	command := mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: m.raftID, Alarm: pb.AlarmType_CORRUPT})
	_, err := m.process.replica.GetStore().Apply([]mvcc.Batch{{Commands: [][]byte{command}}})
	if err != nil {
		c.reportViolation("apply an alarm on member %d: %v", m.id, err)
	}
}

func hasDiverged(m *member) bool { return len(m.process.replica.GetStore().GetAlarms()) > 0 }

func isServing(m *member) bool { return m.getServingProcess() != nil }

func TestScenarioHashWithoutMajorityStopsServing(t *testing.T) {
	// No clients run, because divergeMember also advances the clock by which leases expire.
	runFoundingScenario(t, 5, func(c *cluster) {
		c.retainedLogBytes, c.retention = 1<<20, time.Hour // A member that needs a snapshot cannot confirm a hash.
		members := c.members
		requireCondition(c, "all members serve", func() bool { return !slices.ContainsFunc(members, func(m *member) bool { return !isServing(m) }) })
		granting := members[0].process
		granting.schedule(0, func() {
			c.workload.proposeCommand(granting, mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: firstScenarioLeaseID, TTL: 600}), func(any) {}, func() {})
		})
		getLeaseTTL := func() int64 {
			return members[0].process.replica.GetStore().GetLease(&pb.LeaseTimeToLiveRequest{ID: firstScenarioLeaseID}).TTL
		}
		c.runFor(2 * time.Second)
		connected, diverged := members[:3], members[1:3]
		reconnect := disconnectMembers(c, connected, members[3:])
		requireLeader(c, connected...)
		c.runFor(time.Second)
		for _, m := range diverged {
			divergeMember(c, m)
		}
		// The last entry of an idle cluster suffices.
		requireWrite(c, members[0])
		requireCondition(c, "no connected member serves", func() bool { return !slices.ContainsFunc(connected, isServing) })

		p, isAcknowledged := members[0].process, false
		p.schedule(0, func() {
			command := mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE})
			p.replica.QueueProposal(context.Background(), command, func(_ mvcc.Result, err error) { isAcknowledged = err == nil })
			p.replica.FlushProposals()
		})
		c.runFor(time.Second)
		initialTTL := getLeaseTTL()
		c.runFor(5 * time.Second)
		if ttl := getLeaseTTL(); ttl != initialTTL || ttl <= 0 {
			c.reportViolation("the TTL of a lease went from %d to %d s while no member served", initialTTL, ttl)
		}
		for _, m := range connected {
			node := m.process.replica.GetConsensus()
			requireCondition(c, "a checkpoint is durable", func() bool { return node.RequestCheckpoint(node.GetAppliedIndex()) })
			if _, err := m.process.replica.AcquireSnapshot(context.Background(), 0); err == nil {
				c.reportViolation("member %d offers a snapshot of its unconfirmed state", m.id)
			}
		}
		for _, m := range connected {
			restartMember(m)
		}
		if c.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(connected, isServing) }) || isAcknowledged {
			c.reportViolation("a member serves after a restart, or isAcknowledged = %t, without a majority for any hash", isAcknowledged)
		}
		if !hasDiverged(diverged[0]) || !hasDiverged(diverged[1]) {
			c.reportViolation("a member has discarded its state without a majority for another")
		}

		reconnect()
		requireCondition(c, "all members serve the majority's state", func() bool {
			return !slices.ContainsFunc(members, func(m *member) bool { return !isServing(m) || hasDiverged(m) })
		})
	})
}

// The leader pauses the elapsed time. The reports that could confirm its hash arrive after its next idle entry.
func TestScenarioDelayedReportsConfirmHashWhileTimeIsPaused(t *testing.T) {
	runFoundingScenario(t, 5, func(c *cluster) {
		c.retainedLogBytes, c.retention = 1<<20, time.Hour // A member that needs a snapshot cannot confirm a hash.
		requireCondition(c, "all members serve", func() bool { return !slices.ContainsFunc(c.members, func(m *member) bool { return !isServing(m) }) })
		useLowLatency(c)
		c.runFor(2 * time.Second)
		members := listMembersLeaderFirst(c)
		leader, connected, distant := members[0], members[:3], members[3:]
		reconnect := disconnectMembers(c, connected, distant)
		c.runFor(time.Second)
		for _, m := range connected[1:] {
			divergeMember(c, m)
		}
		requireWrite(c, leader)
		requireCondition(c, "no connected member serves", func() bool { return !slices.ContainsFunc(connected, isServing) })
		// The difference is now later than the last sample by elapsed time.
		c.runFor(2 * time.Second)

		var delayReports func()
		delayReports = func() {
			c.network.stallLinks(distant, connected, time.Second)
			c.scheduleFault(10*time.Millisecond, delayReports)
		}
		delayReports()
		reconnect()
		if !c.runUntil(30*time.Second, func() bool { return isServing(leader) }) {
			c.reportViolation("leader %d does not serve, although a majority has its hash", leader.id)
		}
	})
}

package simulation

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// firstScenarioLeaseID is above the ids of the workload's leases.
const firstScenarioLeaseID = 1 << 20

// grantLeases returns once leaseCount leases are granted.
func grantLeases(c *cluster, leaseCount int64) {
	var grantedCount int64
	for index := range leaseCount {
		p := c.members[int(index)%len(c.members)].process
		command := mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: firstScenarioLeaseID + index, TTL: int64(leaseTTL.Seconds())})
		p.schedule(0, func() { c.workload.proposeCommand(p, command, func(any) { grantedCount++ }, nil) })
	}
	requireCondition(c, "the leases are granted", func() bool { return grantedCount == leaseCount })
}

func TestScenarioManyLeasesExpireOnIdleCluster(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		grantLeases(c, 15_000)
		c.runFor(leaseTTL + 1500*time.Millisecond)
		remainingCount := len(members[0].process.replica.GetStore().ListLeases())
		if remainingCount > 0 {
			c.reportViolation("%d overdue leases remain", remainingCount)
		}
	})
}

func TestScenarioOverloadedMemberAcceptsRenewal(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		grantLeases(c, 1)
		p, isOverloaded, isRenewed := members[1].process, false, false
		p.schedule(0, func() {
			for !isOverloaded {
				c.workload.proposeCommand(p, mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{}), nil, func() { isOverloaded = true })
			}
			command := mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: firstScenarioLeaseID})
			c.workload.proposeCommand(p, command, func(response any) { isRenewed = response.(*pb.LeaseKeepAliveResponse).TTL > 0 }, nil)
		})
		requireCondition(c, "the lease is renewed", func() bool { return isRenewed })
	})
}

// runLeaseScenario starts scenario on an idle cluster with one lease of ttl, which has begun to age.
func runLeaseScenario(t *testing.T, memberCount int, ttl time.Duration, scenario func(c *cluster, members []*member)) {
	runFoundingScenario(t, memberCount, func(c *cluster) {
		// A write that starts a new log file would take several syncs.
		c.logSegmentBytes, c.retention = 1<<20, time.Hour
		requireProgress(c, c.members...)
		useLowLatency(c)
		stopClients(c)
		p, isGranted := c.findLeader().process, false
		command := mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: firstScenarioLeaseID, TTL: int64(ttl.Seconds())})
		p.schedule(0, func() { c.workload.proposeCommand(p, command, func(any) { isGranted = true }, nil) })
		requireCondition(c, "the lease is granted", func() bool { return isGranted })
		c.runFor(300 * time.Millisecond)
		scenario(c, listMembersLeaderFirst(c))
	})
}

func hasScenarioLease(m *member) bool {
	return m.process.replica.GetStore().GetLease(&pb.LeaseTimeToLiveRequest{ID: firstScenarioLeaseID}).TTL >= 0
}

func startRenewal(c *cluster, m *member, leaseID int64) {
	p := m.process
	p.schedule(0, func() {
		c.workload.proposeCommand(p, mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: leaseID}), func(any) {}, nil)
	})
}

// fillPipeline starts more writes than the leader appends without a commit. They store nothing, so apply needs no sync.
func fillPipeline(c *cluster, leader *member) {
	p := leader.process
	for range 20 {
		p.schedule(0, func() { c.workload.proposeCommand(p, mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{}), nil, nil) })
		c.runFor(5 * time.Millisecond)
	}
}

// The entry that expires the lease waits for the sync in progress and for its own.
func TestScenarioLeaseExpiresOnTimeWithSlowSyncs(t *testing.T) {
	const ttl, syncDuration = 15 * time.Second, 2500 * time.Millisecond
	for name, test := range map[string]struct {
		memberCount int
		hasWrites   bool
	}{"one idle member": {1, false}, "three idle members": {3, false}, "three busy members": {3, true}} {
		t.Run(name, func(t *testing.T) {
			runLeaseScenario(t, test.memberCount, ttl, func(c *cluster, members []*member) {
				// Only the log is slow, because a simulated checkpoint blocks apply.
				var delayLogSyncs func()
				delayLogSyncs = func() {
					for _, m := range members {
						m.logStalledUntil = c.now + syncDuration
					}
					c.scheduleFault(10*time.Millisecond, delayLogSyncs)
				}
				delayLogSyncs()
				startTime := c.now
				for hasScenarioLease(members[0]) && c.now < startTime+3*ttl {
					if test.hasWrites {
						fillPipeline(c, members[0])
					}
					c.runFor(400 * time.Millisecond)
				}
				if lifetime := c.now - startTime; lifetime < ttl || lifetime > ttl+2*syncDuration+time.Second {
					c.reportViolation("a lease of %v lasted %v", ttl, lifetime)
				}
			})
		})
	}
}

// All disks stall for longer than the TTL, while a client tries to renew the lease.
func TestScenarioStalledCommitsExpireNoRenewedLease(t *testing.T) {
	const shortStallDuration = 6500 * time.Millisecond
	for name, test := range map[string]struct {
		ttl           time.Duration
		stallDuration time.Duration
		actInStall    func(c *cluster, members []*member)
	}{
		"renewal behind a full pipeline": {3 * time.Second, shortStallDuration, func(c *cluster, members []*member) {
			fillPipeline(c, members[0])
			c.runFor(time.Second)
			startRenewal(c, members[1], firstScenarioLeaseID)
		}},
		"renewal not read behind many others": {3 * time.Second, shortStallDuration, func(c *cluster, members []*member) {
			for range 600 {
				startRenewal(c, members[1], firstScenarioLeaseID+1)
			}
		}},
		"renewal behind a large message": {3 * time.Second, shortStallDuration, func(c *cluster, members []*member) {
			c.network.stallLinks(members[1:], members[:1], shortStallDuration)
			for _, follower := range members[1:] {
				reportPartialMessages(c, follower, members[0])
			}
		}},
		"outage beyond the request timeout": {12 * time.Second, 20 * time.Second, func(*cluster, []*member) {}},
	} {
		t.Run(name, func(t *testing.T) {
			runLeaseScenario(t, 3, test.ttl, func(c *cluster, members []*member) {
				endTime := c.now + test.stallDuration
				for _, m := range members {
					m.diskStalledUntil = endTime
				}
				test.actInStall(c, members)
				c.runFor(endTime - c.now + 200*time.Millisecond)
				startRenewal(c, members[1], firstScenarioLeaseID)
				requireWrite(c, members[1])
				if !hasScenarioLease(members[1]) {
					c.reportViolation("a lease of %v expired in a stall of %v", test.ttl, test.stallDuration)
				}
			})
		})
	}
}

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

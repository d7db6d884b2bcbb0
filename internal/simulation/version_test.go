package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestNewClusterServesOnlyAtMaxVersion(t *testing.T) {
	for seed := range uint64(scenarioSeedCount) {
		c := newCluster(seed, getTraceWriter())
		err := c.runScenario(func() {
			c.foundCluster(1 + int(seed)%5)
			requireCondition(c, "all members serve", func() bool {
				areAllServing := true
				for _, m := range c.members {
					p := m.getServingProcess()
					if p == nil {
						areAllServing = false
					} else if p.replica.GetStore().GetClusterVersion() != clusterversion.Max {
						c.reportViolation("member %d serves below cluster version %d", m.id, clusterversion.Max)
					}
				}
				return areAllServing
			})
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

// The added member may not support the command that raises the cluster version, for which a lease grant stands here.
func TestScenarioMemberAdditionCancelsAppendForMembership(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		p := members[0].process
		appendGrant := func(membershipIndex uint64, isExpected bool) {
			command := mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: firstScenarioLeaseID, TTL: 60})
			p.schedule(0, func() { p.replica.GetConsensus().AppendForMembership(command, membershipIndex) })
			c.runFor(2 * time.Second)
			isGranted := p.replica.GetStore().GetLease(&pb.LeaseTimeToLiveRequest{ID: firstScenarioLeaseID}).TTL > 0
			if isGranted != isExpected {
				c.reportViolation("isGranted is %t for membership index %d, expected %t", isGranted, membershipIndex, isExpected)
			}
		}
		previousIndex := p.lastStatus.Membership.Index
		stallApply(time.Second, members[0])
		c.addNewMember(members[0], true)
		c.runFor(time.Second / 2)
		appendGrant(previousIndex, false) // The addition is committed and not applied.
		appendGrant(previousIndex, false)
		appendGrant(p.lastStatus.Membership.Index, true)
	})
}

// A queued command may be valid only before the cluster version rises. A revocation stands for that command here.
func TestScenarioAppendForMembershipFollowsQueuedCommands(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		p := members[0].process
		node := p.replica.GetConsensus()
		grant := mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: firstScenarioLeaseID, TTL: 60})
		revocation := mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: firstScenarioLeaseID})
		// Without acknowledgments, the first grants fill the pipeline and the others stay queued.
		c.network.stallLinks(members[1:], members[:1], 150*time.Millisecond)
		for index := range 30 {
			p.schedule(time.Duration(index)*4*time.Millisecond, func() { node.Propose(grant, func(any, error) {}) })
		}
		p.schedule(140*time.Millisecond, func() { node.AppendForMembership(revocation, p.lastStatus.Membership.Index) })
		c.runFor(2 * time.Second)
		if p.replica.GetStore().GetLease(&pb.LeaseTimeToLiveRequest{ID: firstScenarioLeaseID}).TTL > 0 {
			c.reportViolation("a grant was applied after the revocation that was appended later")
		}
	})
}

package simulation

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// requireRenewal renews the scenario's lease through m, as a client does, and requires an answer within a second.
func requireRenewal(c *cluster, m *member, expectedTTL time.Duration) {
	p, actualTTL := m.process, time.Duration(-1)
	p.schedule(0, func() {
		command := mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: firstScenarioLeaseID})
		p.replica.QueueProposal(context.Background(), command, func(result mvcc.Result, _ error) {
			if response, isRenewal := result.Response.(*pb.LeaseKeepAliveResponse); isRenewal {
				actualTTL = time.Duration(response.TTL) * time.Second
			}
		})
		p.replica.FlushProposals()
	})
	if c.runFor(time.Second); actualTTL != expectedTTL {
		c.reportViolation("member %d answered a renewal with TTL %v, expected %v", m.id, actualTTL, expectedTTL)
	}
}

// The stall stands for one command that takes three times the TTL on every member.
func TestScenarioRenewalsPassStalledApply(t *testing.T) {
	const ttl = 10 * time.Second
	runLeaseScenario(t, 3, ttl, func(c *cluster, members []*member) {
		stallApply(3*ttl, members...)
		startWrite(c, members[0])
		for round := range 9 {
			requireRenewal(c, members[round%3], ttl)
			c.runFor(2 * time.Second)
		}
		c.runFor(5 * time.Second)
		if !hasScenarioLease(members[0]) {
			c.reportViolation("the renewed lease has expired")
		}

		stallApply(ttl, members...)
		startWrite(c, members[0])
		c.runFor(time.Second)
		p := members[1].process
		command := mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: firstScenarioLeaseID})
		p.schedule(0, func() { c.workload.proposeCommand(p, command, func(any) {}, nil) })
		c.runFor(time.Second)
		requireRenewal(c, members[2], 0)
	})
}

func TestScenarioLeaderIsConfirmedDuringStalledApply(t *testing.T) {
	runLeaseScenario(t, 3, time.Minute, func(c *cluster, members []*member) {
		stallApply(5*time.Second, members...)
		startWrite(c, members[0])
		c.runFor(time.Second)
		p, isConfirmed := members[1].process, false
		p.schedule(0, func() {
			p.replica.GetConsensus().RequestLeaderConfirmation(nil, func(err error) { isConfirmed = err == nil })
		})
		if c.runFor(100 * time.Millisecond); !isConfirmed {
			c.reportViolation("member %d has not confirmed its leader", members[1].id)
		}
	})
}

package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func hasFileWith(m *member, text []byte) bool {
	return slices.ContainsFunc(m.disk.ListFiles(), func(path string) bool {
		content, _ := vfs.ReadFile(m.disk, path) // The simulation reports a failing disk.
		return bytes.Contains(content, text)
	})
}

func TestScenarioExpiryErasesLogOnceNoFollowerNeedsIt(t *testing.T) {
	runDeferredErasureScenario(t, func(*cluster, func() bool) {})
}

func TestScenarioExpiryErasesLogBesideFollowerWithoutProgress(t *testing.T) {
	runDeferredErasureScenario(t, func(c *cluster, hasLeaderSecret func() bool) {
		c.runFor(30 * time.Second)
		if hasLeaderSecret() {
			c.reportViolation("the leader's log still holds an entry that precedes the window")
		}
	})
}

// runDeferredErasureScenario calls whileDeferred when the leader's erasure waits for a follower that answers only heartbeats.
func runDeferredErasureScenario(t *testing.T, whileDeferred func(c *cluster, hasLeaderSecret func() bool)) {
	runFoundingScenario(t, 3, func(c *cluster) {
		c.retention, c.retainedLogBytes = time.Second, 1<<20
		requireCondition(c, "all members serve", func() bool { return !slices.ContainsFunc(c.members, func(m *member) bool { return !isServing(m) }) })
		c.runFor(2 * time.Second)
		leader := c.findLeader()
		follower := c.members[leader.id%3]
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return message.GetType() == raftpb.MsgApp && isSentTo(message, follower)
		})
		// A deletion of an absent key leaves its bytes only in the log.
		secret := []byte("kq3Zr8Lw1Xv7")
		hasSecret := func(m *member) bool { return hasFileWith(m, secret) }
		deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: secret}}}
		command, _ := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{deletion}}) // The request is valid.
		leader.process.schedule(0, func() { leader.process.replica.GetConsensus().Propose(command, func(any, error) {}) })
		requireWrite(c, leader)
		c.runFor(6 * time.Second)
		if leader.process.replica.GetStore().GetErasureIndex() == 0 || !hasSecret(leader) {
			c.reportViolation("the window has not stopped, or leader %d has erased entries that member %d needs", leader.id, follower.id)
		}
		whileDeferred(c, func() bool { return hasSecret(leader) })
		release(matchNone)
		c.runFor(6 * time.Second)
		if slices.ContainsFunc(c.members, hasSecret) {
			c.reportViolation("a log still holds an entry that precedes the window")
		}
	})
}

// runErasureScenario deletes a key and calls injectFault before that key leaves the window. No disk may hold the key
// after the erasure.
func runErasureScenario(t *testing.T, injectFault func(c *cluster, members []*member)) {
	runFoundingScenario(t, 3, func(c *cluster) {
		minimizeLatencies(c)
		c.retention = 8 * time.Second
		requireCondition(c, "all members serve", func() bool { return !slices.ContainsFunc(c.members, func(m *member) bool { return !isServing(m) }) })
		c.runFor(2 * time.Second)
		members, secret := listMembersLeaderFirst(c), []byte("kq3Zr8Lw1Xv7")
		hasSecret := func(m *member) bool { return hasFileWith(m, secret) }
		leader := members[0].process
		leader.schedule(0, func() { c.workload.putValue(leader, string(secret), 0, func() {}) })
		for range 20 {
			requireWrite(c, members[0])
		}
		deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: secret}}}
		command, _ := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{deletion}}) // The request is valid.
		leader.schedule(0, func() { leader.replica.GetConsensus().Propose(command, func(any, error) {}) })
		for range 20 {
			requireWrite(c, members[0])
		}
		c.runFor(3 * time.Second)
		injectFault(c, members)
		if leader.replica.GetStore().GetErasureIndex() != 0 || !hasSecret(members[0]) {
			c.reportViolation("the erasure has preceded the fault")
		}
		c.runFor(30 * time.Second)
		for _, m := range members {
			if !isServing(m) || hasSecret(m) {
				c.reportViolation("member %d does not serve, or holds a key that has left the window", m.id)
			}
			m.disk.SetFreeBytes(-1)
		}
	})
}

func TestScenarioErasureReachesSnapshotInTransfer(t *testing.T) {
	runErasureScenario(t, func(c *cluster, members []*member) {
		transferCount := c.counts["snapshot transfer"]
		c.eraseDisk(members[1])
		stallSnapshotTransfer(c, members[1], transferCount+1, 10*time.Second)
	})
}

func TestScenarioErasureFinishesOnNearlyFullDisks(t *testing.T) {
	runErasureScenario(t, func(_ *cluster, members []*member) {
		for _, m := range members {
			m.disk.SetFreeBytes(16 << 10)
		}
	})
}

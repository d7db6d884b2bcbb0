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

func TestScenarioExpiryErasesLogOnceNoFollowerNeedsIt(t *testing.T) {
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
		hasSecret := func(m *member) bool {
			return slices.ContainsFunc(m.disk.ListFiles(), func(path string) bool {
				content, _ := vfs.ReadFile(m.disk, path) // The simulation reports a failing disk.
				return bytes.Contains(content, secret)
			})
		}
		deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: secret}}}
		command, _ := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{deletion}}) // The request is valid.
		leader.process.schedule(0, func() { leader.process.replica.GetConsensus().Propose(command, func(any, error) {}) })
		requireWrite(c, leader)
		c.runFor(6 * time.Second)
		if leader.process.replica.GetStore().GetErasureIndex() == 0 || !hasSecret(leader) {
			c.reportViolation("the window has not stopped, or leader %d has erased entries that member %d needs", leader.id, follower.id)
		}
		release(matchNone)
		c.runFor(6 * time.Second)
		if slices.ContainsFunc(c.members, hasSecret) {
			c.reportViolation("a log still holds an entry that precedes the window")
		}
	})
}

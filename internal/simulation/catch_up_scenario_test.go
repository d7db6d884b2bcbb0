package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// startBulkLoad writes valueBytes of incompressible data through m in each interval, until the returned function is called.
func startBulkLoad(c *cluster, m *member, valueBytes int, interval time.Duration) (stop func()) {
	isStopped, padding := false, make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
	var writeValue func()
	writeValue = func() {
		if isStopped {
			return
		}
		// The comparison fails, so only the log holds the value.
		put, _ := c.workload.newPut("bulk", 0)
		compare := &pb.Compare{Key: []byte("bulk"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: padding}}
		request, p := &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{put}}, m.process
		p.schedule(0, func() { c.workload.proposeTxn(p, request, func(*pb.TxnResponse) {}, nil) })
		c.schedule(interval, writeValue)
	}
	writeValue()
	return func() { isStopped = true }
}

// runBulkScenario runs three members with a log of the real size, on fast disks and links.
func runBulkScenario(t *testing.T, seedCount uint64, scenario func(c *cluster, members []*member)) {
	runScenarioSeeds(t, seedCount, 3, func(c *cluster) {
		c.retainedLogBytes, c.logSegmentBytes = 128<<20, 4<<20
		scenario(c, restartWithLowLatency(c))
	})
}

// restartWithLowLatency applies the settings of c, and returns the members with the leader first.
func restartWithLowLatency(c *cluster) []*member {
	c.networkLatency, c.diskLatency, c.retention = 100*time.Microsecond, 100*time.Microsecond, time.Hour
	for _, m := range c.members {
		m.kill()
		m.start()
	}
	requireProgress(c, c.members...)
	return listMembersLeaderFirst(c)
}

// hasCaughtUp reports whether follower applies within maxLag what leader has applied now.
func hasCaughtUp(c *cluster, leader, follower *member, maxLag time.Duration) bool {
	expectedIndex := leader.process.lastStatus.AppliedIndex
	c.runFor(maxLag)
	return follower.process.lastStatus.AppliedIndex >= expectedIndex
}

// The load of 10 MB/s exceeds two catch-up messages for each sync and round trip.
func TestScenarioBacklogShrinksAfterPause(t *testing.T) {
	for _, delays := range []struct{ sync, roundTrip time.Duration }{
		{20 * time.Millisecond, 0}, {time.Millisecond, 40 * time.Millisecond}, {20 * time.Millisecond, 40 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("sync=%v,roundTrip=%v", delays.sync, delays.roundTrip), func(t *testing.T) {
			runBulkScenario(t, 2, func(c *cluster, members []*member) {
				for _, m := range members {
					m.extraDiskLatency, m.link = delays.sync, linkCondition{delay: delays.roundTrip / 2}
				}
				leader, follower := members[0], members[1]
				defer startBulkLoad(c, leader, 50_000, 5*time.Millisecond)()
				follower.pausedUntil = c.now + 1500*time.Millisecond
				c.runFor(3 * time.Second)
				if !hasCaughtUp(c, leader, follower, 150*time.Millisecond) {
					c.reportViolation("1.5s after its pause, %s, and %s", follower.describeState(), leader.describeState())
				}
				// Commits now depend on the acknowledgements of follower.
				members[2].pausedUntil = c.now + time.Second
				c.runFor(400 * time.Millisecond)
				if !hasCaughtUp(c, leader, follower, 150*time.Millisecond) {
					c.reportViolation("beside a paused member, %s, and %s", follower.describeState(), leader.describeState())
				}
			})
		})
	}
}

// runRetentionScenario keeps only 32 KiB of log without a pin, and writes 10 KB/s.
func runRetentionScenario(t *testing.T, scenario func(c *cluster, members []*member)) {
	runScenarioSeeds(t, 3, 5, func(c *cluster) {
		c.retainedLogBytes = 32 << 10
		members := restartWithLowLatency(c)
		defer startBulkLoad(c, members[1], 1000, 100*time.Millisecond)()
		scenario(c, members)
	})
}

func requireTransferCount(c *cluster, expectedCount int) {
	if count := c.counts["snapshot transfer"]; count != expectedCount {
		c.reportViolation("%d snapshots were transferred, expected %d", count, expectedCount)
	}
}

func TestScenarioSlowInstallationNeedsOneSnapshot(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("changesLeader=%t", changesLeader), func(t *testing.T) {
			runRetentionScenario(t, func(c *cluster, members []*member) {
				returning, initialCount := members[4], c.counts["snapshot transfer"]
				returning.kill()
				returning.restartAfter(longOutage)
				c.runFor(10 * time.Second)
				startMembers(returning)
				requireCondition(c, "the replica is open", func() bool { return returning.process != nil })
				endTime := c.now + 25*time.Second
				returning.disk.SetHook(func(operation memfs.Operation, path string) error {
					if operation == memfs.OperationRemove && strings.HasSuffix(path, "storage/live") {
						c.suspendWorker(returning, max(0, endTime-c.now))
					}
					return returning.interceptOperation(operation, path)
				})
				c.runFor(15 * time.Second)
				requireTransferCount(c, initialCount+1)
				if changesLeader {
					transferLeadership(c, members[0], members[2])
				}
				c.runFor(10 * time.Second)
				requireProgress(c, members...)
				requireTransferCount(c, initialCount+1)
			})
		})
	}
}

func transferLeadership(c *cluster, leader, successor *member) {
	p := leader.process
	p.schedule(0, func() { _ = p.replica.GetConsensus().TransferLeadership(successor.raftID) })
	requireLeader(c, successor)
}

func TestScenarioLaggingFollowerNeedsNoSnapshotFromNewLeader(t *testing.T) {
	runRetentionScenario(t, func(c *cluster, members []*member) {
		initialCount := c.counts["snapshot transfer"]
		holdMessages(c, func(message *raftpb.Message) bool {
			return message.GetType() == raftpb.MsgApp && message.GetTo() == members[4].raftID
		})
		c.runFor(15 * time.Second)
		transferLeadership(c, members[0], members[2])
		c.runFor(time.Second)
		c.network.interceptors = nil
		requireProgress(c, members...)
		requireTransferCount(c, initialCount)
	})
}

func TestRestartedLeaderReadsUncommittedEntriesWithoutMutex(t *testing.T) {
	c := newCluster(1, getTraceWriter())
	err := c.runScenario(func() {
		c.foundCluster(3)
		requireProgress(c, c.members...)
		leader := c.findLeader()
		*restrictCampaigns(c) = leader
		release := holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp })
		startWrite(c, leader)
		c.runFor(100 * time.Millisecond)
		restartMember(leader)
		requireLeader(c, leader)
		c.runFor(100 * time.Millisecond)
		stallLogReads(c, leader, time.Second)
		release(matchNone)
		c.runFor(time.Second)
	})
	require.NoError(t, err)
}

// Raft delivers only 4 MiB of committed entries at the start, and the rest while the member runs.
func TestScenarioStalledLogReadDoesNotBlockReplay(t *testing.T) {
	runBulkScenario(t, 2, func(c *cluster, members []*member) {
		leader, follower := members[0], members[1]
		for range 16 {
			appendLargeEntry(c, leader, 384<<10)
		}
		requireWrite(c, follower)
		readCount := stallLogReads(c, follower, 5*time.Second)
		restartMember(follower)
		requireCondition(c, "the follower reads its log", func() bool { return *readCount > 0 })
		stopMembers(members[2])
		requireWrite(c, leader)
	})
}

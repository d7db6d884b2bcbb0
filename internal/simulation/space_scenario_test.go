package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// sumFileBytes returns the size of the files of m below a directory of its replica.
func sumFileBytes(m *member, directory string) (sizeBytes int64) {
	for _, path := range m.disk.ListFiles() {
		if strings.HasPrefix(path, dataDirectory+"/replica/"+directory+"/") {
			content, _ := vfs.ReadFile(m.disk, path) // The simulation reports a failing disk.
			sizeBytes += int64(len(content))
		}
	}
	return sizeBytes
}

func TestScenarioDamagedDataYieldsToSnapshot(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.runFor(3 * time.Second)
		stopClients(c)
		damaged := members[1]
		damaged.kill()
		damaged.isCorrupted = true
		// A snapshot needs twice its size.
		fillerBytes := 4 * (sumFileBytes(members[0], "storage") + sumFileBytes(members[2], "storage"))
		if damaged.disk.CorruptByte(dataDirectory+"/replica/storage/live/MANIFEST", 8) != nil ||
			vfs.WriteFile(damaged.disk, dataDirectory+"/replica/storage/live/ffff.packed", make([]byte, fillerBytes)) != nil {
			c.reportViolation("cannot damage the storage of member %d", damaged.id)
		}
		// These bytes suffice for a new log and an empty engine.
		damaged.disk.SetFreeBytes(9 << 10)
		damaged.start()
		requireCondition(c, "the damaged member serves", func() bool { return damaged.getServingProcess() != nil })
		damaged.disk.SetFreeBytes(-1)
	})
}

func TestScenarioSnapshotThatDoesNotFitIsReported(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.runFor(3 * time.Second)
		stopClients(c)
		wiped := members[1]
		wiped.kill()
		wiped.hasLostData = true
		if wiped.disk.Remove(dataDirectory+"/replica") != nil {
			c.reportViolation("cannot remove the data of member %d", wiped.id)
		}
		wiped.disk.SetFreeBytes(9 << 10)
		wiped.start()
		requireCondition(c, "the shortage is reported", func() bool {
			return wiped.process != nil && strings.Contains(fmt.Sprint(wiped.process.replica.GetStatus().Problems), "no space for a snapshot")
		})
		wiped.disk.SetFreeBytes(-1)
		requireCondition(c, "all members serve", func() bool { return !slices.ContainsFunc(members, func(m *member) bool { return !isServing(m) }) })
	})
}

// requireLargeRequest commits the deletion of an absent key of sizeBytes, which takes space only in the log.
func requireLargeRequest(c *cluster, leader *member, sizeBytes int) {
	key := make([]byte, sizeBytes)
	for offset := range key {
		key[offset] = byte(c.random.Uint32())
	}
	deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
	command, _ := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{deletion}}) // The request is valid.
	isApplied, p := false, leader.process
	p.schedule(0, func() { p.replica.GetConsensus().Propose(command, func(_ any, err error) { isApplied = err == nil }) })
	requireCondition(c, "a large request is applied", func() bool { return isApplied })
}

// runStuckFollowerScenario passes a leader that may keep 2 MiB of log for a follower, which answers only heartbeats.
func runStuckFollowerScenario(t *testing.T, scenario func(c *cluster, leader *member)) {
	runFoundingScenario(t, 3, func(c *cluster) {
		c.retainedLogBytes = 64 << 10
		requireCondition(c, "all members serve", func() bool { return !slices.ContainsFunc(c.members, func(m *member) bool { return !isServing(m) }) })
		leader := c.findLeader()
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return message.GetType() == raftpb.MsgApp && isSentTo(message, c.members[leader.id%3])
		})
		scenario(c, leader)
		leader.disk.SetFreeBytes(-1)
		release(matchNone)
	})
}

func TestScenarioLogForStuckFollowerDoesNotFillLeader(t *testing.T) {
	runStuckFollowerScenario(t, func(c *cluster, leader *member) {
		leader.disk.SetFreeBytes(1 << 20)
		for range 100 {
			requireLargeRequest(c, leader, 16<<10)
			c.runFor(20 * time.Millisecond)
			if leader.process == nil || len(leader.process.replica.GetStatus().Problems) > 0 {
				c.reportViolation("member %d is full, with %d bytes of log", leader.id, sumFileBytes(leader, "log"))
			}
		}
	})
}

func TestScenarioLeaderReleasesLogWithoutCheckpoint(t *testing.T) {
	runStuckFollowerScenario(t, func(c *cluster, leader *member) {
		for range 64 {
			requireLargeRequest(c, leader, 16<<10)
		}
		requireCondition(c, "the leader keeps the log", func() bool { return sumFileBytes(leader, "log") > 1<<20 })
		leader.storageStalledUntil = c.now + 5*time.Second
		leader.disk.SetFreeBytes(32 << 10)
		c.runFor(time.Second)
		if logBytes := sumFileBytes(leader, "log"); logBytes > 512<<10 {
			c.reportViolation("the leader keeps %d bytes of log on a full disk", logBytes)
		}
	})
}

// dropStorage removes the storage of m and keeps its log, as a member does if a snapshot does not fit beside the storage.
func dropStorage(c *cluster, m *member) {
	m.process.replica.GetConsensus().Stop(consensus.ErrStateBlocksSnapshot)
	requireCondition(c, "the storage is dropped", func() bool { return m.hasLostData })
}

func TestScenarioNeededVoterFetchesSnapshotAfterDroppingStorage(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.runFor(3 * time.Second)
		stopClients(c)
		stopMembers(members[0])
		leader := requireLeader(c, members[1:]...)
		requireWrite(c, leader)
		dropStorage(c, listOtherMembers(members[1:], leader)[0])
		requireProgress(c, members[1:]...)
	})
}

func listOtherMembers(members []*member, excluded *member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m == excluded })
}

// Only the leader and the member that drops its storage have the last write.
func TestScenarioVoterWithDroppedStorageRefusesShorterLog(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.runFor(3 * time.Second)
		stopClients(c)
		reconnect := disconnectMembers(c, members[:2], members[2:])
		requireWrite(c, members[0])
		stopMembers(members[0])
		dropStorage(c, members[1])
		c.runFor(time.Second)
		reconnect()
		requireNoLeader(c, members[2])
		restartMember(members[1])
		requireNoLeader(c, members[2])
	})
}

func TestScenarioVoterWithUnreachableFloorReportsWaitAndAcceptsAttestation(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.runFor(3 * time.Second)
		stopClients(c)
		reconnect := disconnectMembers(c, members[:2], members[2:])
		requireWrite(c, members[0])
		stopMembers(members[0])
		dropStorage(c, members[1])
		c.runFor(time.Second)
		reconnect()
		p := members[1].process
		requireCondition(c, "the wait is reported", func() bool { return p.replica.GetConsensus().GetStatus().Wait.Reason != "" })
		c.loseMember(members[0])
		requireLossAttestation(c, members[1])
		requireProgress(c, members[1:]...)
	})
}

func TestScenarioNeededVoterRestartsAfterDroppingStorage(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		stopMembers(members[0])
		reconnect := disconnectMembers(c, members[1:2], members[2:])
		dropStorage(c, members[2])
		requireCondition(c, "the replica is open", func() bool { return members[2].process != nil })
		restartMember(members[2])
		restartMember(members[2])
		reconnect()
		requireProgress(c, members[1:]...)
	})
}

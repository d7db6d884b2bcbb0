package simulation

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// minimizeLatencies leaves the delays that a scenario injects as the only significant ones.
func minimizeLatencies(c *cluster) {
	c.networkLatency, c.diskLatency = 50*time.Microsecond, 100*time.Microsecond
}

// stallSnapshotTransfer waits until the run's transferCount-th transfer starts, and stalls the disk of its receiver.
func stallSnapshotTransfer(c *cluster, receiver *member, transferCount int, duration time.Duration) {
	requireCondition(c, "a snapshot transfer starts", func() bool { return c.counts["snapshot transfer"] >= transferCount })
	receiver.diskStalledUntil = c.now + duration
}

// Each case lists the delays of the read barriers that the member must complete before it serves. They are shorter
// than the retry interval of a read, so each barrier is one message.
func TestScenarioReturningMemberServesWhenLagStopsShrinking(t *testing.T) {
	for name, delays := range map[string][]time.Duration{
		"lag grows again":       {80 * time.Millisecond, 60 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond},
		"lag falls below limit": {80 * time.Millisecond, 40 * time.Millisecond, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				minimizeLatencies(c)
				stopClients(c)
				returning, barrierCount := members[1], 0
				delayMessages := func(delay time.Duration) { c.network.stallLinks(members[1:2], members[:1], delay) }
				holdMessages(c, func(message *raftpb.Message) bool {
					if message.GetType() == raftpb.MsgReadIndex && isSentBy(message, returning) {
						if barrierCount < len(delays) {
							delayMessages(delays[barrierCount])
						}
						barrierCount++
					}
					return false
				})
				restartMember(returning)
				// The first request, which publishes the member's client URLs, is the slowest.
				requireCondition(c, "the member can propose", func() bool {
					return returning.process.lastStatus.IsTrusted && returning.process.lastStatus.LeaderID != 0
				})
				delayMessages(200 * time.Millisecond)
				requireCondition(c, "the member serves", func() bool { return returning.getServingProcess() != nil })
				if barrierCount != len(delays) {
					c.reportViolation("member %d serves after %d read barriers, expected %d", returning.id, barrierCount, len(delays))
				}
			})
		})
	}
}

func TestScenarioOnlyLongSnapshotTransferIsRepeatedOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		transferDuration      time.Duration
		expectedTransferCount int
	}{"short": {500 * time.Millisecond, 1}, "long": {4 * time.Second, 2}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				minimizeLatencies(c)
				stopClients(c)
				receiver, earlierCount := members[1], c.counts["snapshot transfer"]
				c.eraseDisk(receiver)
				startMembers(receiver)
				stallSnapshotTransfer(c, receiver, earlierCount+1, testCase.transferDuration)

				requireWrite(c, members[0])
				c.runFor(100 * time.Millisecond)
				checkpointIndex := members[0].process.lastStatus.AppliedIndex
				for _, source := range []*member{members[0], members[2]} {
					requireCondition(c, "a source has a later checkpoint", func() bool {
						return source.process.replica.GetConsensus().RequestCheckpoint(checkpointIndex)
					})
				}
				// Without appends, the member's applied index is that of the installed snapshot.
				release := holdMessages(c, func(message *raftpb.Message) bool {
					return message.GetType() == raftpb.MsgApp && isSentTo(message, receiver)
				})
				defer release(matchNone)
				isRepeated := testCase.expectedTransferCount > 1
				if isRepeated {
					stallSnapshotTransfer(c, receiver, earlierCount+2, testCase.transferDuration)
				}
				requireCondition(c, "a snapshot is installed", func() bool { return receiver.process.lastStatus.AppliedIndex > 0 })
				if count := c.counts["snapshot transfer"] - earlierCount; count != testCase.expectedTransferCount {
					c.reportViolation("%d transfers preceded the installation, expected %d", count, testCase.expectedTransferCount)
				}
				if index := receiver.process.lastStatus.AppliedIndex; isRepeated && index < checkpointIndex {
					c.reportViolation("the installed snapshot has index %d, expected at least %d", index, checkpointIndex)
				}
			})
		})
	}
}

// The leader repeats the rejected append after every heartbeat response, until the snapshot is installed.
func TestScenarioProbeOfErasedFollowerCarriesOneEntry(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		minimizeLatencies(c)
		stopClients(c)
		leader, follower := members[0], members[1]
		// The failed sends make the leader probe the follower, and the writes are entries that a probe could carry.
		stopMembers(follower)
		for range 20 {
			requireWrite(c, leader)
		}
		c.eraseDisk(follower)
		startMembers(follower)
		stallSnapshotTransfer(c, follower, c.counts["snapshot transfer"]+1, 2*time.Second)
		probeCount := 0
		release := holdMessages(c, func(message *raftpb.Message) bool {
			if message.GetType() == raftpb.MsgApp && isSentTo(message, follower) {
				if probeCount++; len(message.GetEntries()) != 1 {
					c.reportViolation("a probe of member %d has %d entries, expected 1", follower.id, len(message.GetEntries()))
				}
			}
			return false
		})
		requireCondition(c, "the leader has repeated its probe", func() bool { return probeCount >= 5 })
		release(matchNone)
	})
}

func TestScenarioLaggingFollowerReceivesItsBacklogInBursts(t *testing.T) {
	runCatchUpScenario(t, 4<<10, 200, 70, requireWrite)
}

func TestScenarioLaggingFollowerReceivesFewLargeEntriesInBursts(t *testing.T) {
	runCatchUpScenario(t, 16<<20, 20, 4, func(c *cluster, leader *member) { appendLargeEntry(c, leader, 384<<10) })
}

func runCatchUpScenario(t *testing.T, retainedLogBytes int64, writeCount, maxBurstCount int, appendEntry func(*cluster, *member)) {
	runFoundingScenario(t, 3, func(c *cluster) {
		c.retainedLogBytes = retainedLogBytes
		minimizeLatencies(c)
		c.workload.startClients(80 * time.Millisecond)
		requireProgress(c, c.members...)
		stopClients(c)
		leader := c.findLeader()
		follower := c.members[leader.id%3]
		// The follower still answers heartbeats, so the leader keeps the log for it.
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return message.GetType() == raftpb.MsgApp && isSentTo(message, follower)
		})
		for range writeCount {
			appendEntry(c, leader)
			c.runFor(5 * time.Millisecond)
		}
		release(matchNone)
		transferCount, expectedIndex := c.counts["snapshot transfer"], leader.process.lastStatus.AppliedIndex
		burstCounts := map[time.Duration]int{}
		holdMessages(c, func(message *raftpb.Message) bool {
			if isSentTo(message, follower) {
				burstCounts[c.now]++
			}
			if burstCounts[c.now] > maxBurstCount {
				c.reportViolation("member %d was sent more than %d messages at once", follower.id, maxBurstCount)
			}
			return false
		})
		requireCondition(c, "the follower has caught up from the log", func() bool {
			return follower.process.lastStatus.AppliedIndex >= expectedIndex && c.counts["snapshot transfer"] == transferCount
		})
	})
}

// The simulation's limit on messages fails this if every loss makes the leader send the rest of the backlog at once.
func TestScenarioLossesDoNotMultiplyBacklog(t *testing.T) {
	runFoundingScenario(t, 3, func(c *cluster) {
		const backlogCount, lostAppendNumber = 52, 2
		c.retainedLogBytes, c.retention = 16<<20, time.Hour
		minimizeLatencies(c)
		c.workload.startClients(80 * time.Millisecond)
		requireProgress(c, c.members...)
		stopClients(c)
		members := listMembersLeaderFirst(c)
		leader, follower := members[0], members[1]
		isAppend := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && isSentTo(m, follower) }
		release := holdMessages(c, isAppend)
		for range backlogCount {
			appendLargeEntry(c, leader, 1)
			c.runFor(5 * time.Millisecond)
		}
		c.runFor(time.Second)
		release(matchNone)
		expectedIndex, appendCount, previousIndex := leader.process.lastStatus.AppliedIndex, 0, uint64(0)
		// One append is lost soon after each return to an earlier index.
		holdMessages(c, func(m *raftpb.Message) bool {
			if !isAppend(m) || len(m.GetEntries()) == 0 {
				return false
			}
			if m.GetIndex() <= previousIndex {
				appendCount = 0
			}
			appendCount, previousIndex = appendCount+1, m.GetIndex()
			return appendCount == lostAppendNumber
		})
		requireCondition(c, "the follower has caught up", func() bool { return follower.process.lastStatus.AppliedIndex >= expectedIndex })
	})
}

// Raft repeats its probe after every heartbeat response. The first entry that the follower misses takes longer to
// transmit than several heartbeats.
func TestScenarioProbesRepeatNoEntryOnSlowLink(t *testing.T) {
	for _, entryBytes := range []int{60 << 10, 200 << 10} {
		t.Run(strconv.Itoa(entryBytes), func(t *testing.T) {
			runFoundingScenario(t, 3, func(c *cluster) {
				const backlogBytes = 3 << 20
				c.retainedLogBytes, c.retention = 16<<20, time.Hour
				minimizeLatencies(c)
				c.workload.startClients(80 * time.Millisecond)
				requireProgress(c, c.members...)
				stopClients(c)
				members := listMembersLeaderFirst(c)
				leader, follower := members[0], members[1]
				isBehind := false
				release := holdMessages(c, func(m *raftpb.Message) bool {
					isBehind = isBehind || proto.Size(m) >= entryBytes
					return isBehind && m.GetType() == raftpb.MsgApp && isSentTo(m, follower)
				})
				for range backlogBytes / entryBytes {
					appendLargeEntry(c, leader, entryBytes)
				}
				release(matchNone)
				expectedIndex := leader.process.lastStatus.AppliedIndex
				sentBytes := limitBandwidth(c, leader, follower, 1<<20)
				requireCondition(c, "the follower has caught up, or the backlog was sent twice", func() bool {
					return follower.process.lastStatus.AppliedIndex >= expectedIndex || *sentBytes > 2*backlogBytes
				})
				if *sentBytes < backlogBytes*9/10 || *sentBytes > backlogBytes*3/2 {
					c.reportViolation("%d bytes were sent for a backlog of %d", *sentBytes, backlogBytes)
				}
			})
		})
	}
}

// appendLargeEntry commits a command of sizeBytes that changes no key.
func appendLargeEntry(c *cluster, leader *member, sizeBytes int) {
	compare := &pb.Compare_Value{Value: make([]byte, sizeBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(compare.Value)
	p, isApplied := leader.process, false
	request := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("scenario"), Target: pb.Compare_VALUE, TargetUnion: compare}}}
	p.schedule(0, func() { c.workload.proposeTxn(p, request, func(*pb.TxnResponse) { isApplied = true }, nil) })
	requireCondition(c, "a large command is applied", func() bool { return isApplied })
}

// limitBandwidth delays each append from sender to receiver, and the messages behind it, by its transmission time. The
// result counts the bytes of those appends.
func limitBandwidth(c *cluster, sender, receiver *member, bytesPerSecond int) (sentBytes *int) {
	sentBytes, route := new(0), link{sender.address, receiver.address}
	holdMessages(c, func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgApp && isSentBy(m, sender) && isSentTo(m, receiver) {
			*sentBytes += proto.Size(m)
			transmissionTime := time.Duration(proto.Size(m)) * time.Second / time.Duration(bytesPerSecond)
			c.network.arrivalTimes[route] = max(c.network.arrivalTimes[route], c.now) + transmissionTime
		}
		return false
	})
	return sentBytes
}

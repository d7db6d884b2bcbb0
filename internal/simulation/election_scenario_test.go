package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// stallLogBehindWrite leaves the append worker of m in a sync, so that its later log writes are lost with its process.
func stallLogBehindWrite(c *cluster, leader, m *member) {
	m.logStalledUntil = c.now + longOutage
	requireWrite(c, leader)
	c.runFor(20 * time.Millisecond)
}

func restartAfterLogStall(m *member) {
	m.logStalledUntil = 0
	restartMember(m)
}

// The other two voters would elect a candidate whose term is only in memory, and elect it again after its restart.
func TestScenarioRestartInsideLogStallLeadsNoTermTwice(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		useLowLatency(c)
		leader, candidate := members[0], members[1]
		stopClients(c)
		requireWrite(c, leader)
		c.runFor(20 * time.Millisecond)
		stallLogBehindWrite(c, leader, candidate)
		term := getTerm(candidate) + 1
		releasePreVotes := holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgPreVote && !isSentBy(m, candidate) })
		releaseEntries := holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && isSentBy(m, candidate) })
		restartMember(leader)
		requireCondition(c, "the campaign starts", func() bool { return getTerm(candidate) == term })
		c.runFor(100 * time.Millisecond)
		releaseEntries(matchNone)
		restartAfterLogStall(candidate)
		c.runFor(time.Second)
		releasePreVotes(matchNone)
	})
}

// The candidate's log has a committed write only in memory. A delayed grant for that log, the vote of a stale member
// and its own would elect its next process, which lacks the write.
func TestScenarioVoteForUnsyncedLogElectsNoLaterProcess(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		useLowLatency(c)
		leader, candidate, lateVoter, stale, other := members[0], members[1], members[2], members[3], members[4]
		stopClients(c)
		holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && isSentTo(m, stale) })
		stallLogBehindWrite(c, leader, candidate)
		requireWrite(c, leader)
		term := getTerm(candidate) + 1
		*restrictCampaigns(c) = candidate
		holdGrants := func(messageType raftpb.MessageType) func(func(*raftpb.Message) bool) {
			return holdMessages(c, func(m *raftpb.Message) bool {
				return m.GetType() == messageType && !m.GetReject() && isSentBy(m, lateVoter)
			})
		}
		releasePreVote, releaseVote := holdGrants(raftpb.MsgPreVoteResp), holdGrants(raftpb.MsgVoteResp)
		releaseRequests := holdVoteRequests(c, candidate, leader, stale, other)
		restartMember(leader)
		requireCondition(c, "the first campaign starts", func() bool { return getTerm(candidate) == term })
		c.runFor(20 * time.Millisecond)
		releaseRequests(matchNone)
		disconnectMembers(c, []*member{candidate}, []*member{leader, other})
		holdMessages(c, func(m *raftpb.Message) bool { return isSentTo(m, lateVoter) })
		restartAfterLogStall(candidate)
		c.runFor(30 * time.Millisecond)
		releasePreVote(matchAll)
		requireCondition(c, "the second campaign starts", func() bool { return getTerm(candidate) == term })
		releaseVote(matchAll)
		requireNoLeader(c, candidate)
	})
}

// An election takes the candidate's sync and then the voters', and no campaign may time out in either.
func TestScenarioElectionOutlastsSlowSyncs(t *testing.T) {
	runFoundingScenario(t, 3, func(c *cluster) {
		// A write that starts a new log file would take several syncs.
		c.logSegmentBytes, c.retention = 1<<20, time.Hour
		c.workload.startClients(80 * time.Millisecond)
		requireProgress(c, c.members...)
		members := listMembersLeaderFirst(c)
		useLowLatency(c)
		stopClients(c)
		// No idle entry is in flight after this write, so no sync precedes the campaign. One candidate cannot split the vote.
		requireWrite(c, members[0])
		c.runFor(100 * time.Millisecond)
		*restrictCampaigns(c) = members[1]
		for _, m := range members {
			m.extraDiskLatency = 2 * time.Second
		}
		expectedTerm := getTerm(members[0]) + 1
		stopMembers(members[0])
		if term := getTerm(requireLeader(c, members[1])); term != expectedTerm {
			c.reportViolation("the leader has term %d, expected %d", term, expectedTerm)
		}
		for _, m := range members {
			m.extraDiskLatency = 0
		}
	})
}

// A bare majority needs the vote of the only member with slow syncs. The first campaign of each fast voter times out.
func TestScenarioElectionOutlastsSlowSyncsOfOneVoter(t *testing.T) {
	for name, memberCount := range map[string]int{"two of three": 3, "three of five": 5} {
		t.Run(name, func(t *testing.T) {
			runFoundingScenario(t, memberCount, func(c *cluster) {
				// A write that starts a new log file would take several syncs.
				c.logSegmentBytes, c.retention = 1<<20, time.Hour
				c.workload.startClients(80 * time.Millisecond)
				requireProgress(c, c.members...)
				members := listMembersLeaderFirst(c)
				useLowLatency(c)
				stopClients(c)
				fastVoters, slowVoter := members[memberCount/2:memberCount-1], members[memberCount-1]
				var voteTime time.Duration
				holdMessages(c, func(m *raftpb.Message) bool {
					switch {
					case !isSentBy(m, slowVoter) || m.GetReject():
					case m.GetType() == raftpb.MsgVoteResp:
						voteTime = c.now
					case m.GetType() == raftpb.MsgPreVoteResp && c.now == voteTime:
						c.reportViolation("member %d sends a pre-vote together with its vote", slowVoter.id)
					}
					return m.GetType() == raftpb.MsgPreVote && isSentBy(m, slowVoter)
				})
				slowVoter.extraDiskLatency = 3 * time.Second
				stopMembers(members[:memberCount/2]...)
				if !c.runUntil(20*time.Second, func() bool { return slices.Contains(fastVoters, c.findLeader()) }) {
					c.reportViolation("no leader is elected within 20 s")
				} else {
					requireStableLeader(c, c.findLeader(), getTerm(c.findLeader()), 5*time.Second)
				}
				slowVoter.extraDiskLatency = 0
			})
		})
	}
}

// The votes for the target are lost, as before the voters have connected to a new member, and another member wins.
func TestScenarioTransferContinuesAfterLostElection(t *testing.T) {
	for name, isLossPermanent := range map[string]bool{"once": false, "always": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, func(c *cluster, members []*member) {
				useLowLatency(c)
				leader, target := members[0], members[1]
				term := getTerm(leader) + 1
				holdMessages(c, func(m *raftpb.Message) bool {
					isLost := m.GetType() == raftpb.MsgVoteResp && (isLossPermanent || m.GetTerm() == term)
					return isSentTo(m, target) && (isLost || m.GetType() == raftpb.MsgPreVoteResp)
				})
				checkTransfer, err := leader.process.replica.StartTransfer(target.raftID)
				requireCondition(c, "the transfer ends", func() (isDone bool) {
					if err == nil {
						isDone, err = checkTransfer()
					}
					return isDone
				})
				if (err != nil) != isLossPermanent || (c.findLeader() == target) == isLossPermanent {
					c.reportViolation("member %d leads after a transfer to member %d with error %v", c.findLeader().id, target.id, err)
				}
			})
		})
	}
}

// One message occupies each link from the leader, or toward it, for several election timeouts.
func TestScenarioLargeMessageOnSlowLinkKeepsLeader(t *testing.T) {
	for name, isFromLeader := range map[string]bool{"append": true, "forwarded write": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, func(c *cluster, members []*member) {
				const duration = 2500 * time.Millisecond
				useLowLatency(c)
				stopClients(c)
				leader, senders, receivers := members[0], members[:1], members[1:]
				if !isFromLeader {
					senders, receivers = receivers, senders
				}
				c.network.stallLinks(senders, receivers, duration)
				for delay := time.Duration(0); delay < duration; delay += 20 * time.Millisecond {
					for _, sender := range senders {
						for _, receiver := range receivers {
							p := receiver.process
							p.schedule(delay, func() { p.replica.HandlePartialMessage(sender.raftID) })
						}
					}
				}
				requireStableLeader(c, leader, getTerm(leader), duration+time.Second)
			})
		})
	}
}

// failLeaderOfSlowCluster returns the successor, which must be elected in the next term although both survivors have equal logs.
func failLeaderOfSlowCluster(c *cluster, slowDown func()) (successor *member) {
	// A write that starts a new log file would take several syncs.
	c.logSegmentBytes, c.retention = 1<<20, time.Hour
	requireProgress(c, c.members...)
	members := listMembersLeaderFirst(c)
	useLowLatency(c)
	stopClients(c)
	slowDown()
	startWrite(c, members[0])
	c.runFor(10 * time.Millisecond)
	expectedTerm := getTerm(members[0]) + 1
	stopMembers(members[0])
	if term := getTerm(requireLeader(c, members[1:]...)); term != expectedTerm {
		c.reportViolation("the leader has term %d, expected %d", term, expectedTerm)
	}
	return c.findLeader()
}

// Both survivors still write the leader's last entry when they suspect it, and so cannot answer a pre-vote.
func TestScenarioSlowSyncsSplitNoVote(t *testing.T) {
	runFoundingScenario(t, 3, func(c *cluster) {
		setLatency := func(latency time.Duration) {
			for _, m := range c.members {
				m.extraDiskLatency = latency
			}
		}
		failLeaderOfSlowCluster(c, func() { setLatency(600 * time.Millisecond) })
		setLatency(0)
	})
}

// A pre-vote takes longer than the stagger of the campaigns, and the first heartbeat longer than the election timeout.
func TestScenarioLeaderIsElectedOnceOnSlowLinks(t *testing.T) {
	runFoundingScenario(t, 3, func(c *cluster) {
		setDelay := func(delay time.Duration) {
			for _, m := range c.members {
				m.link.delay = delay
			}
		}
		leader := failLeaderOfSlowCluster(c, func() { c.schedule(9*time.Millisecond, func() { setDelay(250 * time.Millisecond) }) })
		requireStableLeader(c, leader, getTerm(leader), 4*time.Second)
		setDelay(0)
	})
}

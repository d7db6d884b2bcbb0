package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Every remaining process is replaced twice within the 30 s, so none has seen the whole silence.
func TestScenarioAbsenceIsRecordedDespiteRestarts(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopClients(c)
		stopMembers(members[3:]...)
		for index := range 6 {
			c.runFor(4500 * time.Millisecond)
			restartMember(members[index%3])
		}
		if len(c.membership.AbsentIDs) > 0 {
			c.reportViolation("the absent voters are recorded after less than 30 s")
		}
		requireCondition(c, "the absent voters are recorded", func() bool { return len(c.membership.AbsentIDs) > 0 })
		requireProgress(c, members[:3]...)
		c.eraseDisk(members[0])
		requireProgress(c, members[:3]...)
	})
}

// recordAbsence kills the last two of five members, and waits until they are recorded as absent.
func recordAbsence(c *cluster, members []*member) {
	useLowLatency(c)
	stopClients(c)
	for _, m := range members[3:] {
		m.kill()
		m.restartAfter(longOutage)
	}
	c.runUntil(time.Minute, func() bool { return len(c.membership.AbsentIDs) > 0 })
	requireProgress(c, members[:3]...)
}

// A third voter fails and both absent ones return. The first votes and answers heartbeats, but acknowledges nothing.
func TestScenarioStalledAbsentVoterYieldsToHealthyOne(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stalled, healthy := members[3], members[4]
		recordAbsence(c, members)
		stopMembers(members[2])
		holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && isSentTo(m, stalled) })
		startMembers(stalled)
		c.runFor(time.Second)
		// The stalled voter's responses always arrive first.
		var delayHealthyVoter func()
		delayHealthyVoter = func() {
			c.network.stallLinks([]*member{healthy}, members, 20*time.Millisecond)
			c.scheduleFault(10*time.Millisecond, delayHealthyVoter)
		}
		delayHealthyVoter()
		startMembers(healthy)
		requireProgress(c, members[0], members[1], healthy)
	})
}

// One absent voter acknowledges a write and stalls, and then the other returns. With the leader they are a majority but
// no quorum, because the other two could not cover a loss of the leader's disk.
func TestScenarioAbsentVotersNeverCountTogether(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stalled, healthy := members[3], members[4]
		recordAbsence(c, members)
		var writeIndex uint64
		holdMessages(c, func(m *raftpb.Message) bool {
			for _, entry := range m.GetEntries() {
				if stalled.startedProcess == nil {
					writeIndex = max(writeIndex, entry.GetIndex())
				} else if entry.GetIndex() > writeIndex && isSentTo(m, stalled) {
					return true
				}
			}
			return m.GetType() == raftpb.MsgAppResp && isSentBy(m, members[:3]...)
		})
		isAcknowledged := startWrite(c, c.findLeader())
		c.runFor(10 * time.Millisecond)
		startMembers(stalled)
		c.runFor(time.Second)
		startMembers(healthy)
		if c.runUntil(6*time.Second, func() bool { return *isAcknowledged }) {
			c.reportViolation("a write was committed by one present voter and both absent ones")
		}
	})
}

// Both absent voters return, and the admitted one needs more than the stall timeout for its backlog.
func TestScenarioAbsentVoterThatCatchesUpKeepsItsLeader(t *testing.T) {
	runFoundingScenario(t, 5, func(c *cluster) {
		c.retainedLogBytes, c.retention = 16<<20, time.Hour
		c.workload.startClients(80 * time.Millisecond)
		requireProgress(c, c.members...)
		members := listMembersLeaderFirst(c)
		leader, returning := members[0], members[3:]
		recordAbsence(c, members)
		stopClients(c)
		for range 40 {
			appendLargeEntry(c, leader, 30<<10)
		}
		stopMembers(members[2])
		limitBandwidth(c, leader, returning[0], 300<<10)
		limitBandwidth(c, leader, returning[1], 300<<10)
		startMembers(returning...)
		leader = requireLeader(c, members[:2]...)
		requireStableLeader(c, leader, getTerm(leader), 6*time.Second)
	})
}

// reportPartialMessages notifies receiver, as the transport does, while a message from sender is in transmission.
func reportPartialMessages(c *cluster, sender, receiver *member) {
	const interval = 20 * time.Millisecond
	if p := receiver.process; p != nil && c.network.arrivalTimes[link{sender.address, receiver.address}] > c.now+interval {
		p.schedule(0, func() { p.replica.HandlePartialMessage(sender.raftID) })
	}
	c.scheduleFault(interval, func() { reportPartialMessages(c, sender, receiver) })
}

// Both absent voters return, and the transmission of one entry takes twice the stall timeout.
func TestScenarioAbsentVoterThatReceivesLargeEntryKeepsItsLeader(t *testing.T) {
	runFoundingScenario(t, 5, func(c *cluster) {
		c.retainedLogBytes, c.retention = 16<<20, time.Hour
		c.workload.startClients(80 * time.Millisecond)
		requireProgress(c, c.members...)
		members := listMembersLeaderFirst(c)
		recordAbsence(c, members)
		stopClients(c)
		appendLargeEntry(c, members[0], 1200<<10)
		stopMembers(members[2])
		for _, sender := range members[:2] {
			for _, receiver := range members[3:] {
				limitBandwidth(c, sender, receiver, 300<<10)
				reportPartialMessages(c, sender, receiver)
			}
		}
		startMembers(members[3:]...)
		leader := requireLeader(c, members[:2]...)
		requireStableLeader(c, leader, getTerm(leader), 6*time.Second)
		requireWrite(c, leader)
	})
}

// With nine voters, a quorum may contain two of four absent ones. An absent candidate has counted a second one when it is
// excluded, and its campaign stays open past the time of the next. The vote of a third must not elect it.
func TestScenarioExcludedCandidateCountsNoFurtherAbsentVoter(t *testing.T) {
	runScenario(t, 9, func(c *cluster, members []*member) {
		useLowLatency(c)
		stopClients(c)
		candidate, second, third := members[5], members[6], members[7]
		for _, m := range members[5:] {
			m.kill()
			m.restartAfter(longOutage)
		}
		c.runUntil(time.Minute, func() bool { return len(c.membership.AbsentIDs) == 4 })
		recordIndex := c.membership.Index
		// The candidate receives the whole log, but the leader cannot clear the record.
		holdMessages(c, func(m *raftpb.Message) bool {
			return slices.ContainsFunc(m.GetEntries(), func(entry *raftpb.Entry) bool {
				return entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() > recordIndex
			})
		})
		startMembers(candidate, second, third)
		c.runFor(time.Second)
		requireCondition(c, "the candidate has every committed entry", func() bool {
			return candidate.process != nil && candidate.process.lastStatus.AppliedIndex >= members[0].process.lastStatus.CommitIndex
		})
		*restrictCampaigns(c) = candidate
		isCampaigning := false
		holdMessages(c, func(m *raftpb.Message) bool {
			isCampaigning = isCampaigning || m.GetType() == raftpb.MsgVote
			return m.GetType() == raftpb.MsgVote && isSentTo(m, members[3:5]...)
		})
		releaseVote := holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVoteResp && isSentBy(m, third) })
		stopMembers(members[0])
		requireCondition(c, "the candidate requests votes", func() bool { return isCampaigning })
		// docs/formats/consensus.md specifies the kind and the time that precede a control message.
		exclusion := binary.LittleEndian.AppendUint64([]byte{3}, uint64(candidate.process.ReadWall().UnixNano()))
		exclusion = fmt.Appendf(exclusion, `{"stalledIDs":[%d]}`, candidate.raftID)
		p := candidate.process
		p.schedule(0, func() { p.replica.Receive(members[0].raftID, [][]byte{exclusion}) })
		c.runFor(1700 * time.Millisecond)
		releaseVote(matchAll)
		if c.runUntil(100*time.Millisecond, func() bool { return p.lastStatus.LeaderID == candidate.raftID }) {
			c.reportViolation("member %d was elected by two present voters and three absent ones", candidate.id)
		}
	})
}

// absenceDelay exceeds the silence after which a leader records voters as absent.
const absenceDelay = 35 * time.Second

// Only the leader's links to a minority fail. Then as many other voters stop, the leader among them, and the links return.
func TestScenarioVotersThatAnswerFollowersAreNotAbsent(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, direction := range []string{"from", "to", "from and to"} {
			t.Run(fmt.Sprintf("%d voters without messages %s the leader", voterCount, direction), func(t *testing.T) {
				runScenario(t, voterCount, func(c *cluster, members []*member) {
					stopClients(c)
					leader, disconnected := members[:1], members[voterCount/2+1:]
					if direction != "to" {
						c.undoAfter(longOutage, c.network.blockLinks(leader, disconnected))
					}
					if direction != "from" {
						c.undoAfter(longOutage, c.network.blockLinks(disconnected, leader))
					}
					if c.runUntil(absenceDelay, func() bool { return len(c.membership.AbsentIDs) > 0 }) {
						c.reportViolation("voters that answer every follower were recorded as absent")
					}
					stopMembers(members[:voterCount/2]...)
					requireProgress(c, members[voterCount/2:]...)
				})
			})
		}
	}
}

// recordAbsenceOfThirdVoter kills the last of three members, and waits until the other two have recorded it as absent.
func recordAbsenceOfThirdVoter(c *cluster, members []*member) {
	stopClients(c)
	members[2].kill()
	members[2].restartAfter(longOutage)
	c.runFor(absenceDelay)
	requireCondition(c, "the absent voter is recorded", func() bool { return len(members[1].process.lastStatus.Membership.AbsentIDs) > 0 })
}

func TestScenarioAbsenceEndsWhenVoterAnswersFollowers(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		recordAbsenceOfThirdVoter(c, members)
		disconnectMembers(c, members[:1], members[2:])
		startMembers(members[2])
		requireCondition(c, "the record is cleared", func() bool { return len(members[1].process.lastStatus.Membership.AbsentIDs) == 0 })
		stopMembers(members[0])
		requireProgress(c, members[1:]...)
	})
}

// In each case the silent voters cannot take part in the recovery of a rebooted one, so the record is needed.
func TestScenarioVotersThatCannotReplaceRebootedOneAreAbsent(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount  int
		injectFault func(c *cluster, members []*member)
	}{
		"stopped": {3, func(_ *cluster, members []*member) { stopMembers(members[2]) }},
		"send-only": {3, func(c *cluster, members []*member) {
			c.undoAfter(longOutage, c.network.blockLinks(members[:2], members[2:]))
		}},
		"unverified": {3, func(c *cluster, members []*member) {
			disconnectMembers(c, members[:1], members[2:])
			stopMembers(members[2])
			startMembers(members[2])
		}},
		"disconnected with a stalled disk": {3, func(c *cluster, members []*member) {
			disconnectMembers(c, members[:1], members[2:])
			c.runFor(time.Second)
			members[2].diskStalledUntil = c.now + absenceDelay + 10*time.Second
		}},
		"disconnected with a full disk": {3, func(c *cluster, members []*member) {
			disconnectMembers(c, members[:1], members[2:])
			// A full member truncates its log, which frees space.
			for range 10 {
				c.runFor(time.Second)
				members[2].disk.SetFreeBytes(0)
			}
			c.undoAfter(longOutage, func() { members[2].disk.SetFreeBytes(-1) })
		}},
		"connected to one follower": {5, func(c *cluster, members []*member) { disconnectMembers(c, members[:2], members[3:]) }},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, test.voterCount, func(c *cluster, members []*member) {
				stopClients(c)
				test.injectFault(c, members)
				c.runFor(absenceDelay)
				requireCondition(c, "the absent voters are recorded", func() bool { return len(c.membership.AbsentIDs) > 0 })
				stopMembers(members[0])
				startMembers(members[0])
				requireProgress(c, members[:test.voterCount/2+1]...)
			})
		})
	}
}

// The absent voter of three returns while the leader is cut off. If it could commit with the follower, the leader would
// not know everything that the follower has promised, and would let it vote after the loss of its disk.
func TestScenarioAbsentVoterOfThreeCommitsNothing(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		recordAbsenceOfThirdVoter(c, members)
		reconnect := disconnectMembers(c, members[:1], members[1:])
		startMembers(members[2])
		c.workload.isStopped = false
		c.workload.startClients(80 * time.Millisecond)
		c.runFor(3 * time.Second)
		stopMembers(members[2])
		c.eraseDisk(members[1])
		reconnect()
		requireProgress(c, members[:2]...)
	})
}

func TestScenarioLeaderThatCannotCommitRecordsNoAbsence(t *testing.T) {
	for name, failedIndex := range map[string]int{"stalled leader": 0, "stopped follower": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				stopClients(c)
				stallLogs(c, absenceDelay, members[2])
				c.runFor(3 * time.Second)
				if failedIndex == 0 {
					stallLogs(c, absenceDelay+15*time.Second, members[0])
				} else {
					stopMembers(members[1])
				}
				c.runFor(members[2].logStalledUntil - c.now)
				requireProgress(c, members[1-failedIndex], members[2])
				c.runFor(max(0, members[0].logStalledUntil-c.now))
			})
		})
	}
}

// The follower stops between the append of the record and its commit.
func TestScenarioAttestationOverridesUncommittedAbsence(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		members[2].kill()
		members[2].restartAfter(longOutage)
		isRecordSent := false
		release := holdMessages(c, func(message *raftpb.Message) bool {
			isRecordSent = isRecordSent || slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange })
			return isRecordSent
		})
		c.runUntil(absenceDelay, func() bool { return isRecordSent })
		stopMembers(members[1])
		release(matchNone)
		startMembers(members[2])
		requireCondition(c, "the wait is reported", func() bool { return isWaitingForAbsentMembers(members[0]) })
		requireLossAttestation(c, members[0])
		requireProgress(c, members[0], members[2])
	})
}

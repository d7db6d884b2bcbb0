package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// freezeDuration outlasts a recovery, an election and a few membership changes at the latencies of useLowLatency.
const freezeDuration = 4 * time.Second

// useLowLatency lets a resumed candidate count its votes before its campaign times out.
func useLowLatency(c *cluster) { c.networkLatency, c.diskLatency = time.Millisecond, time.Millisecond }

// restrictCampaigns drops the pre-vote requests of all members but *candidate.
func restrictCampaigns(c *cluster) (candidate **member) {
	candidate = new(*member)
	holdMessages(c, func(m *raftpb.Message) bool {
		return m.GetType() == raftpb.MsgPreVote && (*candidate == nil || !isSentBy(m, *candidate))
	})
	return candidate
}

func holdVoteRequests(c *cluster, candidate *member, voters ...*member) (release func(func(*raftpb.Message) bool)) {
	return holdMessages(c, func(m *raftpb.Message) bool {
		return m.GetType() == raftpb.MsgVote && isSentBy(m, candidate) && isSentTo(m, voters...)
	})
}

// trackVoteRequests returns the last term for which each member has requested votes. It must be called before
// holdVoteRequests, which would hide messages from it.
func trackVoteRequests(c *cluster) (requestedTerms map[uint64]uint64) {
	requestedTerms = map[uint64]uint64{}
	holdMessages(c, func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgVote {
			requestedTerms[m.GetFrom()] = m.GetTerm()
		}
		return false
	})
	return requestedTerms
}

// X votes for one candidate in a term that no reporter has reached, and is rolled back. If the fence were that term,
// X would vote in it again, for the other candidate.
func TestScenarioFenceIsAboveUnreportedCampaign(t *testing.T) {
	runScenario(t, 7, func(c *cluster, members []*member) {
		useLowLatency(c)
		restored, first, second, reporters := members[1], members[2], members[3], append(slices.Clone(members[4:]), members[0])
		restore := c.copyDisk(restored)
		stopClients(c)
		term, candidate, requestedTerms := getTerm(restored)+1, restrictCampaigns(c), trackVoteRequests(c)
		disconnectMembers(c, []*member{first}, []*member{second})
		releaseFirstVote := holdVoteRequests(c, first, restored)
		releaseFirst, releaseSecond := holdVoteRequests(c, first, reporters...), holdVoteRequests(c, second, members...)
		members[0].kill()
		members[0].start()
		for _, *candidate = range []*member{first, second} {
			requireCondition(c, "the campaign starts", func() bool { return requestedTerms[(*candidate).raftID] == term })
			freezeMember(*candidate, freezeDuration)
		}
		releaseFirstVote(matchAll)
		c.runFor(100 * time.Millisecond)
		restore()
		c.runFor(time.Second)
		releaseFirst(func(m *raftpb.Message) bool { return isSentTo(m, reporters[:2]...) })
		releaseSecond(func(m *raftpb.Message) bool { return !isSentTo(m, reporters[:2]...) })
		c.runFor(freezeDuration)
	})
}

// A candidate wins many pre-votes while its vote requests are delayed. X votes for it and is rolled back. If the
// pre-votes had left the others' terms unchanged, the fence would be below that campaign, which could still win.
func TestScenarioPreVotesBoundUnreportedCampaign(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		useLowLatency(c)
		restored, delayed, lateVoter, successor := members[1], members[2], members[3], members[4]
		restore := c.copyDisk(restored)
		stopClients(c)
		term, candidate, requestedTerms := getTerm(delayed)+5, restrictCampaigns(c), trackVoteRequests(c)
		isLastCampaign := func(m *raftpb.Message) bool { return m.GetTerm() == term }
		releaseFirstVote, releaseLateVote := holdVoteRequests(c, delayed, restored), holdVoteRequests(c, delayed, lateVoter)
		holdVoteRequests(c, delayed, members...)
		*candidate = delayed
		members[0].kill()
		members[0].start()
		requireCondition(c, "the last campaign starts", func() bool { return requestedTerms[delayed.raftID] == term })
		freezeMember(delayed, freezeDuration)
		releaseFirstVote(isLastCampaign)
		c.runFor(100 * time.Millisecond)
		restore()
		c.runFor(500 * time.Millisecond)
		*candidate = successor
		disconnectMembers(c, []*member{successor}, []*member{delayed, lateVoter})
		requireWrite(c, requireLeader(c, successor))
		releaseLateVote(isLastCampaign)
		requireNoLeader(c, delayed)
	})
}

// The cluster grows from three voters to five while its first leader is frozen. X is rolled back to that leader's
// term. The two are a quorum of the three, and no member of the quorum that commits X's barrier is needed for it.
func TestScenarioBarrierEndsTermOfDeposedLeader(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		useLowLatency(c)
		deposed, restored, successor := members[0], members[1], members[2]
		restore := c.copyDisk(restored)
		stopClients(c)
		// Only successor may campaign, so no idle entry may reach the other follower alone. This write postpones the next.
		requireWrite(c, successor)
		*restrictCampaigns(c) = successor
		reconnect := disconnectMembers(c, members[:1], members[1:2])
		disconnectMembers(c, members[:1], members[2:])
		freezeMember(deposed, freezeDuration)
		requireLeader(c, successor)
		for voterCount := 4; voterCount <= 5; voterCount++ {
			learner := requireNewMember(c, successor, true)
			disconnectMembers(c, members[:1], []*member{learner})
			c.promoteMember(successor, learner)
			requireCondition(c, "the promotion is applied", func() bool { return countVoters(learner) == voterCount })
		}
		requireWrite(c, successor)
		holdMessages(c, func(m *raftpb.Message) bool { return isSentTo(m, restored) && !isSentBy(m, deposed) })
		restore()
		c.runFor(deposed.pausedUntil - c.now)
		reconnect()
		p := deposed.process
		p.schedule(0, func() { c.workload.readCurrent(p, nil) })
		c.runFor(time.Second)
	})
}

// A leader asks for a snapshot and is deposed, and the snapshot comes from its successor's term. A member that kept
// following the deposed leader would send it writes that no later entry makes it resend.
func TestScenarioSnapshotEndsTermOfDeposedLeader(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		wiped, others := members[1], members[2:]
		isRequested := false
		release := holdMessages(c, func(m *raftpb.Message) bool {
			// The member ignores requests until the leader has answered its probe, which gives it a term.
			isRequested = isRequested || m.GetType() == raftpb.MsgSnap && wiped.process != nil && getTerm(wiped) == m.GetTerm()
			return (isRequested || m.GetType() == raftpb.MsgSnap) && isSentTo(m, wiped)
		})
		c.eraseDisk(wiped)
		requireCondition(c, "a snapshot is requested", func() bool { return isRequested })
		stopMembers(members[0])
		successor := requireLeader(c, others...)
		requireWrite(c, successor)
		term, index := getTerm(successor), successor.process.replica.GetConsensus().GetAppliedIndex()
		for _, m := range others {
			requireCondition(c, "a checkpoint is durable", func() bool { return m.process.replica.GetConsensus().RequestCheckpoint(index) })
		}
		holdMessages(c, func(m *raftpb.Message) bool { return isSentTo(m, wiped) })
		release(func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgSnap })
		requireCondition(c, "the snapshot is installed", func() bool { return wiped.process.lastStatus.AppliedIndex >= index })
		if getTerm(wiped) < term {
			c.reportViolation("member %d is in term %d with a snapshot of term %d", wiped.id, getTerm(wiped), term)
		}
	})
}

// The commit index on disk lacks the last write, and a sole voter answers ReadIndex as soon as it is elected.
func TestScenarioSoleVoterReadsRightAfterRestart(t *testing.T) {
	runScenario(t, 1, func(c *cluster, members []*member) {
		stopClients(c)
		requireWrite(c, members[0])
		restartMember(members[0])
		isAnswered := false
		c.workload.readCurrent(members[0].process, func() { isAnswered = true })
		requireCondition(c, "the read is answered", func() bool { return isAnswered })
	})
}

// X, Y and the leader hold a write. X and Y are rolled back, Y reports to X and catches up, and then the leader is
// rolled back and reports. No more than two had lost data at any time, but none of the three reports has the write.
func TestScenarioReportsOfSuccessiveLossesDoNotCover(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		useLowLatency(c)
		leader, x, y, stale := members[0], members[1], members[2], members[3:]
		restoreLeader, restoreX, restoreY := c.copyDisk(leader), c.copyDisk(x), c.copyDisk(y)
		stopClients(c)
		releaseEntries := holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && isSentTo(m, stale...) })
		requireWrite(c, leader)
		term, candidate := getTerm(leader), restrictCampaigns(c)
		leader.kill()
		leader.start()
		restoreY()
		y.restartAfter(longOutage)
		restoreX()
		requireCondition(c, "X has chosen a fence", func() bool { return x.process != nil && getTerm(x) > term })

		reconnectX, reconnectY := disconnectMembers(c, members[:1], members[1:2]), disconnectMembers(c, members[:1], members[2:3])
		y.startEarly()
		c.runFor(200 * time.Millisecond)
		freezeMember(x, freezeDuration)
		reconnectStale := disconnectMembers(c, members[1:2], stale)
		disconnectMembers(c, members[1:2], members[2:3])
		reconnectY()
		*candidate = leader
		requireCondition(c, "Y has caught up", func() bool { return !y.hasLostData })

		disconnectMembers(c, []*member{leader, y}, members[2:])
		restoreLeader()
		reconnectX()
		c.runFor(x.pausedUntil - c.now + 300*time.Millisecond)
		reconnectStale()
		releaseEntries(matchNone)
		*candidate = stale[0]
		requireNoLeader(c, stale...)
	})
}

// An operator takes the status of a member for the end of its recovery, so the next start must know of it too.
func TestScenarioPowerFailsWhenMemberReportsCompleteLog(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		wiped := members[2]
		c.eraseDisk(wiped)
		wiped.extraDiskLatency = 20 * time.Millisecond
		requireCondition(c, "the wiped member is trusted", func() bool { return !wiped.hasLostData })
		members[0].kill()
		stopMembers(members[1:]...)
		startMembers(members...)
		requireProgress(c, members...)
	})
}

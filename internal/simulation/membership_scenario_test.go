package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// Only the learner holds its promotion after a power loss. It cannot campaign, so its log must not be the floor.
func TestScenarioOnlyLearnerHoldsItsPromotion(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		learner := requireNewMember(c, members[0], true)
		stopClients(c)
		members[0].diskStalledUntil = c.now + 300*time.Millisecond
		reconnect := disconnectMembers(c, members[:1], members[1:])
		c.promoteMember(members[0], learner)
		c.runFor(150 * time.Millisecond)
		stopMembers(c.members...)
		reconnect()
		startMembers(c.members...)
		// After four seconds the floor is determined again, and can miss the learner's report by chance.
		c.workload.checkProgress(c.listCurrentMembers, 3*time.Second)
	})
}

// A write that follows a promotion reaches only the learner, which never hears that the promotion is committed. If
// the leader counted that acknowledgement and then lost its disk, the floor would leave out the only remaining copy.
func TestScenarioLearnerIsNotCountedBeforeItKnowsOfPromotion(t *testing.T) {
	runScenario(t, 2, func(c *cluster, members []*member) {
		leader, follower, learner := members[0], members[1], requireNewMember(c, members[0], true)
		stopClients(c)
		change := trackNextChange(c)
		releaseEntries := holdMessages(c, func(m *raftpb.Message) bool {
			return isSentTo(m, follower) && (change.hasLaterEntry(m) || change.isCommittedBy(m))
		})
		releaseAcknowledgements := holdMessages(c, func(m *raftpb.Message) bool { return isSentBy(m, follower) && m.GetType() == raftpb.MsgAppResp })
		c.promoteMember(leader, learner)
		c.runFor(time.Millisecond)
		startWrite(c, leader)
		c.runFor(150 * time.Millisecond)
		reconnect := disconnectMembers(c, members[:1], []*member{learner})
		releaseAcknowledgements(matchAll)
		requireCondition(c, "the promotion is applied", func() bool { return countVoters(leader) == 3 })
		c.runFor(150 * time.Millisecond)
		c.eraseDisk(leader)
		releaseEntries(matchNone)
		reconnect()
	})
}

// A, B and the leader commit a write and the leader's removal. C and D have neither, and with A they are a quorum of
// the five previous voters. So their reports must not suffice for A's recovery, although they cover the four new ones.
func TestScenarioRecoveryCoversVotersBeforeRemoval(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopClients(c)
		reconnect := disconnectMembers(c, members[:3], members[3:])
		requireWrite(c, members[0])
		c.removeMember(members[0], members[0])
		requireCondition(c, "the removal is applied", func() bool { return countVoters(members[0]) == 4 })
		stopMembers(members[2])
		c.eraseDisk(members[1])
		reconnect()
		requireNoLeader(c, members[3:]...)
	})
}

// The leader and A commit a write under the three previous voters, after B and the new voter have applied its
// promotion. These two cover the four new voters, and neither has the write.
func TestScenarioRecoveryCoversVotersBeforePromotion(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		leader, learner := members[0], requireNewMember(c, members[0], true)
		stopClients(c)
		change := trackNextChange(c)
		release := holdMessages(c, func(m *raftpb.Message) bool { return isSentTo(m, members[2], learner) && change.hasLaterEntry(m) })
		leader.applyStalledUntil = c.now + 300*time.Millisecond
		c.promoteMember(leader, learner)
		requireCondition(c, "the promotion is applied", func() bool { return countVoters(learner) == 4 })
		requireWrite(c, members[1])
		stopMembers(leader)
		c.eraseDisk(members[1])
		release(matchNone)
		requireNoLeader(c, members[2], learner)
	})
}

// The new voter has the longest log, so it refuses every vote, and it does not know that its promotion is committed.
// With one of four voters down, only it can be elected.
func TestScenarioNewVoterLearnsOfPromotionWithoutLeader(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		leader, successor, learner := members[0], members[1], requireNewMember(c, members[0], true)
		stopClients(c)
		change := trackNextChange(c)
		release := holdMessages(c, func(m *raftpb.Message) bool {
			if isSentBy(m, successor) {
				return change.hasLaterEntry(m) && !isSentTo(m, learner)
			}
			return change.hasLaterEntry(m) || m.GetType() == raftpb.MsgPreVote || isSentTo(m, successor, learner) && change.isCommittedBy(m)
		})
		c.promoteMember(leader, learner)
		requireCondition(c, "the promotion is applied", func() bool { return countVoters(leader) == 4 && countVoters(members[2]) == 4 })
		c.runFor(100 * time.Millisecond)
		leader.kill()
		leader.start()
		requireLeader(c, successor)
		c.runFor(100 * time.Millisecond)
		stopMembers(successor)
		release(matchNone)
		requireProgress(c, leader, members[2], learner)
	})
}

// The member answers heartbeats, and the leader's match index for it dates from before the loss of its disk.
func TestScenarioMemberWithoutDataCountsForNoChange(t *testing.T) {
	for _, operation := range []membership.Operation{membership.OperationPromote, membership.OperationRemove} {
		t.Run(string(operation), func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				leader, wiped, target, expected := members[0], members[1], members[2], membership.ErrQuorumEndangered
				if operation == membership.OperationPromote {
					wiped = requireNewMember(c, leader, true)
					target, expected = wiped, membership.ErrLearnerBehind
				}
				holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgSnap })
				c.runFor(time.Second)
				c.eraseDisk(wiped)
				requireCondition(c, "the member follows the leader", func() bool {
					return wiped.process != nil && wiped.process.lastStatus.LeaderID == leader.raftID
				})
				c.runFor(200 * time.Millisecond)
				p, answer := leader.process, context.DeadlineExceeded
				change := membership.Change{Operation: operation, Member: membership.Member{ID: target.raftID}}
				p.schedule(0, func() { p.replica.GetConsensus().ProposeChange(nil, change, func(err error) { answer = err }) })
				c.runFor(time.Second)
				if !errors.Is(answer, expected) {
					c.reportViolation("the change returned %v, expected a refusal: %v", answer, expected)
				}
			})
		})
	}
}

func requireExitAsRemoved(c *cluster, m *member) {
	if !c.runUntil(recoveryTimeout, func() bool { return m.downUntil == never }) {
		c.reportViolation("the removed member has not stopped")
	}
}

// The removed member knows only one of the three voters that remain.
func TestScenarioRemovedMemberStopsAfterFurtherChanges(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		leader, removed := members[0], members[1]
		requireRemoval := func(m *member) {
			c.removeMember(leader, m)
			requireCondition(c, "the removal is applied", func() bool { return !c.isMember(m) })
		}
		stopMembers(removed)
		requireRemoval(removed)
		for range 2 {
			requireNewMember(c, leader, false)
		}
		requireRemoval(members[2])
		startMembers(removed)
		requireExitAsRemoved(c, removed)
	})
}

func TestScenarioRemovedNewMemberStopsWhileVoterIsDown(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopMembers(members[2])
		learner := c.addNewMember(members[0], true)
		holdMessages(c, func(m *raftpb.Message) bool { return isSentTo(m, learner) })
		requireCondition(c, "the replica is open", func() bool { return learner.process != nil })
		c.removeMember(members[0], learner)
		requireExitAsRemoved(c, learner)
	})
}

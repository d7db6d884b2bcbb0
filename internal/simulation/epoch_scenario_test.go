package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// giveUpMember loses lost, erases wiped, and continues from the data of survivor.
func giveUpMember(c *cluster, lost, wiped, survivor *member) {
	c.loseMember(lost)
	wiped.kill()
	wiped.eraseData()
	wiped.hasLostData = true
	startMembers(wiped, survivor)
	requireAdvice(c, wiped, lossAdvice)
	c.attestDisks(true)
	requireLossAttestation(c, wiped)
	requireProgress(c, wiped, survivor)
}

func startLostMember(m *member) {
	m.downUntil = 0
	restartMember(m)
}

// writeWithoutCommitNotice keeps every entry after the next write from the other members, so that no notice of it is committed.
func writeWithoutCommitNotice(c *cluster, leader *member) {
	stopClients(c)
	requireWrite(c, leader)
	lastIndex := leader.process.replica.GetConsensus().GetAppliedIndex()
	term := getTerm(leader)
	holdMessages(c, func(message *raftpb.Message) bool {
		return message.GetTerm() == term && slices.ContainsFunc(message.GetEntries(), func(e *raftpb.Entry) bool { return e.GetIndex() > lastIndex })
	})
	c.runFor(100 * time.Millisecond)
}

func TestScenarioJumpKeepsRevisionThatFollowerHasPublished(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		writeWithoutCommitNotice(c, members[0])
		giveUpMember(c, members[0], members[1], members[2])
		require.Equal(t, c.history.observedRevision, c.history.publishedRevision)
	})
}

// The voter that leads the new epoch has the write, and has not learned of its commit.
func TestScenarioJumpKeepsRevisionThatLearnerHasPublished(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		learner, survivor := requireNewMember(c, members[0], true), members[2]
		stopClients(c)
		commitIndex, term := members[0].process.replica.GetConsensus().GetAppliedIndex(), getTerm(survivor)
		holdMessages(c, func(message *raftpb.Message) bool {
			entries := message.GetEntries()
			hasLaterEntry := len(entries) > 0 && c.history.observedRevision > int64(survivor.process.getStore().GetRevision())
			return message.GetTerm() == term && (hasLaterEntry || isSentTo(message, survivor) && len(entries) == 0 && message.GetCommit() > commitIndex)
		})
		requireWrite(c, members[0])
		c.runFor(20 * time.Millisecond)
		require.Greater(t, learner.process.getStore().GetRevision(), survivor.process.getStore().GetRevision())
		giveUpMember(c, members[0], members[1], survivor)
		require.Equal(t, c.history.observedRevision, c.history.publishedRevision)
	})
}

// This test is expected to fail: see journal/bugs/jump-renumbers-published-write.md.
func TestJumpKeepsRevisionThatCrashedSurvivorHasPublished(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		writeWithoutCommitNotice(c, members[0])
		survivor := members[2]
		publishedRevision := survivor.process.getStore().GetRevision()
		stopMembers(members...)
		giveUpMember(c, members[0], members[1], survivor)
		if c.history.publishedRevision < int64(publishedRevision) {
			t.Skip("expected failure: a survivor that crashes before it has stored a commit index forgets what it has published")
		}
	})
	require.Fail(t, "the expected failure did not occur: remove the skip, and the known issue")
}

// giveUpEntries leaves the first of three voters with 200 committed entries that the others have given up.
func giveUpEntries(c *cluster, members []*member, changeMembers func()) {
	stopClients(c)
	killMembers(members[2])
	for range 200 {
		members[0].process.schedule(0, func() {
			members[0].process.replica.GetConsensus().Propose(mvcc.EncodeCommitNotice(0), func(any, error) {})
		})
		c.runFor(10 * time.Millisecond)
	}
	changeMembers()
	giveUpMember(c, members[0], members[1], members[2])
}

func TestScenarioGivenUpEntriesCountAsNoCopy(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		giveUpEntries(c, members, func() {})
		c.network.emptiesProbes = true
		startLostMember(members[0])
		c.runFor(time.Second)
		members[1].logStalledUntil = c.now + 300*time.Millisecond
		requireWrite(c, members[2])
		requireCondition(c, "the returning member has stopped", func() bool { return c.counts["exit with entries that were given up"] > 0 })
		c.loseMember(members[0])
	})
}

func TestScenarioGivenUpSnapshotIsRefused(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		giveUpEntries(c, members, func() {})
		learner := requireNewMember(c, members[2], true)
		disconnectMembers(c, members[:1], members[1:])
		disconnectMembers(c, members[1:2], []*member{learner})
		startLostMember(members[0])
		c.runFor(time.Second)
		transferCount := c.counts["snapshot transfer"]
		c.eraseDisk(learner)
		requireProgress(c, learner)
		requireCondition(c, "two members have sent a snapshot", func() bool { return c.counts["snapshot transfer"] > transferCount+1 })
		c.loseMember(members[0])
	})
}

func TestScenarioGivenUpAdditionBlocksNoRestart(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		giveUpEntries(c, members, func() { c.loseMember(requireNewMember(c, members[0], true)) })
		c.restartAllMembers()
	})
}

func TestScenarioGivenUpRemovalStopsNoSurvivor(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		lost, wiped, survivor := members[0], members[1], members[2]
		killMembers(survivor)
		c.removeMember(lost, survivor)
		c.runFor(time.Second)
		require.False(t, c.isMember(survivor))
		giveUpMember(c, lost, wiped, survivor)
		// The leader would stop the returning member before that has answered the survivor.
		disconnectMembers(c, members[:1], members[1:2])
		startLostMember(lost)
		c.runFor(2 * time.Second)
		c.loseMember(lost)
		requireProgress(c, wiped, survivor)
	})
}

// The empty survivor first reaches only the returning member, which knows of no attestation.
func TestScenarioGivenUpRemovalStopsNoEmptySurvivor(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		lost, wiped, survivor := members[0], members[1], members[2]
		killMembers(survivor)
		c.removeMember(lost, survivor)
		c.runFor(time.Second)
		giveUpMember(c, lost, wiped, survivor)
		disconnectMembers(c, members[:1], members[1:2])
		c.faults.leavingIDs = nil
		c.eraseDisk(survivor)
		requireCondition(c, "the empty survivor has its id", func() bool { return survivor.process != nil })
		reconnect := disconnectMembers(c, members[1:2], members[2:])
		startLostMember(lost)
		requireCondition(c, "the survivor is told of its removal", func() bool { return survivor.process == nil })
		c.loseMember(lost)
		reconnect()
	})
}

// The lost members have replaced the survivor, so two of them are a quorum of their own.
func TestScenarioGivenUpQuorumElectsNoLeader(t *testing.T) {
	for name, isElectedBeforeContact := range map[string]bool{"with contact": false, "elected before the contact": true} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, 3, func(c *cluster, members []*member) {
				wiped, survivor, givenUp := members[1], members[2], giveUpQuorum(c, members)
				reconnect := disconnectMembers(c, givenUp, members[1:])
				// Without a commit, their leader serves no client meanwhile.
				release := holdMessages(c, func(message *raftpb.Message) bool {
					return message.GetType() == raftpb.MsgAppResp && isSentBy(message, givenUp...)
				})
				if !isElectedBeforeContact {
					reconnect()
				}
				electionCount := len(c.leaders)
				for _, m := range givenUp {
					startLostMember(m)
				}
				if isElectedBeforeContact {
					c.runFor(3 * time.Second)
					c.attestDisks(true)
					requireCondition(c, "the given-up voters elect a leader", func() bool { return len(c.leaders) > electionCount })
					reconnect()
				}
				c.runFor(3 * time.Second)
				release(matchNone)
				c.attestDisks(true)
				requireNoElection(c)
				// They keep that knowledge when they start alone.
				disconnectMembers(c, givenUp, members[1:])
				for _, m := range givenUp {
					startLostMember(m)
				}
				requireNoElection(c)
				for _, m := range givenUp {
					c.loseMember(m)
				}
				requireProgress(c, wiped, survivor)
			})
		})
	}
}

// The second attestation gives up the whole first epoch, of which none of its members knows.
func TestScenarioSecondLossReusesNoTerm(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		first, wiped, second := members[0], members[1], members[2]
		giveUpMember(c, first, wiped, second)
		givenUpTerm := getTerm(second)
		c.loseMember(second)
		wiped.kill()
		wiped.eraseData()
		wiped.hasLostData, first.isLost, first.downUntil = true, false, 0
		startMembers(wiped, first)
		requireAdvice(c, wiped, lossAdvice)
		c.attestDisks(true)
		requireLossAttestation(c, wiped)
		requireProgress(c, wiped, first)
		require.Greater(t, getTerm(first), givenUpTerm)
		startLostMember(second)
		node := second.process.replica.GetConsensus()
		requireCondition(c, "the returning member stops", func() bool { return errors.Is(node.GetFailure(), consensus.ErrLogAbandoned) })
		c.loseMember(second)
	})
}

// giveUpQuorum returns two given-up voters that are a majority of a membership which the survivors never had.
func giveUpQuorum(c *cluster, members []*member) (givenUp []*member) {
	stopClients(c)
	lost, wiped, survivor := members[0], members[1], members[2]
	killMembers(survivor)
	c.removeMember(lost, survivor)
	c.runFor(time.Second)
	added := requireLearners(c, lost, 1)
	requirePromotions(c, lost, added)
	givenUp = []*member{lost, added[0]}
	c.loseMember(added[0])
	giveUpMember(c, lost, wiped, survivor)
	requireWrite(c, survivor)
	return givenUp
}

// This test is expected to fail: see journal/bugs/given-up-member-affects-others.md.
func TestDisconnectedGivenUpQuorumDoesNotServe(t *testing.T) {
	c := newCluster(0, getTraceWriter())
	err := c.runScenario(func() {
		c.foundCluster(3)
		requireProgress(c, c.members...)
		members := listMembersLeaderFirst(c)
		givenUp := giveUpQuorum(c, members)
		disconnectMembers(c, givenUp, members[1:])
		for _, m := range givenUp {
			startLostMember(m)
		}
		c.runFor(3 * time.Second)
		c.attestDisks(true)
		c.runFor(3 * time.Second)
	})
	require.ErrorContains(t, err, "was given up, and serves", "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: given-up voters that no survivor reaches cannot know of the attestation")
}

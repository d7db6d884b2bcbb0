package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// runMembershipScenario runs scenario without clients, on a cluster that keeps its log.
func runMembershipScenario(t *testing.T, voterCount int, scenario func(c *cluster, members []*member)) {
	runFoundingScenario(t, voterCount, func(c *cluster) {
		c.retainedLogBytes, c.retention = 16<<20, time.Hour
		useLowLatency(c)
		c.growCluster(voterCount)
		requireLeader(c, c.members...)
		scenario(c, listMembersLeaderFirst(c))
	})
}

// copyDisks returns a function that kills members and puts their current disks back.
func copyDisks(c *cluster, members ...*member) (restore func()) {
	var restoreActions []func()
	for _, m := range members {
		image := m.disk.CopyImage()
		restoreActions = append(restoreActions, func() {
			c.loseData(m, c.countStableVoters(), "rollback", func() { m.disk.RestoreImage(image) })
			requireCondition(c, "the loss is within the fault model", func() bool { return m.hasLostData })
		})
	}
	return func() {
		for _, restoreDisk := range restoreActions {
			restoreDisk()
		}
	}
}

func requireLearners(c *cluster, leader *member, learnerCount int) (learners []*member) {
	for range learnerCount {
		learners = append(learners, requireNewMember(c, leader, true))
	}
	return learners
}

func requirePromotions(c *cluster, leader *member, learners []*member) {
	for _, m := range learners {
		c.runFor(500 * time.Millisecond)
		c.promoteMember(leader, m)
		requireCondition(c, "the promotion is complete", func() bool {
			return c.membership.IsVoter(m.raftID) && len(c.membership.PreviousVoterIDs) == 0
		})
	}
}

func TestScenarioOldCopiesCannotHideReplacementOfVoters(t *testing.T) {
	for name, replacedCount := range map[string]int{"one voter": 1, "two voters": 2} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, 5, func(c *cluster, members []*member) {
				leader, staleMembers := members[0], members[:3]
				restore := copyDisks(c, members[:2]...)
				for _, m := range members[5-replacedCount:] {
					requireRemoval(c, leader, m)
				}
				learners := requireLearners(c, leader, replacedCount)
				release := holdMessages(c, func(message *raftpb.Message) bool {
					return isSentTo(message, members[2]) && len(message.GetEntries()) > 0
				})
				requirePromotions(c, leader, learners)
				others := slices.Concat(learners, members[3:5-replacedCount])
				requireWrite(c, leader)
				reconnect := disconnectMembers(c, staleMembers, others)
				restore()
				release(matchNone)
				startMembers(members[:2]...)
				c.runFor(4 * time.Second)
				require.False(t, leader.process.lastStatus.IsTrusted)
				reconnect()
			})
		})
	}
}

func TestScenarioCatchUpStopsWhereVotersWereFewer(t *testing.T) {
	for name, replacedCount := range map[string]int{"two voters": 1, "one voter": 2} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, 3, func(c *cluster, members []*member) {
				restored := members[0]
				learners := requireLearners(c, restored, replacedCount)
				// The others keep their logs for this learner.
				stopMembers(requireNewMember(c, restored, true))
				requireWrite(c, restored)
				restore := copyDisks(c, restored)
				for _, m := range members[3-replacedCount:] {
					requireRemoval(c, restored, m)
				}
				requireWrite(c, restored)
				smallestIndex := restored.process.replica.GetConsensus().GetAppliedIndex()
				// These entries keep the promotions out of the messages that have the removals.
				for range 3 {
					appendLargeEntry(c, restored, 700<<10)
				}
				beforeGrowthIndex := restored.process.replica.GetConsensus().GetAppliedIndex()
				requirePromotions(c, restored, learners)
				others := slices.Concat(learners, members[1:3-replacedCount])
				requireWrite(c, restored)
				release := holdMessages(c, func(message *raftpb.Message) bool {
					return isSentTo(message, restored) &&
						slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return entry.GetIndex() == beforeGrowthIndex+1 })
				})
				restore()
				startMembers(restored)
				requireCondition(c, "the removals are applied again", func() bool {
					return restored.process != nil && restored.process.replica.GetConsensus().GetAppliedIndex() >= smallestIndex
				})
				c.runFor(100 * time.Millisecond)
				reconnect := disconnectMembers(c, []*member{restored}, others)
				restartMember(restored)
				c.runFor(4 * time.Second)
				require.Equal(t, 3-replacedCount, countVoters(restored))
				require.False(t, restored.process.lastStatus.IsTrusted)
				release(matchNone)
				reconnect()
			})
		})
	}
}

func TestScenarioLostLogsCannotHideGrowth(t *testing.T) {
	for name, addedCount := range map[string]int{"from two to three": 1, "from three to five": 2} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, addedCount+1, func(c *cluster, members []*member) {
				leader, damaged, lagging := members[0], members[:addedCount], members[2:]
				learners := requireLearners(c, leader, addedCount)
				// The storage returns to a checkpoint from before the growth.
				restore := copyDisks(c, damaged...)
				release := holdMessages(c, func(message *raftpb.Message) bool {
					return isSentTo(message, lagging...) && len(message.GetEntries()) > 0
				})
				requirePromotions(c, leader, learners)
				others := slices.Concat(learners, members[addedCount:2])
				requireWrite(c, leader)
				reconnect := disconnectMembers(c, slices.Concat(damaged, lagging), others)
				restore()
				for _, m := range damaged {
					require.NoError(t, m.disk.Remove(dataDirectory+"/replica/log"))
				}
				release(matchNone)
				for range 2 {
					for _, m := range damaged {
						restartMember(m)
					}
					c.runFor(4 * time.Second)
					require.False(t, leader.process.lastStatus.IsTrusted)
				}
				reconnect()
			})
		})
	}
}

// Every voter takes part in each addition, so a rule that requires that would not let these five members resume.
func TestScenarioRemovedVotersAndEmptyDiskCannotHideGrowth(t *testing.T) {
	runMembershipScenario(t, 5, func(c *cluster, members []*member) {
		leader, restored, erased, removed := members[0], members[:2], members[2], members[3:]
		restore, systemImage := copyDisks(c, restored...), memfs.New(0).CopyImage()
		stopMembers(removed...)
		for _, m := range removed {
			c.runFor(time.Second)
			c.removeMember(leader, m)
			requireCondition(c, "the removal is complete", func() bool { return !c.isMember(m) && len(c.membership.PreviousVoterIDs) == 0 })
		}
		added := requireLearners(c, leader, 4)
		requirePromotions(c, leader, added)
		requireWrite(c, leader)
		stopMembers(c.members...)
		restore()
		c.eraseDisk(erased)
		for _, m := range members[:3] {
			m.systemDisk.RestoreImage(systemImage)
		}
		startMembers(members...)
		requireNoElection(c)
	})
}

package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/absence"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// writeWithoutLastMember leaves a write on only the first two of three voters, and stops all three.
func writeWithoutLastMember(c *cluster, members []*member) {
	stopClients(c)
	members[2].kill()
	members[2].restartAfter(longOutage)
	requireProgress(c, members[:2]...)
	stopMembers(members[:2]...)
}

func requireAdvice(c *cluster, m *member, advice string) {
	requireCondition(c, "the status advises "+advice, func() bool { return m.hasAdvice(advice) })
}

func requireNoDiskAttestation(c *cluster, m *member) {
	c.runFor(3 * time.Second)
	if m.hasAdvice(diskAdvice) || m.process.replica.GetConsensus().Attest(true, false) == nil {
		c.reportViolation("member %d has lost data, and advises or accepts the attestation of its disk", m.id)
	}
}

func TestScenarioDamagedLogCannotBeAttested(t *testing.T) {
	for name, damageLog := range map[string]func(*cluster, *member){
		"whole": (*cluster).eraseLog, "tail": (*cluster).eraseLogTail,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(c *cluster, members []*member) {
				writeWithoutLastMember(c, members)
				damageLog(c, members[1])
				startMembers(members[1:]...)
				requireNoDiskAttestation(c, members[1])
				// The first start has repaired the end of the log.
				restartMember(members[1])
				requireNoDiskAttestation(c, members[1])
				damageLog(c, members[1])
				startMembers(members[1])
				requireNoDiskAttestation(c, members[1])
			})
		})
	}
}

func TestScenarioIncompleteCatchUpCannotBeAttested(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		wiped := members[1]
		c.eraseDisk(wiped)
		stopMembers(wiped)
		// A new term forgets the position of the wiped member, so that an older snapshot suffices.
		restartMember(members[0])
		requireProgress(c, members[0], members[2])
		hasState := func() bool { return wiped.process != nil && wiped.process.lastStatus.AppliedIndex > 0 }
		holdMessages(c, func(message *raftpb.Message) bool {
			return isSentTo(message, wiped) && len(message.GetEntries()) > 0 && hasState()
		})
		startMembers(wiped)
		requireCondition(c, "a snapshot is installed", hasState)
		if !wiped.process.lastStatus.IsTrusted {
			stopMembers(members...)
			startMembers(wiped)
			requireNoDiskAttestation(c, wiped)
		}
	})
}

// loseAcknowledgedWrite erases the second of three voters, and waits until it advises to give up the stopped first one.
func loseAcknowledgedWrite(c *cluster, members []*member, expectedAdvice string) {
	writeWithoutLastMember(c, members)
	c.eraseDisk(members[1])
	c.loseMember(members[0])
	startMembers(members[1:3]...)
	requireAdvice(c, members[1], expectedAdvice)
}

func TestScenarioRevisionJumpsAfterLossDespiteRestart(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		loseAcknowledgedWrite(c, members, lossAdvice)
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
		})
		requireLossAttestation(c, members[1])
		requireCondition(c, "a leader is elected", func() bool { return members[2].process.lastStatus.LeaderID != 0 })
		c.runFor(200 * time.Millisecond)
		require.Zero(t, c.history.jumpRevision)
		restartMember(members[2])
		release(matchNone)
		requireProgress(c, members[1:]...)
		require.Greater(t, c.history.jumpRevision, wallClockEpoch.UnixMicro())
	})
}

func TestScenarioRemovalIsLostWithAttestedMembers(t *testing.T) {
	runMembershipScenario(t, 7, func(c *cluster, members []*member) {
		stopClients(c)
		removed, lost, wiped, outdated := members[0], members[1:3], members[3:5], members[5:]
		stopMembers(outdated...)
		c.removeMember(removed, removed)
		requireCondition(c, "the removed member exits", func() bool { return removed.downUntil == never })
		stopMembers(wiped...)
		for index := range lost {
			c.eraseDisk(wiped[index])
			c.loseMember(lost[index])
		}
		startMembers(members[3:]...)
		for _, m := range members[3:] {
			requireAdvice(c, m, lossAdvice)
		}
		for _, m := range members[3:] {
			requireLossAttestation(c, m)
		}
		requireProgress(c, members[3:]...)
		c.runFor(2 * absence.Timeout)
		require.Contains(t, c.membership.AbsentIDs, removed.raftID)
		require.Nil(t, removed.process)
	})
}

func TestScenarioReturningLostMemberKeepsItsEntries(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		loseAcknowledgedWrite(c, members, lossAdvice)
		requireLossAttestation(c, members[1])
		requireProgress(c, members[1:]...)
		returning := members[0]
		returning.downUntil = 0
		restartMember(returning)
		node := returning.process.replica.GetConsensus()
		requireCondition(c, "the returning member stops", func() bool { return errors.Is(node.GetFailure(), consensus.ErrLogAbandoned) })
		c.loseMember(returning)
	})
}

func TestScenarioLossIsRefusedWhileLearnerHasTheWrites(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		requireNewMember(c, members[0], true)
		loseAcknowledgedWrite(c, members, rescueAdvice)
		require.ErrorContains(t, members[1].process.replica.GetConsensus().Attest(false, true), "that is no voter has entries")
		members[0].downUntil, members[0].isLost = 0, false
	})
}

// Only the second survivor has the write, and it is cut off right after the attestation.
func TestScenarioLossCoversNoMemberThatFailsLater(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		stopClients(c)
		stopMembers(members[3:]...)
		requireProgress(c, members[:3]...)
		stopMembers(members[:3]...)
		c.eraseDisk(members[1])
		c.loseMember(members[0])
		startMembers(members[1:]...)
		requireAdvice(c, members[1], lossAdvice)
		disconnectMembers(c, members[2:3], members)
		requireLossAttestation(c, members[1])
		c.runFor(time.Second)
		c.attestDisks(true)
		requireNoLeader(c, members[3:]...)
	})
}

// supersedeEntryOfLeader leaves the first of three voters running with an uncommitted write. The others acknowledge a
// write of the same key at that revision, and lose it.
func supersedeEntryOfLeader(c *cluster, members []*member) (isAcknowledged *bool) {
	stopClients(c)
	survivor, lost, wiped := members[0], members[1], members[2]
	reconnect := disconnectMembers(c, members[:1], members[1:])
	isAcknowledged = startWrite(c, survivor)
	requireWrite(c, requireLeader(c, lost, wiped))
	c.loseMember(lost)
	c.eraseDisk(wiped)
	startMembers(wiped)
	reconnect()
	requireAdvice(c, wiped, lossAdvice)
	return isAcknowledged
}

func TestScenarioSupersededEntriesOfSurvivorReuseNoRevision(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		isAcknowledged := supersedeEntryOfLeader(c, members)
		requireLossAttestation(c, members[2])
		requireProgress(c, members[0], members[2])
		require.Len(t, c.history.supersededChanges, 1)
		require.False(t, *isAcknowledged)
	})
}

func TestScenarioSupersededEntriesAreInvisibleBeforeJump(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		survivor, wiped := members[0], members[2]
		supersedeEntryOfLeader(c, members)
		client := &watcher{cluster: c, nextRevision: int64(survivor.process.getStore().GetRevision())}
		c.workload.watchers = append(c.workload.watchers, client)
		client.resumeStream(survivor.process)
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
				return rejoin.GetEpoch(entry.GetTerm()) > 0 && len(entry.GetData()) > 0
			}) && len(c.history.supersededChanges) > 0
		})
		requireLossAttestation(c, wiped)
		requireCondition(c, "the superseded entry is applied", func() bool { return len(c.history.supersededChanges) > 0 })
		c.runFor(100 * time.Millisecond)
		require.Zero(t, c.history.jumpRevision)
		require.NotZero(t, c.workload.readKeys(survivor.process, "", 0))

		node := survivor.process.replica.GetConsensus()
		requireCondition(c, "a checkpoint holds that entry", func() bool { return node.RequestCheckpoint(node.GetAppliedIndex()) })
		restartMember(survivor)
		c.runFor(time.Second)
		require.False(t, survivor.process.replica.GetStatus().IsServing)
		release(matchNone)
		requireProgress(c, survivor, wiped)
	})
}

// The rebooted member takes its floor from an uncommitted entry, whose only copy is then lost.
func TestScenarioIntactDiskBelowLostFloorCanBeAttested(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		stopClients(c)
		damaged, rebooted := members[0], members[2]
		stopMembers(rebooted)
		release := holdMessages(c, func(message *raftpb.Message) bool {
			return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgPreVote
		})
		startWrite(c, damaged)
		c.runFor(200 * time.Millisecond)
		restartMember(damaged)
		startMembers(rebooted)
		c.runFor(2 * time.Second)
		c.eraseLog(damaged)
		startMembers(damaged)
		release(matchNone)
		c.runFor(10 * time.Second) // While all voters answer, the advice waits that long.
		requireAdvice(c, rebooted, diskAdvice)
		c.attestDisks(false)
		requireProgress(c, members...)
		require.Zero(t, c.history.jumpRevision)
	})
}

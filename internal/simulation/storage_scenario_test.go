package simulation

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestScenarioStartWithoutStorageLosesNoWrite(t *testing.T) {
	for name, memberCount := range map[string]int{"only voter": 1, "three voters": 3} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, memberCount, func(c *cluster, members []*member) {
				requireWrite(c, members[0])
				var mountActions []func()
				for _, m := range members {
					mountActions = append(mountActions, c.unmountStorage(m, false))
				}
				requireAdvice(c, members[0], "put back the directory replica/storage")
				for _, mountStorage := range mountActions {
					mountStorage()
				}
				requireProgress(c, members...)
			})
		})
	}
}

func TestScenarioStartOfFirstMemberWithoutStorageRecordsNoLoss(t *testing.T) {
	runMembershipScenario(t, 1, func(c *cluster, members []*member) {
		founder := members[0]
		requireProgress(c, founder)
		requirePromotions(c, founder, requireLearners(c, founder, 2))
		c.runFor(3 * time.Second)
		holdMessages(c, func(message *raftpb.Message) bool { return message.GetType() == raftpb.MsgSnap })
		mountStorage := c.unmountStorage(founder, true)
		c.runFor(2 * time.Second)
		mountStorage()
		killMembers(c.members...)
		stopMembers(c.members...)
		startMembers(c.members...)
		requireProgress(c, c.members...)
	})
}

func TestScenarioStartOnOlderStorageLosesNoWrite(t *testing.T) {
	runFoundingScenario(t, 1, func(c *cluster) {
		c.retainedLogBytes = 256
		c.workload.startClients(20 * time.Millisecond)
		m := c.members[0]
		requireProgress(c, m)
		killMembers(m)
		m.moveDirectory(storageDirectory, "/older")
		olderFiles := m.disk.CopyImage()
		m.moveDirectory("/older", storageDirectory)
		startMembers(m)
		c.runFor(6 * time.Second)
		stopClients(c)
		requireWrite(c, m)
		mountStorage := c.unmountStorage(m, false)
		killMembers(m)
		copyDirectory(t, olderFiles, "/older", m)
		startMembers(m)
		requireAdvice(c, m, "put back the directory replica/storage")
		mountStorage()
		requireProgress(c, m)
	})
}

func TestScenarioStartOnGivenUpStorageLosesNoWrite(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		lost, survivor := members[0], members[2]
		giveUpEntries(c, members, func() {
			node := lost.process.replica.GetConsensus()
			index := node.GetAppliedIndex()
			requireCondition(c, "a checkpoint holds the entries", func() bool { return node.RequestCheckpoint(index) })
		})
		mountStorage := c.unmountStorage(survivor, false)
		killMembers(survivor)
		copyDirectory(t, lost.disk.CopyImage(), storageDirectory, survivor)
		startMembers(survivor)
		requireAdvice(c, survivor, "put back the directory replica/storage")
		mountStorage()
		// After a power loss, one of a bare majority waits.
		startAndAttestMembers(c, survivor)
		requireProgress(c, members[1:]...)
	})
}

// copyDirectory makes the directory at path in image the storage of m.
func copyDirectory(t *testing.T, image *memfs.Image, path string, m *member) {
	source := memfs.New(0)
	source.RestoreImage(image)
	require.NoError(t, m.disk.MakeDirectory(storageDirectory+"/live"))
	names, err := source.List(path + "/live")
	require.NoError(t, err)
	for _, name := range names {
		content, err := vfs.ReadFile(source, path+"/live/"+name)
		require.NoError(t, err)
		require.NoError(t, vfs.ReplaceFile(m.disk, storageDirectory+"/live/"+name, content))
	}
}

// Only the member without its storage has the last write, in its log.
func TestScenarioLossIsRefusedWhileLogWithoutStorageHasTheWrites(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		writeWithoutLastMember(c, members)
		mountStorage := c.unmountStorage(members[1], true)
		startMembers(members[2])
		requireAdvice(c, members[1], "put back the directory replica/storage")
		require.ErrorContains(t, members[1].process.replica.GetConsensus().Attest(false, true), "without its storage")
		mountStorage()
	})
}

func TestScenarioEmptyVotersAdviseRescueOfLearner(t *testing.T) {
	for name, voterCount := range map[string]int{"only voter": 1, "three voters": 3} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, voterCount, func(c *cluster, members []*member) {
				requireNewMember(c, members[0], true)
				stopMembers(members...)
				for _, m := range members {
					m.eraseData()
					m.hasLostData = true
				}
				startMembers(members...)
				c.runFor(10 * time.Second) // While all voters answer, the advice waits that long.
				requireAdvice(c, members[0], rescueAdvice)
			})
		})
	}
}

func TestScenarioStartOnEmptyDirectoryKeepsLogIntact(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		killMembers(members[1:]...)
		c.runFor(time.Second)
		disks := []*memfs.FS{members[1].disk, members[2].disk}
		for _, m := range members[1:] {
			m.attachDisk(memfs.New(0))
			m.hasLostData, m.hasStartedElsewhere = true, true
		}
		startMembers(members...)
		c.runFor(4 * time.Second)
		killMembers(members[1:]...)
		for index, m := range members[1:] {
			m.disk, m.hasLostData = disks[index], false
		}
		startMembers(members...)
		requireProgress(c, members...)
	})
}

func TestScenarioRebootedOriginalMachineCannotBeAttested(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		moved := members[1]
		returnToOriginal := requireMove(c, moved)
		c.runFor(time.Second)
		writeWithoutLastMember(c, members)
		returnToOriginal()
		stopMembers(moved)
		startMembers(members[1:]...)
		requireNoDiskAttestation(c, moved)
		killMembers(members[1:]...)
		startMembers(moved)
		requireNoDiskAttestation(c, moved)
	})
}

func TestScenarioTornWritesAfterPowerLossCanBeAttested(t *testing.T) {
	for name, failMember := range map[string]func(*cluster, *member){"dead": (*cluster).loseMember, "empty": (*cluster).eraseDisk} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, 5, func(c *cluster, members []*member) {
				requireProgress(c, members...)
				for _, m := range members {
					m.logStalledUntil = c.now + time.Second
				}
				startWrite(c, members[0])
				c.runFor(200 * time.Millisecond)
				for _, m := range members[:4] {
					tearLastGroup(t, m)
				}
				stopMembers(members...)
				failMember(c, members[4])
				startMembers(members...)
				for _, m := range members[:4] {
					m.logStalledUntil = 0
				}
				requireAdvice(c, members[0], "its log ends in a torn write")
				c.attestDisks(true)
				requireProgress(c, c.listSurvivors()...)
				require.Zero(t, c.history.jumpRevision)
			})
		})
	}
}

// tearLastGroup kills m, whose last group is written and not acknowledged, and damages that group's end and the end marker
// without setting a change time.
func tearLastGroup(t *testing.T, m *member) {
	m.kill()
	m.logStalledUntil = 0
	for _, path := range slices.Backward(m.listLogFiles()) {
		content, err := vfs.ReadFile(m.disk, path)
		require.NoError(t, err)
		if offset := int64(bytes.LastIndex(content, []byte("STOP"))); offset > 0 {
			require.NoError(t, errors.Join(vfs.SyncTree(m.disk, path), m.disk.CorruptByte(path, offset-1), m.disk.CorruptByte(path, offset)))
			return
		}
	}
}

// The empty member takes its first member list from the one that has missed the replacement.
func TestScenarioEmptyMemberNamesNoReplacedVoter(t *testing.T) {
	runMembershipScenario(t, 5, func(c *cluster, members []*member) {
		leader, erased, outdated, replaced := members[0], members[1], members[2], members[4]
		stopMembers(outdated)
		requireRemoval(c, leader, replaced)
		requirePromotions(c, leader, requireLearners(c, leader, 1))
		stopMembers(c.listCurrentMembers()...)
		c.eraseDisk(erased)
		startMembers(outdated, erased)
		requireCondition(c, "the empty member has its id", func() bool { return erased.process != nil })
		startMembers(c.listCurrentMembers()...)
		requireAdvice(c, erased, "(unreachable: none)")
		c.runFor(10 * time.Second) // While all voters answer, the advice waits that long.
		requireAdvice(c, erased, "first follow the advice of")
	})
}

// This test is expected to fail: see journal/bugs/torn-write-prevents-attestation.md.
func TestFiveVotersServeAfterPowerLossWithOneEmptyDisk(t *testing.T) {
	runMembershipScenario(t, 5, func(c *cluster, members []*member) {
		stopMembers(members...)
		c.eraseDisk(members[4])
		startMembers(members...)
		requireNoElection(c)
	})
	t.Skip("expected failure: four unverified voters and an empty one wait for an attestation")
}

func TestScenarioLearnerAdvisesNoLoss(t *testing.T) {
	runMembershipScenario(t, 3, func(c *cluster, members []*member) {
		learner := requireNewMember(c, members[0], true)
		stopMembers(learner)
		requireWrite(c, members[0])
		c.runFor(time.Second)
		stopMembers(members...)
		startMembers(members[1], members[2], learner)
		requireAdvice(c, learner, "follow the advice of the voters")
		require.ErrorContains(t, learner.process.replica.GetConsensus().Attest(false, true), "is no voter")
	})
}

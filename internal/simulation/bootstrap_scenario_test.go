package simulation

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// requireRemoval waits until the removal of m is complete.
func requireRemoval(c *cluster, leader, m *member) {
	c.removeMember(leader, m)
	requireCondition(c, "the removed member stops", func() bool { return m.downUntil == never && len(c.membership.PreviousVoterIDs) == 0 })
}

// restartWithStaleID replaces predecessor while stale is down. After a power loss, the successor first reaches only
// stale. The other members stay down.
func restartWithStaleID(c *cluster, leader, predecessor, stale *member) (successor *member) {
	stopMembers(stale)
	requireRemoval(c, leader, predecessor)
	successor = c.addSuccessor(leader, predecessor, false)
	requireCondition(c, "the addition is applied", func() bool { return c.isMember(successor) })
	stopMembers(successor)
	c.runFor(200 * time.Millisecond)
	stopMembers(c.members...)
	startMembers(stale, successor)
	requireCondition(c, "the successor has the id of its predecessor", func() bool { return c.findProcess(predecessor.raftID) != nil })
	return successor
}

func TestScenarioSuccessorGivesUpIDOfPredecessor(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) { restartWithStaleID(c, members[0], members[1], members[2]) })
}

// The notice of removal arrives while the successor's polls fail.
func TestScenarioRemovedTentativeIDWaitsForSuccessor(t *testing.T) {
	runScenario(t, 5, func(c *cluster, members []*member) {
		successor := restartWithStaleID(c, members[0], members[1], members[2])
		successor.process.cancelCheck()
		startAndAttestMembers(c, members...)
		requireProgress(c, successor)
	})
}

// The successor is one of two voters, so under an earlier release no majority can confirm the removal of its predecessor.
func TestScenarioSuccessorNeedsNoNoticeOfRemoval(t *testing.T) {
	runScenario(t, 2, func(c *cluster, members []*member) {
		successor := restartWithStaleID(c, members[0], members[1], requireNewMember(c, members[0], true))
		c.network.interceptors = append(c.network.interceptors, func(message []byte, _ func()) bool {
			return bytes.Contains(message, []byte("remainingVoterIDs"))
		})
		startAndAttestMembers(c, members[0])
		requireProgress(c, successor)
	})
}

// After the power loss, the four voters wait, and give its id to a fifth, whose addition none of them has applied.
func TestScenarioNewVoterJoinsByPendingAddition(t *testing.T) {
	runScenario(t, 4, func(c *cluster, members []*member) {
		added := loseCommitOfAddition(c, members)
		added.prepareToJoin()
		added.start()
		requireCondition(c, "the added voter has its id", func() bool { return added.process != nil })
	})
}

// loseCommitOfAddition restarts members, after a power loss, with an uncommitted addition in their logs.
func loseCommitOfAddition(c *cluster, members []*member) (added *member) {
	unblock := c.network.blockLinks(members[1:], members[:1])
	added = c.addNewMember(members[0], false)
	c.runFor(200 * time.Millisecond)
	stopMembers(members...)
	unblock()
	startMembers(members...)
	return added
}

func TestScenarioWipedFoundersWaitForAddedMembers(t *testing.T) {
	for name, founderCount := range map[string]int{"one of three": 1, "two of five": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, founderCount, func(c *cluster, founders []*member) {
				c.growCluster(2*founderCount + 1)
				stopMembers(c.members...)
				for _, m := range founders {
					c.eraseDisk(m)
				}
				startMembers(founders...)
				c.runFor(10 * time.Second)
				if slices.ContainsFunc(founders, func(m *member) bool { return m.startedProcess == nil || m.process != nil }) {
					c.reportViolation("a wiped founder is not waiting for its identity")
				}
			})
		})
	}
}

func TestScenarioFounderReplacesDamagedFoundingState(t *testing.T) {
	runFoundingScenario(t, 3, func(c *cluster) {
		m := c.members[0]
		m.disk.SetHook(func(operation memfs.Operation, path string) error {
			hasLog := slices.ContainsFunc(m.disk.ListFiles(), func(file string) bool { return strings.Contains(file, "/log/") })
			if path == dataDirectory+"/identity.tmp" && hasLog {
				return syscall.EIO
			}
			return m.interceptOperation(operation, path)
		})
		requireCondition(c, "the first start fails", func() bool { return m.startedProcess == nil })
		m.disk.SetHook(m.interceptOperation)
		m.isCorrupted = true
		require.NoError(t, m.disk.CorruptByte(dataDirectory+"/replica/storage/live/MANIFEST", 20))
	})
}

// The first founder sees the third's old nonce. The second polls the first just before that, and sees the new nonce.
func TestScenarioFounderIsWipedBetweenTwoPolls(t *testing.T) {
	runFoundingScenario(t, 3, func(c *cluster) {
		first, second, third := c.members[:1], c.members[1:2], c.members[2:]
		stopMembers(second...)
		c.runFor(200 * time.Millisecond)
		startMembers(second...)
		c.network.stallLinks(second, third, 900*time.Millisecond)
		c.runFor(500 * time.Millisecond)
		disconnectMembers(c, first, third)
		c.eraseDisk(third[0])
		startMembers(third...)
		c.runFor(2 * time.Second)
	})
}

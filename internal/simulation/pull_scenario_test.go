package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const pulledEntryBytes, pulledBacklogBytes = 32 << 10, 4 << 20

// measureCatchUp withholds a large backlog from the last member, and calls prepare before the leader can reach it again.
func measureCatchUp(c *cluster, prepare func(members []*member)) (duration time.Duration, pulledBytes, appendedBytes int) {
	c.retainedLogBytes, c.largeBacklogBytes, c.retention = 16<<20, 8*pulledEntryBytes, time.Hour
	minimizeLatencies(c)
	c.workload.startClients(80 * time.Millisecond)
	requireProgress(c, c.members...)
	stopClients(c)
	members := listMembersLeaderFirst(c)
	leader, follower := members[0], members[len(members)-1]
	*restrictCampaigns(c) = leader
	release := holdMessages(c, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && isSentTo(m, follower) })
	for range pulledBacklogBytes / pulledEntryBytes {
		appendLargeEntry(c, leader, pulledEntryBytes)
	}
	c.runFor(time.Second)
	prepare(members)
	release(matchNone)
	c.network.interceptors = append(c.network.interceptors, func(encoded []byte, _ func()) bool {
		if encoded[0] == pulledEntriesKind {
			pulledBytes += len(encoded)
		} else if m := decodeRaftMessage(encoded); m != nil && isSentTo(m, follower) {
			appendedBytes += proto.Size(m)
		}
		return false
	})
	startTime, expectedIndex := c.now, leader.process.lastStatus.AppliedIndex
	requireCondition(c, "the follower has caught up", func() bool { return follower.process.lastStatus.AppliedIndex >= expectedIndex })
	return c.now - startTime, pulledBytes, appendedBytes
}

// Each link into the follower takes 4 s for the backlog.
func TestScenarioLaggingFollowerPullsFromSeveralMembers(t *testing.T) {
	for name, testCase := range map[string]struct {
		memberCount int
		injectFault func(c *cluster, source *member)
		maxDuration time.Duration
	}{
		"five members":   {5, func(*cluster, *member) {}, 1800 * time.Millisecond},
		"three members":  {3, func(*cluster, *member) {}, 2500 * time.Millisecond},
		"stalled source": {5, func(c *cluster, source *member) { stallLogReads(c, source, 5*time.Second) }, 2800 * time.Millisecond},
		"slow source": {
			5, func(_ *cluster, source *member) { source.link = linkCondition{bytesPerSecond: 16 << 10} }, 2800 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFoundingScenario(t, testCase.memberCount, func(c *cluster) {
				duration, pulledBytes, appendedBytes := measureCatchUp(c, func(members []*member) {
					receiver := members[len(members)-1]
					receiver.link = linkCondition{bytesPerSecond: pulledBacklogBytes / 4}
					testCase.injectFault(c, members[1])
				})
				if duration > testCase.maxDuration {
					c.reportViolation("the catch-up took %v, expected at most %v", duration, testCase.maxDuration)
				}
				if pulledBytes > pulledBacklogBytes*9/8 || appendedBytes > pulledBacklogBytes/8 {
					c.reportViolation("%d bytes were pulled and %d appended, for a backlog of %d", pulledBytes, appendedBytes, pulledBacklogBytes)
				}
				for _, m := range c.members {
					m.link = linkCondition{}
				}
			})
		})
	}
}

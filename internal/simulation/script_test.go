package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const scenarioSeedCount = 8

// runScenario waits until the cluster serves, and passes the leader first among the members.
func runScenario(t *testing.T, memberCount int, scenario func(c *cluster, members []*member)) {
	runFoundingScenario(t, memberCount, func(c *cluster) {
		c.workload.startClients(80 * time.Millisecond)
		requireProgress(c, c.members...)
		scenario(c, listMembersLeaderFirst(c))
	})
}

func listMembersLeaderFirst(c *cluster) []*member {
	leader := c.findLeader()
	return append([]*member{leader}, slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == leader })...)
}

// runFoundingScenario starts scenario together with the founders. The usual checks and the recovery check apply.
func runFoundingScenario(t *testing.T, memberCount int, scenario func(c *cluster)) {
	runScenarioSeeds(t, scenarioSeedCount, memberCount, scenario)
}

func runScenarioSeeds(t *testing.T, seedCount uint64, memberCount int, scenario func(c *cluster)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		c := newCluster(seed, getTraceWriter())
		err := c.runScenario(func() {
			c.foundCluster(memberCount)
			scenario(c)
		})
		if err != nil {
			t.Fatalf("-seed %d -replay: %v", seed, err)
		}
	}
}

func requireProgress(c *cluster, members ...*member) {
	c.workload.checkProgress(func() []*member { return slices.Clone(members) }, 10*time.Second)
}

func stopMembers(members ...*member) {
	for _, m := range members {
		m.simulatePowerLoss()
		m.restartAfter(longOutage)
	}
}

func startMembers(members ...*member) {
	for _, m := range members {
		m.startEarly()
	}
}

// restartMember kills m, and waits until its replica is open again.
func restartMember(m *member) {
	m.kill()
	m.start()
	requireCondition(m.cluster, "the replica is open", func() bool { return m.process != nil })
}

// requireCondition runs the cluster until isTrue, so that a scenario fails if it does not reach the state it is about.
func requireCondition(c *cluster, description string, isTrue func() bool) {
	if !c.runUntil(10*time.Second, isTrue) {
		c.reportViolation("timeout while waiting until %s", description)
	}
	if c.violation != nil {
		// The rest of the scenario assumes the condition. runScenario recovers and reports the first violation.
		panic(c.violation)
	}
}

// stopClients waits until no request is in flight, and every member has all entries.
func stopClients(c *cluster) {
	c.workload.isStopped = true
	c.runFor(time.Second)
}

// startWrite sends one write to m. The result becomes true when the write is acknowledged.
func startWrite(c *cluster, m *member) (isAcknowledged *bool) {
	p, isAcknowledged := m.process, new(false)
	p.schedule(0, func() { c.workload.putValue(p, "scenario", 0, func() { *isAcknowledged = true }) })
	return isAcknowledged
}

func requireWrite(c *cluster, m *member) {
	isAcknowledged := startWrite(c, m)
	requireCondition(c, "a write is acknowledged", func() bool { return *isAcknowledged })
}

func requireNewMember(c *cluster, proposer *member, isLearner bool) *member {
	added := c.addNewMember(proposer, isLearner)
	requireCondition(c, "the added member serves", func() bool { return added.getServingProcess() != nil })
	return added
}

// requireLeader waits until one of candidates is elected.
func requireLeader(c *cluster, candidates ...*member) *member {
	requireCondition(c, "a leader is elected", func() bool { return slices.Contains(candidates, c.findLeader()) })
	return c.findLeader()
}

// requireNoLeader runs for several seconds, in which none of the members that lack a committed write may be elected.
func requireNoLeader(c *cluster, staleMembers ...*member) {
	if c.runUntil(4*time.Second, func() bool { return slices.Contains(staleMembers, c.findLeader()) }) {
		c.reportViolation("member %d was elected and lacks a committed write", c.findLeader().id)
	}
}

// requireStableLeader runs for duration, throughout which expectedLeader must lead expectedTerm.
func requireStableLeader(c *cluster, expectedLeader *member, expectedTerm uint64, duration time.Duration) {
	if c.runUntil(duration, func() bool {
		return expectedLeader.process.lastStatus.LeaderID != expectedLeader.raftID || getTerm(expectedLeader) != expectedTerm
	}) {
		c.reportViolation("expected the leader of term %d, but %s", expectedTerm, expectedLeader.describeState())
	}
}

func getTerm(m *member) uint64 { return m.process.lastStatus.Term }

func countVoters(m *member) int { return len(m.process.lastStatus.Membership.ListVoterIDs()) }

// disconnectMembers drops the messages between first and second, until the returned function is called or the faults end.
func disconnectMembers(c *cluster, first, second []*member) (reconnect func()) {
	unblock, unblockReplies := c.network.blockLinks(first, second), c.network.blockLinks(second, first)
	return c.undoAfter(longOutage, func() {
		unblock()
		unblockReplies()
	})
}

// freezeMember pauses m and its monotonic clock, as a hypervisor can, so that no timeout is due when it resumes.
func freezeMember(m *member, duration time.Duration) {
	m.pausedUntil = m.cluster.now + duration
	m.process.startTime += duration
}

// holdMessages withholds the Raft messages that match. The returned function ends that, and sends those for which
// shouldSend returns true.
func holdMessages(c *cluster, matches func(*raftpb.Message) bool) (release func(shouldSend func(*raftpb.Message) bool)) {
	var messages []*raftpb.Message
	var sendActions []func()
	isReleased := false
	c.network.interceptors = append(c.network.interceptors, func(encoded []byte, send func()) bool {
		message := decodeRaftMessage(encoded)
		if isReleased || message == nil || !matches(message) {
			return false
		}
		messages, sendActions = append(messages, message), append(sendActions, send)
		return true
	})
	return func(shouldSend func(*raftpb.Message) bool) {
		isReleased = true
		for index, message := range messages {
			if shouldSend(message) {
				sendActions[index]()
			}
		}
	}
}

func matchAll(*raftpb.Message) bool  { return true }
func matchNone(*raftpb.Message) bool { return false }

func isSentTo(message *raftpb.Message, receivers ...*member) bool {
	return slices.ContainsFunc(receivers, func(m *member) bool { return m.raftID == message.GetTo() })
}

func isSentBy(message *raftpb.Message, senders ...*member) bool {
	return slices.ContainsFunc(senders, func(m *member) bool { return m.raftID == message.GetFrom() })
}

// trackedChange is a configuration change. Its index is zero until a message has carried it.
type trackedChange struct{ index uint64 }

// trackNextChange must be called before holdMessages, which would hide messages from it.
func trackNextChange(c *cluster) *trackedChange {
	change := new(trackedChange)
	holdMessages(c, func(message *raftpb.Message) bool {
		for _, entry := range message.GetEntries() {
			if change.index == 0 && entry.GetType() == raftpb.EntryConfChange {
				change.index = entry.GetIndex()
			}
		}
		return false
	})
	return change
}

func (t *trackedChange) hasLaterEntry(message *raftpb.Message) bool {
	entries := message.GetEntries()
	return t.index != 0 && len(entries) > 0 && entries[len(entries)-1].GetIndex() > t.index
}

func (t *trackedChange) isCommittedBy(message *raftpb.Message) bool {
	return t.index != 0 && message.GetCommit() >= t.index
}

// requireLossAttestation states that the members for which m waits are lost.
func requireLossAttestation(c *cluster, m *member) {
	if err := m.process.replica.GetConsensus().Attest(false, true); err != nil {
		c.reportViolation("member %d %w", m.id, err)
	}
	c.history.allowLoss(m)
}

// startAndAttestMembers starts members, and states for every intact disk that it was not restored.
func startAndAttestMembers(c *cluster, members ...*member) {
	startMembers(members...)
	c.runFor(time.Second)
	c.attestDisks(true)
}

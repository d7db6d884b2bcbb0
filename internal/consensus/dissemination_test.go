package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const testCommandBytes = 20 << 10

type testPacket struct {
	from, to uint64
	data     []byte
}

func (p testPacket) getKind() messageKind { return messageKind(p.data[0]) }

// testGroup is five voters that apply nothing. Member 1 leads.
type testGroup struct {
	t       *testing.T
	members []*groupMember
	packets []testPacket
	// sentBytes is indexed by the sender's id.
	sentBytes [6]int
	// shouldDrop may be nil.
	shouldDrop func(testPacket) bool
	random     *rand.ChaCha8
}

type groupMember struct {
	*testFollower
	group *testGroup
}

func (m *groupMember) Send(to uint64, prefix []byte, payloads ...[]byte) bool {
	m.group.packets = append(m.group.packets, testPacket{m.node.id, to, slices.Concat(prefix, slices.Concat(payloads...))})
	return true
}

func startTestGroup(t *testing.T, omitsOwn, omitsShared bool) *testGroup {
	g := &testGroup{t: t, random: rand.NewChaCha8([32]byte{})}
	for id := uint64(1); id <= 5; id++ {
		log, err := wal.Open(memfs.New(0), "/log", wal.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, log.Close()) })
		m := &groupMember{new(testFollower), g}
		m.node, err = New(Config{
			MemberID: id, State: EncodeFoundingState([]membership.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}),
			Log: log, StateMachine: m, Network: m, Clock: m, Random: rand.New(rand.NewPCG(id, 1)),
			HeartbeatInterval: 50 * time.Millisecond, ElectionTimeout: 400 * time.Millisecond,
			Logger: slog.New(slog.DiscardHandler), Admission: admission.NewController(admission.Config{}),
		})
		require.NoError(t, err)
		m.node.update(m.node.markTrusted)
		m.node.SetOmitsRecords(omitsOwn, omitsShared)
		g.members = append(g.members, m)
	}
	g.runFor(400 * time.Millisecond) // A candidate that learns of an incarnation abandons its campaign.
	g.members[0].receiveResponse(t, raftpb.MsgTimeoutNow, 2, 0)
	g.runFor(200 * time.Millisecond)
	require.NotNil(t, g.members[0].node.leadership)
	g.proposeCommands(1) // The first large entry starts the subscriptions.
	g.sentBytes = [6]int{}
	return g
}

func (g *testGroup) deliverPackets() {
	for isFirst := true; isFirst || len(g.packets) > 0; isFirst = false {
		packets := g.packets
		g.packets = nil
		for _, packet := range packets {
			g.sentBytes[packet.from] += len(packet.data)
			if g.shouldDrop == nil || !g.shouldDrop(packet) {
				g.members[packet.to-1].node.Receive(packet.from, [][]byte{packet.data})
				clear(packet.data)
			}
		}
		for _, m := range g.members {
			m.node.stepAppend()
		}
	}
}

func (g *testGroup) runFor(duration time.Duration) {
	for range duration / TickInterval {
		for _, m := range g.members {
			m.now += TickInterval
			m.node.stepTick()
		}
		g.deliverPackets()
	}
}

func (g *testGroup) queueCommand(id uint64) {
	command := make([]byte, testCommandBytes)
	_, _ = g.random.Read(command)
	g.members[id-1].node.Propose(command, func(any, error) {})
}

func (g *testGroup) proposeCommands(ids ...uint64) {
	for _, id := range ids {
		g.queueCommand(id)
	}
	g.deliverPackets()
}

func (g *testGroup) requireEqualLogs() {
	listEntries := func(m *groupMember) (data [][]byte) {
		firstIndex, _ := m.node.config.Log.FirstIndex()
		entries, err := m.node.config.Log.Entries(firstIndex, m.node.lastIndex+1, 1<<30)
		require.NoError(g.t, err)
		for _, entry := range entries {
			data = append(data, entry.GetData())
		}
		return data
	}
	require.Equal(g.t, g.members[0].node.lastIndex, g.members[0].node.commitIndex)
	for _, m := range g.members[1:] {
		require.True(g.t, slices.EqualFunc(listEntries(g.members[0]), listEntries(m), slices.Equal), "log of member %d", m.node.id)
	}
}

// countCopies returns the number of commands that member id has sent.
func (g *testGroup) countCopies(id int) int { return g.sentBytes[id] / testCommandBytes }

func dropRecords(from, to uint64) func(testPacket) bool {
	return func(packet testPacket) bool {
		return packet.getKind() == messageRecords && packet.from == from && packet.to == to
	}
}

func TestLeaderSendsOnlyRecordsThatFollowersLack(t *testing.T) {
	for _, test := range []struct {
		omitsOwn, omitsShared              bool
		leaderCopyCount, followerCopyCount int
	}{{false, false, 16, 1}, {true, false, 12, 1}, {true, true, 0, 4}} {
		g := startTestGroup(t, test.omitsOwn, test.omitsShared)
		g.proposeCommands(2, 3, 4, 5)
		g.requireEqualLogs()
		require.Equal(t, test.leaderCopyCount, g.countCopies(1), "%+v", test)
		require.Equal(t, test.followerCopyCount, g.countCopies(2), "%+v", test)
	}
}

func TestAppendWaitsForRecordsThatFollowIt(t *testing.T) {
	g := startTestGroup(t, true, true)
	var delayed testPacket
	g.shouldDrop = func(packet testPacket) bool {
		isDelayed := dropRecords(2, 3)(packet)
		if isDelayed {
			delayed = packet
		}
		return isDelayed
	}
	g.proposeCommands(2)
	g.proposeCommands(4, 1)
	require.Equal(t, g.members[0].node.lastIndex-3, g.members[2].node.lastIndex)
	g.shouldDrop, g.packets = nil, []testPacket{delayed}
	g.deliverPackets()
	g.requireEqualLogs()
	require.Equal(t, 4, g.countCopies(1))
}

func TestLeaderSendsLostRecordsOnRequest(t *testing.T) {
	g := startTestGroup(t, true, true)
	g.shouldDrop = dropRecords(2, 3)
	g.proposeCommands(2, 4, 5)
	g.runFor(TickInterval)
	g.requireEqualLogs()
	require.Equal(t, 1, g.countCopies(1))
}

func TestLeaderSendsEndedProposalOnRequest(t *testing.T) {
	g := startTestGroup(t, true, true)
	g.queueCommand(2)
	g.members[1].node.proposals.FailAll(request.ErrUnknownOutcome)
	g.deliverPackets()
	g.runFor(TickInterval)
	g.requireEqualLogs()
	require.Equal(t, 1, g.countCopies(1))
}

func TestUnansweredRequestEndsInWholeEntries(t *testing.T) {
	g := startTestGroup(t, true, true)
	g.shouldDrop = func(packet testPacket) bool { return packet.getKind() == messageRecords }
	g.proposeCommands(2, 3, 4, 5)
	term := g.members[0].node.term
	g.runFor(300 * time.Millisecond)
	g.requireEqualLogs()
	require.Equal(t, term, g.members[0].node.term)
}

func TestDifferentRecordWithSameSequenceIsNeverAppended(t *testing.T) {
	g := startTestGroup(t, true, true)
	g.shouldDrop = func(packet testPacket) bool {
		if dropRecords(2, 3)(packet) {
			packet.data[len(packet.data)-1]++
		}
		return false
	}
	g.proposeCommands(2)
	g.runFor(100 * time.Millisecond)
	g.requireEqualLogs()
}

func TestRecordsOfLateProposerComeThroughLeader(t *testing.T) {
	g := startTestGroup(t, true, true)
	dropsRecords := false
	runLoad := func(duration time.Duration) (requestCount int) {
		g.shouldDrop = func(packet testPacket) bool {
			if packet.from == 1 && packet.getKind() == messageRecords {
				requestCount++
			}
			return dropsRecords && dropRecords(2, 3)(packet)
		}
		for range duration / (2 * TickInterval) {
			g.proposeCommands(2, 4, 5)
			g.runFor(2 * TickInterval)
		}
		g.requireEqualLogs()
		return requestCount
	}
	require.Zero(t, runLoad(100*time.Millisecond))
	dropsRecords = true
	require.Positive(t, runLoad(800*time.Millisecond))
	require.Zero(t, runLoad(200*time.Millisecond))

	dropsRecords = false
	runLoad(2 * time.Second)
	g.sentBytes = [6]int{}
	g.proposeCommands(2, 4, 5)
	require.Zero(t, g.countCopies(1))
}

func TestSoleProposerSharesCopiesWithLeader(t *testing.T) {
	g := startTestGroup(t, true, true)
	for range 30 {
		g.sentBytes = [6]int{}
		g.proposeCommands(2)
		g.members[1].node.proposals.FailAll(request.ErrUnknownOutcome) // Nothing is applied, so they would be sent again.
		g.runFor(TickInterval)
	}
	g.requireEqualLogs()
	require.Equal(t, []int{2, 2}, []int{g.countCopies(1), g.countCopies(2)})
}

func TestFollowerThatMissesAppendsIsSentNoRecords(t *testing.T) {
	g := startTestGroup(t, true, true)
	recordCount := 0
	g.shouldDrop = func(packet testPacket) bool {
		decoded, err := decodeMessage(packet.data)
		require.NoError(t, err)
		if packet.to == 3 && decoded.kind == messageRecords {
			recordCount++
		}
		return packet.to == 3 && decoded.raft.GetType() == raftpb.MsgApp
	}
	for range 12 {
		recordCount = 0
		g.proposeCommands(2, 4, 5)
		g.runFor(50 * time.Millisecond)
	}
	require.Zero(t, recordCount)
	g.shouldDrop = nil
	g.runFor(200 * time.Millisecond)
	g.requireEqualLogs()
}

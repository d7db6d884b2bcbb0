package consensus

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// testFollower is member 2 of three, whose leader is member 1. It is its own clock, network and state machine.
type testFollower struct {
	StateMachine
	node   *Node
	now    time.Duration
	queued []message
	// packets holds the messages of each Flush.
	packets [][]message
	// unreachableID is the member to which Send fails.
	unreachableID uint64
	// senderClockOffset is the time in a received message minus the local wall time.
	senderClockOffset time.Duration
}

func (f *testFollower) ReadWall() time.Time                  { return time.Unix(1e9, 0).Add(f.now) }
func (f *testFollower) ReadMonotonic() time.Duration         { return f.now }
func (f *testFollower) SetPeers(map[uint64][]string, uint64) {}
func (f *testFollower) IsUrgentCommand([]byte) bool          { return false }
func (f *testFollower) Flush()                               { f.packets, f.queued = append(f.packets, f.queued), nil }

func (*testFollower) DiscardQueues()     {}
func (*testFollower) GetRevision() int64 { return 0 }

func (f *testFollower) Send(to uint64, prefix []byte, payloads ...[]byte) bool {
	decoded, err := decodeMessage(slices.Concat(prefix, slices.Concat(payloads...)))
	f.queued = append(f.queued, decoded)
	return err == nil && to != f.unreachableID
}

func startTestFollower(t *testing.T) *testFollower {
	log, err := wal.Open(memfs.New(0), "/log", wal.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	f := new(testFollower)
	f.node, err = New(Config{
		MemberID: 2, State: EncodeFoundingState([]membership.Member{{ID: 1}, {ID: 2}, {ID: 3}}),
		Log: log, StateMachine: f, Network: f, Clock: f, Random: rand.New(rand.NewPCG(1, 1)),
		HeartbeatInterval: 50 * time.Millisecond, ElectionTimeout: 400 * time.Millisecond,
		Logger: slog.New(slog.DiscardHandler), Admission: admission.NewController(admission.Config{}),
	})
	require.NoError(t, err)
	f.node.update(f.node.markTrusted)
	f.receiveAppend(t, 1, 1)
	f.node.stepAppend()
	f.runNextTick()
	f.packets = nil
	return f
}

func (f *testFollower) receiveAppend(t *testing.T, previousIndex, commitIndex uint64, entries ...*raftpb.Entry) {
	f.receiveMessage(t, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), Term: new(uint64(1)),
		Index: &previousIndex, LogTerm: new(uint64(1)), Commit: &commitIndex, Entries: entries,
	})
}

func (f *testFollower) receiveMessage(t *testing.T, raftMessage *raftpb.Message) {
	raftMessage.To = &f.node.id
	header := binary.LittleEndian.AppendUint64([]byte{byte(messageRaft)}, uint64(f.ReadWall().Add(f.senderClockOffset).UnixNano()))
	encoded, err := proto.MarshalOptions{}.MarshalAppend(header, raftMessage)
	require.NoError(t, err)
	f.node.Receive(raftMessage.GetFrom(), [][]byte{encoded})
}

func (f *testFollower) runNextTick() {
	f.now += f.node.getTickDelay()
	f.node.stepTick()
}

func TestQueuedProposalsAllocateNothingAndShareOneMessage(t *testing.T) {
	f, command := startTestFollower(t), []byte("command")
	require.Zero(t, testing.AllocsPerRun(99, func() { f.node.QueueProposal(nil, command, len(command), func(any, error) {}) }))
	require.Empty(t, f.packets)
	f.node.FlushProposals()
	require.Len(t, f.packets, 1)
	require.Len(t, f.packets[0][0].forward.Records, 100)
}

func TestIdleFollowerTicksRarelyAndSuspectsLeaderOnTime(t *testing.T) {
	f, tickCount := startTestFollower(t), 0
	for ; f.node.GetStatus().LeaderID != 0; tickCount++ {
		f.runNextTick()
	}
	require.Equal(t, f.node.config.ElectionTimeout, f.now)
	require.Equal(t, 8, tickCount)
}

// startTestLeader returns member 2 as the leader, of which member 1 has acknowledged all entries.
func startTestLeader(t *testing.T) *testFollower {
	f := startTestFollower(t)
	f.receiveResponse(t, raftpb.MsgTimeoutNow, 1, 0)
	f.receiveResponse(t, raftpb.MsgVoteResp, 1, 0)
	f.receiveResponse(t, raftpb.MsgAppResp, 1, f.node.lastIndex)
	require.NotNil(t, f.node.leadership)
	f.packets = nil
	return f
}

func (f *testFollower) receiveResponse(t *testing.T, messageType raftpb.MessageType, from, index uint64) {
	f.receiveMessage(t, &raftpb.Message{Type: &messageType, From: &from, Term: new(f.node.term), Index: &index})
	f.node.stepAppend()
}

// The leader reuses the buffer that it passes to Raft, and encodes a large entry without the protobuf library.
func TestSentEntriesEqualLoggedEntries(t *testing.T) {
	f, random := startTestLeader(t), rand.NewChaCha8([32]byte{})
	var commands [][]byte
	for _, sizeBytes := range []int{20000, 20000, 100, minUncopiedEntryBytes} {
		commands = append(commands, make([]byte, sizeBytes))
		_, _ = random.Read(commands[len(commands)-1])
		records := []logentry.Record{logentry.NewCommandRecord(commands[len(commands)-1])}
		f.node.update(func() { require.True(t, f.node.appendRecords(records)) })
	}
	f.node.stepAppend()
	logged, err := f.node.config.Log.Entries(f.node.lastIndex-3, f.node.lastIndex+1, 1<<20)
	require.NoError(t, err)
	for index, sent := range slices.Concat(f.packets...) {
		require.True(t, proto.Equal(logged[index], sent.raft.GetEntries()[0]))
		decoded, err := decodeEntry(logged[index])
		require.NoError(t, err)
		require.Equal(t, commands[index:index+1], decoded.commands)
	}
	require.Len(t, f.packets, len(commands))
}

func TestLeaderSendsNoAppendsAfterDroppedAppend(t *testing.T) {
	f := startTestFollower(t)
	f.receiveResponse(t, raftpb.MsgTimeoutNow, 1, 0)
	f.receiveResponse(t, raftpb.MsgVoteResp, 1, 0)
	require.NotNil(t, f.node.leadership)
	firstIndex := f.node.lastIndex
	for range 20 {
		f.node.update(func() { f.node.appendRecords(nil) })
	}
	f.node.stepAppend()

	// Each acknowledgement makes Raft send all later entries.
	f.unreachableID, f.packets = 3, nil
	for index := firstIndex; index < f.node.lastIndex; index++ {
		f.receiveResponse(t, raftpb.MsgAppResp, 3, index)
	}
	require.Equal(t, 20, len(slices.Concat(f.packets...)))

	f.unreachableID, f.packets = 0, nil
	f.receiveResponse(t, raftpb.MsgHeartbeatResp, 3, 0)
	require.Equal(t, f.node.lastIndex, f.packets[0][0].raft.GetEntries()[0].GetIndex())
}

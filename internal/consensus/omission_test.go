package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
)

// appendForwardedEntry returns a follower with two pending proposals, and a leader that has sent member 1 an entry with
// those between two other records.
func appendForwardedEntry(t *testing.T, omitsRecords bool) (follower, leader *testFollower) {
	follower, leader = startTestFollower(t), startTestLeader(t)
	leader.node.SetOmitsRecords(omitsRecords)
	random := rand.NewChaCha8([32]byte{})
	for _, sizeBytes := range []int{5000, 100} {
		command := make([]byte, sizeBytes)
		_, _ = random.Read(command)
		follower.node.QueueProposal(nil, command, len(command), func(any, error) {})
	}
	follower.node.FlushProposals()
	forwarded := follower.packets[0][0].forward.Records
	other := []logentry.Record{logentry.NewCommandRecord([]byte("other"))}
	leader.node.update(func() {
		leader.node.recordProposer(1, forwarded)
		require.True(t, leader.node.appendRecords(slices.Concat(other, forwarded, other)))
	})
	leader.node.stepAppend()
	return follower, leader
}

func TestFollowerRestoresItsOmittedRecords(t *testing.T) {
	follower, leader := appendForwardedEntry(t, true)
	sent := leader.packets[0][0]
	require.Equal(t, messagePartialAppend, sent.kind)
	require.Less(t, len(sent.omission.data), 100)
	logged, err := leader.node.config.Log.Entries(leader.node.lastIndex, leader.node.lastIndex+1, 1<<20)
	require.NoError(t, err)
	entry := sent.raft.GetEntries()[0]
	require.True(t, follower.node.restoreRecords(entry, &sent.omission))
	require.Equal(t, logged[0].GetData(), entry.GetData())

	otherProcess := sent.omission
	otherProcess.proposerID += 2
	require.False(t, follower.node.restoreRecords(entry, &otherProcess))
	unknownSequence := sent.omission
	unknownSequence.sequences = binary.LittleEndian.AppendUint64(nil, 3)
	require.False(t, follower.node.restoreRecords(entry, &unknownSequence))
	follower.node.proposals.FailAll(request.ErrUnknownOutcome)
	require.False(t, follower.node.restoreRecords(entry, &sent.omission))
}

func TestRepeatedAppendOmitsNoRecords(t *testing.T) {
	_, leader := appendForwardedEntry(t, true)
	leader.packets = nil
	leader.now += leader.node.config.HeartbeatInterval
	lastIndex := leader.node.lastIndex
	leader.receiveMessage(t, &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(1)), Term: new(leader.node.term),
		Index: &lastIndex, Reject: new(true), RejectHint: new(lastIndex - 1),
	})
	sent := leader.packets[0][0]
	require.Equal(t, messageRaft, sent.kind)
	require.Greater(t, len(sent.raft.GetEntries()[0].GetData()), 5000)
}

func TestEarlierClusterVersionOmitsNoRecords(t *testing.T) {
	_, leader := appendForwardedEntry(t, false)
	require.Equal(t, messageRaft, leader.packets[0][0].kind)
}

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// A checkpoint can record a term that the log has not synced, at an index below the log's commit index.
func TestCheckpointRaisesTermAndKeepsCommitIndex(t *testing.T) {
	log, err := wal.Open(memfs.New(0), "/log", wal.Options{})
	require.NoError(t, err)
	defer log.Close()
	var entries []*raftpb.Entry
	for index := range uint64(4) {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(index + 1)})
	}
	require.NoError(t, log.Append(&raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(3))}, entries))
	require.NoError(t, log.Sync())

	loaded, err := alignLog(log, State{Index: 1, Term: 2, MinTerm: 5})
	require.NoError(t, err)
	require.Equal(t, logentry.Position{Term: 2, Index: 4}, loaded.last)
	require.Equal(t, uint64(5), log.GetHardState().GetTerm())
	require.Equal(t, uint64(3), log.GetHardState().GetCommit())
}

// The burst limit relies on how Raft treats an empty result of Entries, which its documentation does not specify.
func TestLaggingFollowerReceivesItsBacklogInBursts(t *testing.T) {
	const backlogCount, leaderID, followerID = 20, uint64(1), uint64(2)
	log, err := wal.Open(memfs.New(0), "/log", wal.Options{})
	require.NoError(t, err)
	defer log.Close()
	node := &Node{leadership: new(leadership)}
	leader, err := raft.NewRawNode(&raft.Config{
		ID: leaderID, HeartbeatTick: 1, ElectionTick: 2,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyQueueBytes, MaxInflightMsgs: maxInflightMessages,
		Storage: &raftStorage{log, node, new(raftpb.HardState), &raftpb.ConfState{Voters: []uint64{leaderID}, Learners: []uint64{followerID}}},
	})
	require.NoError(t, err)
	collectSentIndexes := func() (indexes []uint64) {
		for leader.HasReady() {
			ready := leader.Ready()
			require.NoError(t, log.Append(ready.HardState, ready.Entries))
			for _, sent := range ready.Messages {
				for _, entry := range sent.GetEntries() {
					indexes = append(indexes, entry.GetIndex())
				}
			}
			leader.Advance(ready)
		}
		node.catchUp = catchUpBurst{}
		return indexes
	}
	require.NoError(t, leader.Campaign())
	collectSentIndexes()
	for range backlogCount {
		require.NoError(t, leader.Propose(make([]byte, maxMessageBytes)))
	}
	collectSentIndexes()

	for index := uint64(1); index < backlogCount; index += 2 {
		require.NoError(t, leader.Step(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(followerID), To: new(leaderID), Term: new(uint64(1)), Index: new(index),
		}))
		require.Equal(t, []uint64{index + 1, index + 2}, collectSentIndexes())
	}
}

package consensus

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const (
	// maxCatchUpMessageBytes bounds how much log is read for one message to a lagging follower.
	maxCatchUpMessageBytes = 64 << 10
	// maxInlineAppendCount bounds those messages that are encoded while the Node handles one acknowledgement.
	maxInlineAppendCount = 2
	// Raft itself serves a follower whose backlog is within both limits. It sends all of it at once, one entry a message.
	maxRaftBacklogCount = 64
	maxRaftBacklogBytes = 1 << 20
	// The in-flight limits decide how long a follower keeps serving current data while its disk stalls.
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 8192
	// maxApplyQueueBytes bounds the committed entries that wait in memory for the state machine.
	maxApplyQueueBytes = 4 << 20
)

// loadedLog describes a log that continues from a checkpoint.
type loadedLog struct {
	last    logentry.Position
	changes []membership.LoggedChange
	// hasLostEntries reports that the log began after the checkpoint and had to be dropped.
	hasLostEntries bool
}

// getDroppedStateFloor returns the last position of a verified log whose state was dropped or is missing.
func getDroppedStateFloor(log *wal.Log, state State) (floor logentry.Position, hasFloor bool) {
	lastIndex, _ := log.LastIndex()
	lastTerm, err := log.Term(lastIndex)
	return logentry.Position{Term: lastTerm, Index: lastIndex}, log.IsVerified() && state.Index == 0 && lastIndex > 0 && err == nil
}

// findLastEntry returns the position of the last entry, or zero if the log holds none.
func findLastEntry(log *wal.Log) (last logentry.Position) {
	firstIndex, _ := log.FirstIndex()
	if lastIndex, _ := log.LastIndex(); lastIndex >= firstIndex {
		last.Index = lastIndex
		last.Term, _ = log.Term(lastIndex)
	}
	return last
}

// loadState returns the state from which the log continues. If the storage is missing, is older than the log's first
// entry, or has entries that the log's epoch has given up, that state is empty.
// The log then keeps its entries until a snapshot replaces them: they can be the only copy of
// acknowledged writes, and the storage may return.
func loadState(config Config) (state State, err error) {
	state = State{Membership: membership.New(config.Peers)}
	if config.State != nil {
		if state, err = decodeState(config.State); err != nil {
			return State{}, err
		}
	}
	firstIndex, _ := config.Log.FirstIndex()
	last := findLastEntry(config.Log)
	term, err := config.Log.Term(state.Index)
	isGivenUp := state.getEpoch() < rejoin.GetEpoch(last.Term) && (err != nil || term != state.Term)
	switch {
	case last.Index == 0 || state.Index > 0 && firstIndex <= state.Index+1 && !isGivenUp:
		return state, nil
	case config.IsStateDropped && state.Index == 0:
		// The snapshot needs the space. The log keeps its last position, so a restart finds the same floor.
		return state, removeEntries(config.Log, last)
	default:
		config.Logger.Warn(missingStorageReason, "checkpointIndex", state.Index, "firstLogIndex", firstIndex)
		return State{Membership: membership.New(state.Membership.Members)}, nil
	}
}

// removeEntries leaves only the hard state of log, which then ends at last.
func removeEntries(log *wal.Log, last logentry.Position) error {
	// Reset needs space for a new file.
	if err := log.TruncatePrefix(last.Index); err != nil {
		return err
	}
	return log.Reset(last.Index, last.Term)
}

// alignLog makes log continue from state. A checkpoint can be ahead of the log, because a snapshot is installed,
// and a committed entry applied, without waiting for the local log.
func alignLog(log *wal.Log, state State) (loadedLog, error) {
	if lastIndex, _ := log.LastIndex(); state.Index == 0 && lastIndex > 0 {
		// raftStorage presents the log to Raft as an empty one.
		return loadedLog{}, nil
	}
	loaded, err := alignEntries(log, state)
	if err != nil {
		return loaded, err
	}
	// Raft reads these under the Node's mutex.
	return loaded, log.CacheUncommittedEntries(state.Index)
}

func alignEntries(log *wal.Log, state State) (loadedLog, error) {
	firstIndex, _ := log.FirstIndex()
	loaded := loadedLog{
		last:           state.getLastPosition(),
		hasLostEntries: firstIndex > state.Index+1,
	}
	hardState := log.GetHardState()
	if hardState.GetTerm() < state.MinTerm {
		// The commit index stays: without it, this member could campaign with voters that are two changes old.
		if err := log.Append(&raftpb.HardState{Term: &state.MinTerm, Commit: hardState.Commit}, nil); err != nil {
			return loaded, err
		}
		if err := log.Sync(); err != nil {
			return loaded, err
		}
	}
	if loaded.hasLostEntries || state.Index == 0 {
		// The claim must be withdrawn first, or a crash after the reset would leave a short log that is trusted.
		if err := RecordDataLoss(log); err != nil {
			return loaded, err
		}
	}
	if term, err := log.Term(state.Index); err != nil || term != state.Term {
		return loaded, removeEntries(log, loaded.last)
	}
	for lastIndex, _ := log.LastIndex(); loaded.last.Index < lastIndex; {
		entries, err := log.Entries(loaded.last.Index+1, lastIndex+1, maxApplyQueueBytes)
		if err != nil {
			return loaded, err
		}
		loaded.changes, err = membership.AppendLoggedChanges(loaded.changes, entries)
		if err != nil {
			return loaded, err
		}
		loaded.last = logentry.GetPosition(entries[len(entries)-1])
	}
	return loaded, nil
}

// startRaft creates the Raft instance, at process start and after a snapshot install.
func (n *Node) startRaft(state State, loaded loadedLog) {
	stored := n.config.Log.GetHardState()
	n.term, n.vote, n.lastIndex = stored.GetTerm(), stored.GetVote(), loaded.last.Index
	n.commitIndex = min(max(stored.GetCommit(), state.Index), n.lastIndex)
	if !n.recovery.IsTrusted() && state.hasSoleVoter(n.id) && len(state.Membership.PreviousVoterIDs)+len(loaded.changes) == 0 {
		// The sync of each entry has committed it, so a jump must not withdraw the last ones.
		n.commitIndex = n.lastIndex
	}
	confState := membership.Membership{}.GetConfState()
	if state.Index > 0 {
		confState = state.Membership.GetConfState()
	}
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: n.id,
		// Only a leader is ticked, at most once per heartbeat, by sendHeartbeats. Followers use election.Timer.
		HeartbeatTick: 1,
		ElectionTick:  max(2, int(n.config.ElectionTimeout/n.config.HeartbeatInterval)),
		Storage: &raftStorage{
			Log:       n.config.Log,
			node:      n,
			hardState: n.getHardState(),
			confState: confState,
			isEmpty:   state.Index == 0,
		},
		Applied:            state.Index,
		AsyncStorageWrites: true,
		// Raft repeats a probe after every heartbeat response, and so for every read. Zero limits it to one entry.
		MaxSizePerMsg:             0,
		MaxCommittedSizePerReady:  maxApplyQueueBytes,
		MaxUncommittedEntriesSize: math.MaxUint64,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		// sequenceChange proposes one change at a time. Raft's own check would drop a change silently.
		DisableConfChangeValidation: true,
		StepDownOnRemoval:           true,
		Logger:                      newRaftLogger(n.logger),
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft at index %d: %v", state.Index, err))
	}
	n.raft = rawNode
	n.appends = appendQueue{durableTerm: n.term, durableVote: n.vote, durableCommit: n.commitIndex, durableLast: loaded.last}
	n.applies = applyQueue{queuedIndex: state.Index}
	n.checkpoints.reset(state, n.now)
	n.quorums.SetLoggedChanges(loaded.changes)
	n.setRole(raft.StateFollower, raft.None)
	n.setApplied(state, true)
}

func (n *Node) getHardState() *raftpb.HardState {
	return &raftpb.HardState{Term: new(n.term), Vote: new(n.vote), Commit: new(n.commitIndex)}
}

// raftStorage presents the log to Raft. Its methods run under the Node's mutex.
type raftStorage struct {
	*wal.Log
	node      *Node
	hardState *raftpb.HardState
	confState *raftpb.ConfState
	isEmpty   bool
}

// logFailure carries a read error out of Raft, which would otherwise turn it into an untyped panic.
type logFailure struct{ err error }

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.confState, nil
}

// FirstIndex, LastIndex and Term describe an empty log until the member has a state. The stored log can end at a floor.
func (s *raftStorage) FirstIndex() (uint64, error) {
	if s.isEmpty {
		return 1, nil
	}
	return s.Log.FirstIndex()
}

func (s *raftStorage) LastIndex() (uint64, error) {
	if s.isEmpty {
		return 0, nil
	}
	return s.Log.LastIndex()
}

func (s *raftStorage) Term(index uint64) (uint64, error) {
	if s.isEmpty {
		// Raft asks only for index 0.
		return 0, nil
	}
	return s.Log.Term(index)
}

// hasEntry reports whether this member has a state, and its log holds position.
func (n *Node) hasEntry(position logentry.Position) bool {
	term, err := n.config.Log.Term(position.Index)
	return n.applied.Index > 0 && err == nil && term == position.Term
}

// Entries reads no entry from the disk, because a stalled read would block every input of the Node. The log caches all
// entries above getStableCommitIndex, except between the end of a sync and finishAppend.
func (s *raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	n := s.node
	entries, uncachedBytes, err := s.GetCachedEntries(low, high, maxBytes)
	if uncachedBytes == 0 && (err == nil || errors.Is(err, raft.ErrCompacted)) {
		return entries, err
	}
	// Only an append has a limit of zero, which is MaxSizePerMsg.
	isForAppend := maxBytes == 0
	switch {
	case err != nil, isForAppend && low > n.getStableCommitIndex():
		return n.readEntries(low, high, maxBytes)
	case isForAppend && n.isNextReplicatedIndex(low):
		// The follower's next acknowledgement starts a catchup.Stream.
		return nil, nil
	default:
		n.fillPlaceholders(entries, low)
		return entries, nil
	}
}

// readEntries returns no error but raft.ErrCompacted. Any other stops the Node, through recoverLogFailure.
func (n *Node) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := n.config.Log.Entries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		panic(logFailure{fmt.Errorf("read log entries %d to %d: %w", low, high-1, err)})
	}
	return entries, err
}

// Snapshot returns only the position of the last checkpoint. The follower fetches the data itself.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	position := s.node.checkpoints.durable
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &position.Index, Term: &position.Term}}, nil
}

// recoverLogFailure must be deferred directly.
func (n *Node) recoverLogFailure() {
	switch recovered := recover().(type) {
	case nil:
	case logFailure:
		n.fail(recovered.err)
	default:
		panic(recovered)
	}
}

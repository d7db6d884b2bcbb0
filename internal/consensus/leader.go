package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/voskar-cloud/revstore/internal/consensus/absence"
	"github.com/voskar-cloud/revstore/internal/consensus/catchup"
	"github.com/voskar-cloud/revstore/internal/consensus/dissemination"
	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// leadership is the state that lasts for one term of this member as the leader.
type leadership struct {
	startTime, heartbeatTime, lastEntryTime time.Duration

	followers *election.Followers
	barriers  rejoin.Barriers
	sequencer *proposal.Sequencer
	absence   *absence.Monitor
	// uncommitted holds the entries of appendRecords, oldest first, until dropCommittedEntries.
	uncommitted []appendedEntry
	// catchUps holds the followers whose acknowledgements are withheld from Raft.
	catchUps map[uint64]*catchup.Stream
	// streamedIndexes holds, until the next Ready, the last index that each finished catchup.Stream has sent.
	streamedIndexes map[uint64]uint64
	// announcesNeededIndex reports that the last control.FirstNeededIndex asked the followers to keep entries.
	announcesNeededIndex bool
	// unreadAppends holds the appends of catchUps that wait for stepLogRead, in order, including the one in progress.
	unreadAppends []unreadAppend
	// acknowledgingIDs holds the followers that have acknowledged entries since they last showed a loss of data. Raft's
	// match index outlasts such a loss.
	acknowledgingIDs map[uint64]bool
	// resendTimes holds the earliest time at which a follower's rejection may make Raft send its entries again.
	resendTimes map[uint64]time.Duration
	// transmissionExpiry is the time until which Raft's own quorum check, which sees only complete responses, is suspended.
	transmissionExpiry time.Duration
	ledger             dissemination.Ledger
	// proposedIndex is that of the last entry of appendRecords, which Node.lastIndex reaches only with the next Ready.
	proposedIndex uint64
	// entryBuffer is reused for the data of each entry, which Raft copies.
	entryBuffer []byte
	// lastChangeIndex must be applied before the next membership change is appended.
	lastChangeIndex uint64
}

func (n *Node) startLeadership() {
	n.clocks.StartTerm()
	followers := election.NewFollowers(n.id, n.now)
	n.leadership = &leadership{
		startTime:        n.now,
		heartbeatTime:    n.now,
		lastEntryTime:    n.now,
		followers:        followers,
		barriers:         rejoin.Barriers{},
		absence:          absence.NewMonitor(n.contacts, followers, n.now),
		acknowledgingIDs: map[uint64]bool{},
		resendTimes:      map[uint64]time.Duration{},
		catchUps:         map[uint64]*catchup.Stream{},
		streamedIndexes:  map[uint64]uint64{},
		sequencer:        proposal.NewSequencer(n.config.StateMachine.IsUrgentCommand),
		lastChangeIndex:  n.lastIndex,
	}
}

func (n *Node) getProgress(id uint64) (progress tracker.Progress) {
	n.raft.WithProgress(func(visitedID uint64, _ raft.ProgressType, visited tracker.Progress) {
		if visitedID == id {
			progress = visited
		}
	})
	return progress
}

// canAcknowledge reports whether member id has the state and the working log that it needs to accept the leader's entries.
func (n *Node) canAcknowledge(id uint64) bool {
	needsSnapshot := n.getProgress(id).State == tracker.StateSnapshot && n.leadership.catchUps[id] == nil
	return id == n.id ||
		n.leadership.acknowledgingIDs[id] && !needsSnapshot && n.leadership.absence.GetLogStall(n.now, id) == 0
}

// getStableCommitIndex returns an index up to which the log on disk holds only committed entries.
func (n *Node) getStableCommitIndex() uint64 {
	if n.appends.durableLast.Term == n.term {
		return min(n.commitIndex, n.appends.durableLast.Index)
	}
	// A queued write can still replace later entries.
	return max(n.raft.BasicStatus().Applied, n.appends.durableCommit)
}

// isBacklogLarge reports whether the log after index holds more committed entries than Raft may send at once, or one
// that must be read from the disk.
func (n *Node) isBacklogLarge(index uint64) bool {
	stableIndex := n.getStableCommitIndex()
	return index < stableIndex && (n.config.Log.IsOnlyOnDisk(index+1) ||
		stableIndex-index > maxRaftBacklogCount || index < n.config.Log.GetRetentionIndex(maxRaftBacklogBytes))
}

// tryFinishCatchUp reports whether Raft can serve follower id, which has acknowledged index. If so, it ends its
// catchup.Stream.
func (n *Node) tryFinishCatchUp(id, index uint64) (isFinished bool) {
	lead := n.leadership
	stream := lead.catchUps[id]
	// A distant or slowly syncing follower always trails by many entries.
	if stream != nil && stream.IsFinishedBy(index) && !lead.hasUnreadAppend(id) && !n.config.Log.IsOnlyOnDisk(index+1) &&
		(!stream.SendsReferences() || index >= n.config.Log.GetRetentionIndex(maxInflightBytes)) {
		lead.streamedIndexes[id] = stream.GetSentIndex()
	} else if n.isBacklogLarge(index) {
		return false
	}
	delete(lead.catchUps, id)
	return true
}

// isStreamedAppend reports whether request repeats entries that a finished catchup.Stream has in flight.
func (n *Node) isStreamedAppend(request *raftpb.Message) bool {
	entryCount := uint64(len(request.GetEntries()))
	return n.leadership != nil && entryCount > 0 && request.GetIndex()+entryCount <= n.leadership.streamedIndexes[request.GetTo()]
}

// getNeededIndex returns the index after which a follower needs the log.
func (n *Node) getNeededIndex(id uint64) uint64 {
	progress, stream := n.getProgress(id), n.leadership.catchUps[id]
	switch {
	case stream != nil:
		return stream.GetMatchIndex()
	case progress.State == tracker.StateSnapshot:
		return progress.PendingSnapshot
	default:
		return progress.Match
	}
}

func (n *Node) tickLeader() {
	lead := n.leadership
	// The time after a term's last entry is never counted. Intervals that double from the start of the term keep that
	// to half of it, so leases expire however short the terms are.
	idleInterval := min(max(lead.lastEntryTime-lead.startTime, n.config.HeartbeatInterval), idleEntryInterval)
	if n.now-lead.lastEntryTime >= idleInterval && n.commitIndex == n.lastIndex {
		n.appendRecords(nil)
	} else if n.now-lead.lastEntryTime >= idleEntryInterval && n.canCountSlowCommit() {
		lead.sequencer.PackUrgentEntry(n.appendExtraEntry)
	}
	if n.now-lead.heartbeatTime < n.config.HeartbeatInterval {
		return
	}
	lead.heartbeatTime = n.now
	n.clocks.RecordHeartbeat()
	for _, member := range n.applied.Membership.Members {
		if n.getProgress(member.ID).State == tracker.StateSnapshot {
			// A follower with a catchup.Stream is ahead of what Raft knows, and only acknowledges the request.
			n.requestSnapshotFetch(member.ID, n.getNeededIndex(member.ID))
		}
	}
	lead.sequencer.DropExpiredRecords()
	n.announceNeededIndex()
	n.sendIndirectPings()
	n.updateAbsence()
	n.transferIfDue()
	n.sendHeartbeats()
}

// TransferLeadership starts a transfer to the voter with the given id, or to the most suitable one if id is zero.
// The transfer has succeeded when the status names another leader.
func (n *Node) TransferLeadership(id uint64) error {
	err := ErrStopped
	n.update(func() {
		if n.leadership == nil {
			err = ErrNotLeader
			return
		}
		if id == raft.None {
			id = n.outliers.ChooseSuccessor(n.listSuccessors(), n.health.UnfitIDs)
		}
		if !n.applied.Membership.IsVoter(id) {
			err = ErrBadTransferee
			return
		}
		err = nil
		n.raft.TransferLeader(id)
	})
	return err
}

// RepeatTransfer asks whichever member leads now for a transfer to the voter with the given id.
func (n *Node) RepeatTransfer(id uint64) {
	n.update(func() {
		if n.leadership != nil {
			n.raft.TransferLeader(id)
		} else if n.leaderID != raft.None {
			n.sendControl(n.leaderID, control{TransfereeID: id})
		}
	})
}

package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/absence"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// appendQueue holds the work for the log. Only stepAppend writes the log.
type appendQueue struct {
	pending appendWork
	// isBusy reports that stepAppend is writing, since busySince.
	isBusy    bool
	busySince time.Duration
	// writing holds the writes in progress.
	writing []logWrite
	// inProgress collects responses that need only the write in progress to finish.
	inProgress []*raftpb.Message
	// durableTerm, durableVote, durableCommit and durableLast describe the synced log.
	durableTerm, durableVote, durableCommit uint64
	durableLast                             logentry.Position
	// voteTime is when durableVote became durable. A candidate requests the other votes at that time.
	voteTime time.Duration
	// lastAcknowledged is the last position acknowledged to a leader, at lastAcknowledgedTime.
	lastAcknowledged     logentry.Position
	lastAcknowledgedTime time.Duration
	side                 sideQueue
}

// appendWork is what one stepAppend call does, with a single sync.
type appendWork struct {
	writes    []logWrite
	responses []*raftpb.Message
	// truncateIndex is the argument of TruncatePrefix, or zero.
	truncateIndex uint64
	rotate        bool
	markComplete  bool
	// markLoss makes the log record that it lacks synced data. It needs at least one write.
	markLoss bool
	// incarnations, if not nil, are stored before writes, of which there is at least one.
	incarnations []byte
	// pings are answered after a durable write.
	pings []absence.Ping
	// sideWrites hold copies of a prefix of writes.
	sideWrites []*sideWrite
}

type logWrite struct {
	hardState *raftpb.HardState
	entries   []*raftpb.Entry
}

func (w *appendWork) isEmpty() bool {
	return len(w.writes) == 0 && w.truncateIndex == 0 && !w.rotate && !w.markComplete && len(w.pings) == 0
}

func (q *appendQueue) isIdle() bool { return !q.isBusy && len(q.pending.writes) == 0 }

// queueAppend handles a MsgStorageAppend. A change of only the commit index is not written; it reaches the log with
// the next entries.
func (n *Node) queueAppend(entries []*raftpb.Entry, responses []*raftpb.Message, mustSync bool) {
	queue := &n.appends
	if mustSync {
		queue.pending.writes = append(queue.pending.writes, logWrite{n.getHardState(), entries})
		n.appendSignal.notify()
		n.queueSideWrite()
	}
	switch {
	case len(queue.pending.writes) > 0:
		queue.pending.responses = append(queue.pending.responses, responses...)
	case queue.isBusy:
		queue.inProgress = append(queue.inProgress, responses...)
	default:
		n.deliverResponses(responses)
	}
}

// stepAppend writes and syncs everything that is queued for the log, and reports whether there was any.
func (n *Node) stepAppend() bool {
	n.mutex.Lock()
	work := n.appends.pending
	if n.failure != nil || n.fetch.isInstalling || work.isEmpty() {
		n.mutex.Unlock()
		return false
	}
	n.appends.pending, n.appends.writing, n.appends.inProgress = appendWork{}, work.writes, work.responses
	n.appends.isBusy, n.appends.busySince = true, n.config.Clock.ReadMonotonic()
	n.appends.startSidePeriod(&work)
	n.mutex.Unlock()

	if err := n.writeLog(&work); err != nil {
		n.Stop(fmt.Errorf("write log: %w", err))
		return false
	}
	return n.update(func() { n.finishAppend(work) })
}

// writeLog clears work.rotate if the disk has no room for a new file. EraseLog then asks again.
func (n *Node) writeLog(work *appendWork) error {
	log := n.config.Log
	if work.markLoss {
		if err := log.MarkIncomplete(0, true); err != nil {
			return err
		}
	}
	if work.incarnations != nil {
		if err := log.StoreIncarnations(work.incarnations); err != nil {
			return err
		}
	}
	for _, write := range work.writes {
		hardState := write.hardState
		if hardState.GetCommit() == 0 {
			// A member without a state keeps the commit index of its log, which it needs if its storage returns.
			hardState = &raftpb.HardState{Term: hardState.Term, Vote: hardState.Vote, Commit: log.GetHardState().Commit}
		}
		if err := log.Append(hardState, write.entries); err != nil {
			return err
		}
	}
	if len(work.writes) > 0 {
		onWritten := func() { n.releaseSideWrites(work.sideWrites) }
		if err := log.SyncWithCallback(onWritten); err != nil {
			return err
		}
	} else if len(work.pings) > 0 {
		if err := log.RewriteEndMarker(); err != nil {
			return err
		}
	}
	if work.markComplete {
		if err := log.SetComplete(true); err != nil {
			return err
		}
	}
	if work.rotate {
		if err := log.Rotate(); vfs.IsDiskFull(err) {
			work.rotate = false
		} else if err != nil {
			return err
		}
	}
	if work.truncateIndex > 0 {
		return log.TruncatePrefix(work.truncateIndex)
	}
	return nil
}

func (n *Node) finishAppend(work appendWork) {
	queue := &n.appends
	queue.isBusy, queue.writing = false, nil
	if len(work.writes) > 0 {
		n.metrics.syncSeconds.Observe((n.now - queue.busySince).Seconds())
	}
	sideIndex := queue.side.durableLast.Index
	n.finishSidePeriod()
	for _, write := range work.writes {
		term, vote := write.hardState.GetTerm(), write.hardState.GetVote()
		if vote != raft.None && (vote != queue.durableVote || term != queue.durableTerm) && n.leaderID == raft.None {
			// The vote, or the request for votes, is sent only now. The other voters' syncs may be as slow as this one or
			// as a late vote, and can wait for an earlier one.
			n.election.PostponeCampaign(n.now + min(2*max(n.now-queue.busySince, n.election.GetVoteDelay()), request.Timeout))
			queue.voteTime = n.now
			if vote != n.id {
				n.election.RecordCandidateContact(n.now)
			}
		}
		queue.durableTerm, queue.durableVote, queue.durableCommit = term, vote, write.hardState.GetCommit()
		if len(write.entries) > 0 {
			queue.durableLast = logentry.GetPosition(write.entries[len(write.entries)-1])
		}
		if len(write.entries) > 0 && queue.durableLast.Index > sideIndex {
			n.metrics.stages.recordSinceArrival(n.metrics.stages.log, n.now, queue.durableLast.Index)
		}
	}
	// Raft itself delivers durable entries once they are committed.
	n.applies.unstable = slices.DeleteFunc(n.applies.unstable, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= queue.durableLast.Index
	})
	if work.incarnations != nil {
		n.incarnations.durable = work.incarnations
	}
	if work.markComplete {
		n.publishTrust()
	}
	if work.rotate {
		n.checkpoints.finishRotation(queue.durableLast.Index)
	}
	for _, ping := range work.pings {
		n.sendControl(ping.RelayID, control{Ping: &ping})
	}
	responses := queue.inProgress
	queue.inProgress = nil
	if n.fetch.staged != nil {
		n.applySignal.notify()
		return
	}
	n.deliverResponses(responses)
	n.checkCaughtUp()
}

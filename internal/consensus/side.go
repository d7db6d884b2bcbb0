package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// This file acknowledges entries before the log has synced them. While one sync of the log is in progress, the entries
// for the next are also synced to side files. Everything but the acknowledgement still waits for the log.
//
// Invariant: an entry is acknowledged only if the log and the side files have synced it and all earlier ones, and if the log
// has at least written it. So only a power loss or a failed sync makes a start depend on a side file.

// sideWrite is one call of wal.SideFile.Write.
type sideWrite struct {
	file        *wal.SideFile
	commitIndex uint64
	entries     []*raftpb.Entry
	// writeCount is the number of elements of appendWork.writes that this and the earlier side writes of that work hold.
	writeCount int
	isDurable  bool
}

type sideQueue struct {
	// nextIndex follows the entries of the work in progress. It is zero unless findPlainEnd has accepted that work.
	nextIndex uint64
	// unstarted wait for stepSideWrite. released belong to the work in progress, which the log has written.
	unstarted, released []*sideWrite
	// durableLast is the last entry that a side write has acknowledged during the work in progress.
	durableLast logentry.Position
}

// SetOverlapsSyncs sets whether the log may have side files.
func (n *Node) SetOverlapsSyncs(isEnabled bool) { n.overlapsSyncs.Store(isEnabled) }

// getRecoverableLast returns the last entry that outlasts a power loss.
func (q *appendQueue) getRecoverableLast() logentry.Position {
	if q.durableLast.IsBefore(q.side.durableLast) {
		return q.side.durableLast
	}
	return q.durableLast
}

// findPlainEnd returns the index after the entries of work, if it only adds ordinary entries of the log's term from
// nextIndex on. Otherwise it returns zero, and a side file could not stand in for work.
func (q *appendQueue) findPlainEnd(work *appendWork, nextIndex uint64) uint64 {
	if len(work.writes) == 0 || work.rotate || work.markComplete || work.markLoss || work.incarnations != nil ||
		q.durableLast.Term != q.durableTerm {
		return 0
	}
	for _, write := range work.writes {
		if len(write.entries) == 0 || write.hardState.GetTerm() != q.durableTerm || write.hardState.GetVote() != q.durableVote {
			return 0
		}
		for _, entry := range write.entries {
			if entry.GetIndex() != nextIndex || entry.GetTerm() != q.durableTerm || entry.GetType() != raftpb.EntryNormal {
				return 0
			}
			nextIndex++
		}
	}
	return nextIndex
}

// startSidePeriod is called when stepAppend takes work.
func (q *appendQueue) startSidePeriod(work *appendWork) {
	q.side.nextIndex = q.findPlainEnd(work, q.durableLast.Index+1)
	if q.side.nextIndex == 0 {
		work.sideWrites = nil
	}
}

// finishSidePeriod is called when the log has synced the work in progress.
func (n *Node) finishSidePeriod() {
	side := &n.appends.side
	if side.nextIndex > 0 {
		n.overlap.RecordSync(n.now - n.appends.busySince)
	}
	side.nextIndex, side.released, side.durableLast = 0, nil, logentry.Position{}
}

// queueSideWrite copies the pending entries that no side write has, if one is due.
func (n *Node) queueSideWrite() {
	queue := &n.appends
	side, work := &queue.side, &queue.pending
	if side.nextIndex == 0 || !n.overlap.IsSideWriteDue(len(work.sideWrites), n.now-queue.busySince) {
		return
	}
	// The only voter must record the end of every sync, and a start can need space for the entries of the side files.
	if !n.overlapsSyncs.Load() || n.isSoleVoter || n.isDiskFull.Load() || queue.findPlainEnd(work, side.nextIndex) == 0 {
		return
	}
	next := &sideWrite{commitIndex: n.commitIndex, writeCount: len(work.writes)}
	writes := work.writes
	if len(work.sideWrites) > 0 {
		writes = writes[work.sideWrites[len(work.sideWrites)-1].writeCount:]
	}
	for _, write := range writes {
		next.entries = append(next.entries, write.entries...)
	}
	if !n.config.Log.FitsSideFile(next.entries) {
		return
	}
	if next.file = n.config.Log.AcquireSideFile(queue.durableLast.Term, queue.durableLast.Index); next.file != nil {
		work.sideWrites, side.unstarted = append(work.sideWrites, next), append(side.unstarted, next)
		n.sideSignal.notify()
	}
}

// stepSideWrite executes one side write, and reports whether there was any.
func (n *Node) stepSideWrite() bool {
	n.mutex.Lock()
	side := &n.appends.side
	if n.failure != nil || len(side.unstarted) == 0 {
		n.mutex.Unlock()
		return false
	}
	write := side.unstarted[0]
	if side.unstarted = slices.Delete(side.unstarted, 0, 1); len(side.unstarted) > 0 {
		n.sideSignal.notify()
	}
	n.mutex.Unlock()

	isDurable, err := write.file.Write(write.commitIndex, write.entries)
	if err != nil {
		n.Stop(fmt.Errorf("write log: %w", err))
		return false
	}
	return n.update(func() {
		write.isDurable = isDurable
		n.acknowledgeSideWrites()
	})
}

// releaseSideWrites is called when the log has written, and not synced, the entries of writes.
func (n *Node) releaseSideWrites(writes []*sideWrite) {
	if len(writes) > 0 {
		n.update(func() {
			n.appends.side.released = writes
			n.acknowledgeSideWrites()
		})
	}
}

// acknowledgeSideWrites delivers the acknowledgements that the durable prefix of the released side writes covers.
func (n *Node) acknowledgeSideWrites() {
	queue, side := &n.appends, &n.appends.side
	if len(side.released) == 0 || !side.released[0].isDurable || n.isSoleVoter || n.fetch.staged != nil {
		return
	}
	for ; len(side.released) > 0 && side.released[0].isDurable; side.released = side.released[1:] {
		entries := side.released[0].entries
		side.durableLast = logentry.GetPosition(entries[len(entries)-1])
	}
	n.metrics.stages.recordSinceArrival(n.metrics.stages.log, n.now, side.durableLast.Index)
	var acknowledgements []*raftpb.Message
	queue.inProgress = slices.DeleteFunc(queue.inProgress, func(response *raftpb.Message) bool {
		isCovered := isAcknowledgement(response) && response.GetTerm() == side.durableLast.Term && response.GetIndex() <= side.durableLast.Index
		if isCovered {
			acknowledgements = append(acknowledgements, response)
		}
		return isCovered
	})
	n.deliverResponses(acknowledgements)
}

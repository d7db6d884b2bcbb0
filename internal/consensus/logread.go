package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxLoadedApplyBytes bounds one read of entries for the state machine.
const maxLoadedApplyBytes = 1 << 20

// logReadState is that of stepLogRead, whose read can outlast a leadership.
type logReadState struct {
	// isBusy reports that stepLogRead is reading, since busySince.
	isBusy    bool
	busySince time.Duration
	// requests wait for stepEntryRequest, including the one in progress.
	requests []entryRequest
}

// unreadAppend carries the committed entries after previousIndex, up to and including lastIndex, to followerID.
type unreadAppend struct{ followerID, previousIndex, lastIndex uint64 }

// fillPlaceholders replaces each nil element of entries, which start at firstIndex, by an entry without a term or data.
// Raft needs only the index and the type of a committed entry. No placeholder is sent or applied: see
// removeProbeEntries and loadQueuedEntries.
func (n *Node) fillPlaceholders(entries []*raftpb.Entry, firstIndex uint64) {
	for offset := 0; offset < len(entries) && entries[offset] == nil; offset++ {
		index := firstIndex + uint64(offset)
		entries[offset] = &raftpb.Entry{Index: &index}
		if n.quorums.HasChangeAt(index) {
			entries[offset].Type = raftpb.EntryConfChange.Enum()
		}
	}
}

func isPlaceholder(entry *raftpb.Entry) bool { return entry.GetTerm() == 0 }

// isNextReplicatedIndex reports whether Raft would count the entry at index as sent to a follower that it does not probe.
func (n *Node) isNextReplicatedIndex(index uint64) (isNext bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isNext = isNext || id != n.id && progress.State == tracker.StateReplicate && progress.Next == index
	})
	return isNext
}

// loadQueuedEntries replaces the first count placeholders of the apply queue, or some of them. Only stepApply calls it,
// so nothing else removes entries from the queue meanwhile.
func (n *Node) loadQueuedEntries(firstIndex uint64, count int) bool {
	entries, err := n.config.Log.Entries(firstIndex, firstIndex+uint64(count), maxLoadedApplyBytes)
	if err != nil {
		n.Stop(fmt.Errorf("read log entries from %d: %w", firstIndex, err))
		return false
	}
	return n.update(func() {
		copy(n.applies.entries, entries)
		for _, entry := range entries {
			n.applies.sizeBytes += len(entry.GetData())
		}
	})
}

func (l *leadership) hasUnreadAppend(id uint64) bool {
	return slices.ContainsFunc(l.unreadAppends, func(queued unreadAppend) bool { return queued.followerID == id })
}

// stepLogRead reads and sends the first queued append, or else answers a request for entries. It reports whether there
// was either.
func (n *Node) stepLogRead() bool {
	n.mutex.Lock()
	lead := n.leadership
	if n.failure != nil || lead == nil || len(lead.unreadAppends) == 0 {
		n.mutex.Unlock()
		return n.stepEntryRequest()
	}
	queued := lead.unreadAppends[0]
	n.logRead.isBusy, n.logRead.busySince = true, n.config.Clock.ReadMonotonic()
	n.mutex.Unlock()

	entries, err := n.config.Log.Entries(queued.previousIndex+1, queued.lastIndex+1, maxCatchUpMessageBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		n.Stop(fmt.Errorf("read log entries %d to %d: %w", queued.previousIndex+1, queued.lastIndex, err))
		return false
	}
	return n.update(func() {
		n.logRead.isBusy, lead.unreadAppends = false, lead.unreadAppends[1:]
		if n.leadership == lead && err == nil {
			n.sendForgedAppend(queued.followerID, queued.previousIndex, entries)
		}
	})
}

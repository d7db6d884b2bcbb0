package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/catchup"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// A follower that is far behind gets references: appends that name their entries by the position of the last one. It
// pulls those entries from several members. See journal/catch-up-at-peak.md.
const (
	// DefaultLargeBacklogBytes is more than a current follower can have in flight.
	DefaultLargeBacklogBytes = maxInflightBytes
	// A reference names 1/referenceDivisor of Config.LargeBacklogBytes, or a single entry.
	referenceDivisor = 32
	// The requests that are pending at one source take at most 1/pulledQueueDivisor of its queue for this member.
	pulledQueueDivisor = 8
	// maxEntryRequestCount bounds the requests that wait for stepLogRead.
	maxEntryRequestCount = 256
	referenceBytes       = 8 + 8
)

// pullState is the follower's side. Its puller is nil before the first reference of term.
type pullState struct {
	puller *catchup.Puller
	term   uint64
}

func (s pullState) isActive() bool { return s.puller != nil && s.puller.GetQueuedCount() > 0 }

// entryRequest is a control.EntryRequest of member requesterID.
type entryRequest struct {
	catchup.Range
	requesterID uint64
}

// SetSendsReferences states whether every member can pull and serve entries.
func (n *Node) SetSendsReferences(sendsReferences bool) { n.sendsReferences.Store(sendsReferences) }

// shouldStartReferences reports whether the stream to follower id, which has acknowledged index, must change to references.
func (n *Node) shouldStartReferences(id, index uint64) bool {
	return n.sendsReferences.Load() && !n.leadership.hasUnreadAppend(id) &&
		index < n.config.Log.GetRetentionIndex(n.config.LargeBacklogBytes)
}

// getReferenceWindowBytes exceeds maxInflightBytes, because a pull adds a round trip, and waits for its slowest source.
func (n *Node) getReferenceWindowBytes() uint64 {
	return uint64(max(maxInflightBytes, n.config.Memory.GetBytes(membudget.PeerQueue)))
}

func encodeReference(last logentry.Position) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, last.Index), last.Term)
}

// getAppendEnd returns the position of the last entry that request carries or names, or zero.
func getAppendEnd(request *raftpb.Message) logentry.Position {
	if entries := request.GetEntries(); len(entries) > 0 {
		return logentry.GetPosition(entries[len(entries)-1])
	}
	if encoded := request.GetContext(); len(encoded) == referenceBytes {
		return logentry.Position{Index: binary.LittleEndian.Uint64(encoded), Term: binary.LittleEndian.Uint64(encoded[8:])}
	}
	return logentry.Position{}
}

// getPuller returns nil unless a reference of the current term has arrived.
func (n *Node) getPuller() *catchup.Puller {
	if n.pull.term != n.term || n.leaderID == raft.None || n.fetch.staged != nil {
		n.pull = pullState{}
	}
	return n.pull.puller
}

// tryQueueAppend reports whether request is a reference, or must wait for an earlier one. Otherwise Raft takes it at once,
// as an empty append if it is a reference.
func (n *Node) tryQueueAppend(request *raftpb.Message) (isQueued bool) {
	isReference := len(request.GetContext()) == referenceBytes
	if !isReference && !n.pull.isActive() {
		return false
	}
	n.drainReady()
	if request.GetTerm() != n.term || request.GetFrom() != n.leaderID {
		return false
	}
	puller, last := n.getPuller(), getAppendEnd(request)
	if puller == nil {
		maxPendingCount := n.config.Memory.GetBytes(membudget.PeerQueue) / pulledQueueDivisor / (DefaultLargeBacklogBytes / referenceDivisor)
		puller = catchup.NewPuller(max(1, maxPendingCount))
		n.pull = pullState{puller: puller, term: n.term}
	}
	isContinued := request.GetIndex() <= n.lastIndex
	if isContinued && (!isReference || last.Index <= n.commitIndex) || !isContinued && request.GetIndex() > puller.GetLastIndex() {
		return false
	}
	if puller.GetQueuedCount() < maxInflightMessages {
		puller.AddAppend(request, last)
	}
	n.sendEntryRequests()
	return true
}

// sendEntryRequests also runs in each tick.
func (n *Node) sendEntryRequests() {
	if puller := n.getPuller(); n.pull.isActive() {
		puller.SendRequests(n.now, n.rateLimit.GetRate(), n.listFollowerSources(), n.leaderID, func(sourceID uint64, requested catchup.Range) {
			n.sendControl(sourceID, control{EntryRequest: &requested})
		})
	}
}

// handlePulledEntries takes an answer to control.EntryRequest.
func (n *Node) handlePulledEntries(from uint64, answer *raftpb.Message) {
	puller := n.getPuller()
	if puller == nil {
		return
	}
	if puller.HandleEntries(n.now, from, answer.GetIndex(), answer.GetEntries()) && from == n.leaderID {
		n.pull = pullState{} // The leader has truncated its log, and will ask for a snapshot.
		return
	}
	for request := puller.TakeAppend(); request != nil && n.failure == nil; request = puller.TakeAppend() {
		n.metrics.pulledEntries.Add(float64(len(request.GetEntries())))
		n.handleQueuedAppend(request)
	}
	n.sendEntryRequests()
}

func (n *Node) queueEntryRequest(from uint64, requested catchup.Range) {
	queued := entryRequest{requested, from}
	if len(n.logRead.requests) < maxEntryRequestCount && !slices.Contains(n.logRead.requests, queued) {
		n.logRead.requests = append(n.logRead.requests, queued)
		n.logReadSignal.notify()
	}
}

// stepEntryRequest answers the first queued request, and reports whether there was one.
func (n *Node) stepEntryRequest() bool {
	n.mutex.Lock()
	if n.failure != nil || len(n.logRead.requests) == 0 {
		n.mutex.Unlock()
		return false
	}
	request, isLeader := n.logRead.requests[0], n.leadership != nil
	n.logRead.isBusy, n.logRead.busySince = true, n.config.Clock.ReadMonotonic()
	n.mutex.Unlock()

	answer := &raftpb.Message{Index: &request.PreviousIndex}
	var err error
	answer.Entries, err = n.readRange(request.Range)
	if err != nil && isLeader {
		n.Stop(err) // No other member need have these entries.
		return false
	} else if err != nil {
		n.logger.Warn("failed to read log entries for another member", "error", err)
	}
	encoded := appendProtobuf(nil, answer)
	return n.update(func() {
		n.logRead.isBusy, n.logRead.requests = false, n.logRead.requests[1:]
		n.sendMessage(request.requesterID, n.beginMessage(messagePulledEntries), encoded)
	})
}

// readRange returns no entries if the log lacks one of requested. A leader has named them as committed, so a log that has
// the last one never replaces any.
func (n *Node) readRange(requested catchup.Range) ([]*raftpb.Entry, error) {
	if term, err := n.config.Log.Term(requested.Last.Index); err != nil || term != requested.Last.Term {
		return nil, nil //nolint:nilerr // The error means that the index is outside the log.
	}
	entries, err := n.config.Log.Entries(requested.PreviousIndex+1, requested.Last.Index+1, maxInflightBytes)
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read log entries %d to %d: %w", requested.PreviousIndex+1, requested.Last.Index, err)
	}
	return entries, nil
}

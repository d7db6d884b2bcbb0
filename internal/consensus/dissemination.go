package consensus

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/dissemination"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
)

// This file is a follower's side of dissemination: it sends its large forwards to the other followers, and restores the
// entries from which the leader has omitted records. To the rest of the Node, a held append is one that the network delays.

const (
	// defaultMinSharedBytes is the size of a forward whose bytes cost the leader more than the messages cost the followers.
	defaultMinSharedBytes = 16 << 10
	// recordRequestDelay is the time for which a record may follow its entry before the leader is asked for it.
	recordRequestDelay = 5 * time.Millisecond
)

// heldAppend lacks records, or follows an append that does.
type heldAppend struct {
	message
	arrivalTime time.Duration
	// requestedIDs holds the processes whose records were missing when isChecked was set.
	requestedIDs []uint64
	isChecked    bool
}

type disseminationState struct {
	cache         dissemination.Cache
	subscriptions dissemination.Subscriptions
	// held is in the order of arrival from member heldSenderID.
	held         []heldAppend
	heldSenderID uint64
}

// sendForward sends forward to the leader, and its records to the subscribers if they are large.
func (n *Node) sendForward(forward proposal.Forward) {
	sizeBytes := logentry.SumEncodedBytes(forward.Records)
	n.dissemination.subscriptions.RecordForward(sizeBytes)
	var receiverIDs []uint64
	if sizeBytes >= n.config.MinSharedBytes && !forward.HasRepetition && n.sharesRecords.Load() {
		receiverIDs = n.dissemination.subscriptions.ListReceivers(n.now, n.leaderID)
	}
	if len(receiverIDs) == 0 {
		n.sendMessage(n.leaderID, logentry.AppendRecords(n.beginForward(messageForward, forward), forward.Records))
		return
	}
	encoded := logentry.AppendRecords(make([]byte, 0, sizeBytes), forward.Records)
	receiverIDs = slices.DeleteFunc(receiverIDs, func(id uint64) bool { return !n.sendMessage(id, n.beginMessage(messageRecords), encoded) })
	buffer := binary.LittleEndian.AppendUint32(n.beginForward(messageSharedForward, forward), uint32(len(receiverIDs)))
	for _, id := range receiverIDs {
		buffer = binary.LittleEndian.AppendUint64(buffer, id)
	}
	n.sendMessage(n.leaderID, buffer, encoded)
}

// addRecords retains the records that another follower has proposed, or that the leader has sent on request.
func (n *Node) addRecords(from uint64, records []logentry.Record) {
	state := &n.dissemination
	switch {
	case len(records) == 0:
	case from == state.heldSenderID && len(state.held) > 0:
		// The leader's limit on the entries in flight bounds these.
		state.cache.AddRecords(n.now, records, math.MaxInt)
	case from != n.leaderID:
		state.subscriptions.RecordSource(from, records[0].ProposerID)
		state.cache.AddRecords(n.now, records, n.config.Memory.GetMaxSharedRecordBytes())
	}
}

func (n *Node) findRecord(proposerID, sequence uint64) (record logentry.Record, isFound bool) {
	if proposerID == n.proposerID {
		if own := n.proposals.FindRecord(sequence); own != nil {
			return *own, true
		}
	}
	return n.dissemination.cache.FindRecord(proposerID, sequence)
}

// receiveAppend passes an append on, or holds it until it and all earlier ones are complete.
func (n *Node) receiveAppend(from uint64, received *message) {
	state := &n.dissemination
	if from != state.heldSenderID {
		state.held, state.heldSenderID = nil, from
	}
	if len(state.held) == 0 && n.tryDeliverAppend(from, received, nil) {
		return
	}
	// An earlier release answers no request, and omits only this member's own records.
	if n.sharesRecords.Load() {
		received.partial.Data = bytes.Clone(received.partial.Data)
		state.held = append(state.held, heldAppend{message: *received, arrivalTime: n.now})
	}
}

// tryDeliverAppend returns false if received lacks a record. requestedIDs is that field of heldAppend.
func (n *Node) tryDeliverAppend(from uint64, received *message, requestedIDs []uint64) (isDone bool) {
	request, state, usesCache := received.raft, &n.dissemination, false
	if received.kind == messagePartialAppend {
		data, err := received.partial.RestoreData(n.findRecord, request.GetContext())
		if err != nil {
			n.logger.Warn("dropping an append", "index", request.GetIndex()+1, "error", err)
			return true
		}
		if data == nil {
			return false
		}
		for _, gap := range received.partial.Gaps {
			isLate := slices.Contains(requestedIDs, gap.ProposerID)
			usesCache = usesCache || gap.ProposerID != n.proposerID && !isLate
			state.subscriptions.RecordArrival(n.now, gap.ProposerID, isLate)
			for _, sequence := range gap.Sequences {
				state.cache.RemoveRecord(gap.ProposerID, sequence)
			}
		}
		received.kind, request.GetEntries()[0].Data, request.Context = messageRaft, data, nil
	}
	// A member that is sent committed entries in full is catching up, and would only be sent their successors twice.
	if entries := request.GetEntries(); len(entries) == 1 && (usesCache || entries[0].GetIndex() > request.GetCommit()) {
		n.renewSubscriptions(from, len(entries[0].GetData()))
	}
	n.deliverMessage(from, received)
	return true
}

func (n *Node) renewSubscriptions(leaderID uint64, entryBytes int) {
	subscriptions := &n.dissemination.subscriptions
	isUseful := entryBytes >= n.config.MinSharedBytes && n.sharesRecords.Load() && n.config.Memory.GetMaxSharedRecordBytes() > 0
	if !isUseful || !subscriptions.RecordEntry(n.now, entryBytes) {
		return
	}
	for _, member := range n.applied.Membership.Members {
		if member.ID != n.id && member.ID != leaderID && !subscriptions.IsSuspended(n.now, member.ID) {
			n.sendControl(member.ID, control{IsSubscribing: true})
		}
	}
}

// releaseAppends passes on the held appends that are complete, and requests the records that are late. It gives up well
// before an election timeout, and Raft then sends those entries again.
func (n *Node) releaseAppends() {
	state := &n.dissemination
	for len(state.held) > 0 && n.tryDeliverAppend(state.heldSenderID, &state.held[0].message, state.held[0].requestedIDs) {
		state.held[0], state.held = heldAppend{}, state.held[1:]
	}
	if len(state.held) > 0 && n.now-state.held[0].arrivalTime >= n.config.ElectionTimeout/2 {
		n.metrics.droppedAppends.Add(float64(len(state.held)))
		state.held = nil
	}
	for index := 0; index < len(state.held) && n.now-state.held[index].arrivalTime >= recordRequestDelay; index++ {
		if held := &state.held[index]; !held.isChecked {
			held.requestedIDs, held.isChecked = held.partial.ListMissingProposers(n.findRecord), true
			if len(held.requestedIDs) > 0 {
				n.sendControl(state.heldSenderID, control{MissingRecords: &recordRequest{held.raft.GetIndex() + 1, held.requestedIDs}})
			}
		}
	}
}

func (n *Node) tickDissemination() {
	n.dissemination.cache.DropExpiredRecords(n.now)
	n.releaseAppends()
	if n.leadership != nil {
		n.trimLedger()
	}
}

func isAppend(received *message) bool { return received.raft.GetType() == raftpb.MsgApp }

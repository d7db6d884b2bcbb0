package consensus

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/dissemination"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// This file is the leader's side of dissemination: it omits the records that a follower has from the first transmission
// of an entry, and sends them on request.

// minOmittedBytes is the size of a follower's records from which their omission repays its header.
const minOmittedBytes = 256

// recordRequest asks the leader for the records of some processes that it has omitted from the entry with Index.
type recordRequest struct {
	Index       uint64   `json:"index"`
	ProposerIDs []uint64 `json:"proposerIDs"`
}

// SetOmitsRecords sets whether all members accept an append without their own records, and without those of others.
func (n *Node) SetOmitsRecords(omitsOwn, omitsShared bool) {
	n.omitsRecords.Store(omitsOwn)
	n.sharesRecords.Store(omitsShared)
}

// setHolders marks the records that member from has forwarded, and has also sent to receiverIDs.
func (n *Node) setHolders(records []logentry.Record, from uint64, receiverIDs []uint64) {
	if n.omitsRecords.Load() {
		holders := &logentry.Holders{IDs: append(receiverIDs, from)}
		for index := range records {
			records[index].Holders = holders
		}
	}
}

// recordHolders follows the proposal of an entry of sizeBytes with records.
func (n *Node) recordHolders(records []logentry.Record, sizeBytes int) {
	lead := n.leadership
	lead.proposedIndex = max(lead.proposedIndex, n.lastIndex) + 1
	if sizeBytes >= n.getMinOmittedBytes() {
		lead.ledger.AddEntry(n.now, lead.proposedIndex, sizeBytes, records)
	}
}

func (n *Node) getMinOmittedBytes() int { return min(minOmittedBytes, n.config.MinSharedBytes) }

// omitRecords returns request's only entry without the records that its receiver need not be sent.
func (n *Node) omitRecords(request *raftpb.Message) dissemination.Omission {
	if n.leadership == nil {
		return dissemination.Omission{}
	}
	maxGapCount, entry := 1, request.GetEntries()[0]
	if n.sharesRecords.Load() {
		maxGapCount = math.MaxInt
	}
	return n.leadership.ledger.OmitRecords(request.GetTo(), entry.GetIndex(), n.lastIndex, entry.GetData(), maxGapCount)
}

// sendPartialAppend sends request with omission in place of the data of its only entry.
func (n *Node) sendPartialAppend(request *raftpb.Message, omission dissemination.Omission) (isSent bool) {
	entries := request.GetEntries()
	request.Entries = []*raftpb.Entry{{Term: entries[0].Term, Index: entries[0].Index, Type: entries[0].Type}}
	request.Context = omission.Hash
	defer func() { request.Entries, request.Context = entries, nil }()
	buffer := dissemination.AppendGaps(n.beginMessage(messagePartialAppend), omission.Gaps, proto.Size(request))
	n.metrics.omittedBytes.Add(float64(omission.OmittedBytes))
	return n.sendMessage(request.GetTo(), appendProtobuf(buffer, request), omission.Parts...)
}

func (n *Node) handleRecordRequest(from uint64, request *recordRequest) {
	parts := n.leadership.ledger.ListOmittedRecords(from, request.Index, request.ProposerIDs)
	for _, part := range parts {
		n.metrics.requestedBytes.Add(float64(len(part)))
	}
	if len(parts) > 0 {
		n.sendMessage(from, n.beginMessage(messageRecords), parts...)
	}
}

// trimLedger keeps at least the entries that can be in flight, whose records a follower may request.
func (n *Node) trimLedger() {
	matchIndexes := map[uint64]uint64{}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { matchIndexes[id] = progress.Match })
	n.leadership.ledger.DropEntries(n.now, max(maxInflightBytes, n.config.Memory.GetMaxSharedRecordBytes()), matchIndexes)
}

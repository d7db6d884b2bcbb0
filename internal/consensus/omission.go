package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// A follower still has the records that it proposed, so the leader omits them from a new entry that it sends there.
// The follower drops the append if one of those proposals has ended, and Raft then sends the entry again, in full.

const (
	// minOmittedBytes is the size of a follower's records from which their omission repays its header.
	minOmittedBytes = 256
	// omissionHeaderBytes holds the proposer id, the offset and the number of the records, and the size of the request.
	omissionHeaderBytes = 8 + 4 + 4 + 4
	sequenceBytes       = 8
)

// proposerState is what a leader knows of the process of one follower.
type proposerState struct {
	proposerID uint64
	// sentIndex is the highest index of an entry that was sent without this follower's records.
	sentIndex uint64
}

// omission describes the consecutive records that are missing at offset of data, an entry's data.
type omission struct {
	proposerID uint64
	offset     int
	// sequences and data alias the received message.
	sequences, data []byte
}

// SetOmitsRecords sets whether all members accept an append without their own records.
func (n *Node) SetOmitsRecords(isEnabled bool) { n.omitsRecords.Store(isEnabled) }

// recordProposer remembers the process of member id from the records that it has forwarded.
func (n *Node) recordProposer(id uint64, records []logentry.Record) {
	if n.leadership != nil && len(records) > 0 && n.omitsRecords.Load() {
		n.leadership.proposers[id] = proposerState{records[0].ProposerID, n.leadership.proposers[id].sentIndex}
	}
}

// findOmittedRecords returns the range in the data of request's only entry that its receiver need not be sent.
func (n *Node) findOmittedRecords(request *raftpb.Message) (start, end int) {
	entry := request.GetEntries()[0]
	if n.leadership == nil || entry.GetIndex() != n.lastIndex || entry.GetType() != raftpb.EntryNormal {
		return 0, 0
	}
	proposer, isKnown := n.leadership.proposers[request.GetTo()]
	if !isKnown || proposer.sentIndex >= entry.GetIndex() {
		return 0, 0
	}
	n.leadership.proposers[request.GetTo()] = proposerState{proposer.proposerID, entry.GetIndex()}
	return logentry.FindProposerRecords(entry.GetData(), proposer.proposerID)
}

// sendWithoutRecords sends request, whose only entry has the records of its receiver in the range [start, end).
func (n *Node) sendWithoutRecords(request *raftpb.Message, start, end int) (isSent bool) {
	entries := request.GetEntries()
	data := entries[0].GetData()
	records, _ := logentry.DecodeRecords(data[start:end]) // This member has encoded them.
	request.Entries = []*raftpb.Entry{{Term: entries[0].Term, Index: entries[0].Index, Type: entries[0].Type}}
	defer func() { request.Entries = entries }()
	buffer := binary.LittleEndian.AppendUint64(n.beginMessage(messagePartialAppend), records[0].ProposerID)
	for _, number := range []int{start, len(records), proto.Size(request)} {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(number))
	}
	for index := range records {
		buffer = binary.LittleEndian.AppendUint64(buffer, records[index].Sequence)
	}
	n.metrics.omittedBytes.Add(float64(end - start))
	return n.sendMessage(request.GetTo(), appendProtobuf(buffer, request), data[:start], data[end:])
}

func decodePartialAppend(body []byte) (request *raftpb.Message, omitted omission, err error) {
	if len(body) < omissionHeaderBytes {
		return nil, omitted, logentry.ErrTruncated
	}
	readNumber := func(offset int) int { return int(binary.LittleEndian.Uint32(body[offset:])) }
	requestOffset := omissionHeaderBytes + readNumber(12)*sequenceBytes
	dataOffset := requestOffset + readNumber(16)
	if dataOffset+readNumber(8) > len(body) {
		return nil, omitted, logentry.ErrTruncated
	}
	request = new(raftpb.Message)
	err = proto.Unmarshal(body[requestOffset:dataOffset], request)
	if err == nil && len(request.GetEntries()) != 1 {
		err = fmt.Errorf("a partial append has %d entries, expected 1", len(request.GetEntries()))
	}
	return request, omission{
		proposerID: binary.LittleEndian.Uint64(body), offset: readNumber(8),
		sequences: body[omissionHeaderBytes:requestOffset], data: body[dataOffset:],
	}, err
}

// restoreRecords sets the data of entry, and reports whether this process still has all omitted records.
func (n *Node) restoreRecords(entry *raftpb.Entry, omitted *omission) (isRestored bool) {
	records, sizeBytes := make([]*logentry.Record, 0, len(omitted.sequences)/sequenceBytes), len(omitted.data)
	for sequence := range slices.Chunk(omitted.sequences, sequenceBytes) {
		record := n.proposals.FindRecord(binary.LittleEndian.Uint64(sequence))
		if record == nil || record.ProposerID != omitted.proposerID {
			return false
		}
		records, sizeBytes = append(records, record), sizeBytes+record.GetEncodedBytes()
	}
	data := append(make([]byte, 0, sizeBytes), omitted.data[:omitted.offset]...)
	for _, record := range records {
		data = logentry.AppendRecord(data, record)
	}
	entry.Data = append(data, omitted.data[omitted.offset:]...)
	return true
}

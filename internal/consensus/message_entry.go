package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// minUncopiedEntryBytes is the size of an entry's data from which a copy costs more than appendEntryPrefix.
const minUncopiedEntryBytes = 1 << 10

// The numbers of raftpb.Message.Entries and raftpb.Entry.Data.
const (
	messageEntriesField protowire.Number = 7
	entryDataField      protowire.Number = 4
)

// sendSingleEntry sends a message with one entry, without a copy of its data.
func (n *Node) sendSingleEntry(request *raftpb.Message) (isSent bool) {
	if omission := n.omitRecords(request); omission.OmittedBytes >= n.getMinOmittedBytes() {
		return n.sendPartialAppend(request, omission)
	}
	data := request.GetEntries()[0].GetData()
	if len(data) < minUncopiedEntryBytes {
		return n.sendMessage(request.GetTo(), appendProtobuf(n.beginMessage(messageRaft), request))
	}
	return n.sendMessage(request.GetTo(), appendEntryPrefix(n.beginMessage(messageRaft), request, len(data)), data)
}

// appendEntryPrefix appends the encoding of request, which has one entry, up to that entry's data of dataBytes.
func appendEntryPrefix(buffer []byte, request *raftpb.Message, dataBytes int) []byte {
	entries := request.GetEntries()
	request.Entries = nil
	buffer = appendProtobuf(buffer, request)
	request.Entries = entries
	header := &raftpb.Entry{Term: entries[0].Term, Index: entries[0].Index, Type: entries[0].Type}
	entryBytes := proto.Size(header) + protowire.SizeTag(entryDataField) + protowire.SizeBytes(dataBytes)
	buffer = protowire.AppendTag(buffer, messageEntriesField, protowire.BytesType)
	buffer = appendProtobuf(protowire.AppendVarint(buffer, uint64(entryBytes)), header)
	return protowire.AppendVarint(protowire.AppendTag(buffer, entryDataField, protowire.BytesType), uint64(dataBytes))
}

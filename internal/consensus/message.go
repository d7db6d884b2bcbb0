package consensus

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/absence"
	"github.com/voskar-cloud/revstore/internal/consensus/catchup"
	"github.com/voskar-cloud/revstore/internal/consensus/dissemination"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/outlier"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// The byte layouts in this file are specified in docs/formats/consensus.md.
const (
	messageHeaderBytes = 1 + 8
	forwardHeaderBytes = 8 + 8
	heartbeatTimeBytes = 8 + 8
)

type messageKind byte

const (
	messageRaft messageKind = iota + 1
	messageForward
	messageControl
	messageGossip
	// messagePartialAppend is an append without the records that its receiver has.
	messagePartialAppend messageKind = 6
	// messageSharedForward is a forward that names the other receivers of its records, which get messageRecords.
	messageSharedForward messageKind = 7
	messageRecords       messageKind = 8
	// messagePulledEntries answers control.EntryRequest.
	messagePulledEntries messageKind = 9
)

// message is a decoded peer message. Only the fields that belong to its kind are set.
type message struct {
	kind messageKind
	// unixNanos is the sender's wall clock.
	unixNanos int64
	raft      *raftpb.Message
	pulled    *raftpb.Message
	partial   dissemination.Partial
	// forward has only its Records in messageRecords.
	forward     proposal.Forward
	receiverIDs []uint64
	control     control
	gossip      []byte
	probe       *outlier.Probe
	// incarnations is the sender's rejoin.Incarnations, in Raft's messages, probes and reports.
	incarnations []byte
}

// control is a message outside the path of a call, of which one field besides Incarnations is set.
type control struct {
	Probe  *rejoin.Probe  `json:"probe,omitempty"`
	Report *rejoin.Report `json:"report,omitempty"`
	// Incarnations accompanies Probe and Report. Alone, it answers a message of a superseded incarnation.
	Incarnations []byte `json:"incarnations,omitempty"`
	// Timing is an encoded outlier.Probe. Earlier releases ignore it, and would log a message of a new kind.
	Timing []byte `json:"timing,omitempty"`
	// ResignedTerm announces that the sender has stopped leading that term.
	ResignedTerm uint64 `json:"resignedTerm,omitempty"`
	// ReceivingTerm tells the leader of that term that the sender is in the middle of receiving one of its messages.
	ReceivingTerm uint64 `json:"receivingTerm,omitempty"`
	// IsInstalling reports that the sender is installing a snapshot, and needs the entries after it.
	IsInstalling bool `json:"isInstalling,omitempty"`
	// EntryRequest asks for entries that the leader has named in a reference.
	EntryRequest *catchup.Range `json:"entryRequest,omitempty"`
	// FetchedIndex is the index of the checkpoint that the sender is fetching. It needs no entry up to that.
	FetchedIndex uint64 `json:"fetchedIndex,omitempty"`
	// FirstNeededIndex is the lowest index that a follower of the sender has yet to receive.
	FirstNeededIndex uint64 `json:"firstNeededIndex,omitempty"`
	// Silences holds the time since the last message of each voter that the sender does not hear.
	Silences map[uint64]time.Duration `json:"silences,omitempty"`
	// LogStall precedes a heartbeat response, and is the time for which the sender has waited for one write of its log.
	LogStall time.Duration `json:"logStall,omitempty"`
	// Ping tests whether a voter that does not answer the leader answers a follower.
	Ping *absence.Ping `json:"ping,omitempty"`
	// StalledIDs precedes a resignation, and names the absent voters that the next leader should not count.
	StalledIDs []uint64 `json:"stalledIDs,omitempty"`
	// TransfereeID asks the leader to continue a transfer to that voter, in which it was elected instead.
	TransfereeID uint64 `json:"transfereeID,omitempty"`
	// RemainingVoterIDs tells the receiver that the sender has durably learned of the receiver's removal. The
	// receiver stops once a majority of these members has said so.
	RemainingVoterIDs []uint64 `json:"remainingVoterIDs,omitempty"`
	// Committed is the last entry that the sender has applied, after its removal or another change of the voters.
	Committed *logentry.Position `json:"committed,omitempty"`
	// CommitEpoch accompanies Committed. A receiver that does not know of that epoch would publish a provisional entry.
	CommitEpoch uint64 `json:"commitEpoch,omitempty"`
	// Published is the sender's last publication, while it has no leader or waits for a jump.
	Published *publication `json:"published,omitempty"`
	// IsSubscribing asks another follower for the records of its large forwards.
	IsSubscribing bool `json:"isSubscribing,omitempty"`
	// MissingRecords asks the leader for records that it has omitted, and that their proposer has not delivered.
	MissingRecords *recordRequest `json:"missingRecords,omitempty"`
	// AppliedEpoch accompanies every other field, and is the epoch of the sender's last applied entry.
	AppliedEpoch uint64 `json:"appliedEpoch,omitempty"`
}

func decodeMessage(data []byte) (message, error) {
	if len(data) < messageHeaderBytes {
		return message{}, logentry.ErrTruncated
	}
	decoded := message{kind: messageKind(data[0]), unixNanos: int64(binary.LittleEndian.Uint64(data[1:]))}
	body := data[messageHeaderBytes:]
	var err error
	switch decoded.kind {
	case messageRaft:
		decoded.raft = new(raftpb.Message)
		err = proto.Unmarshal(body, decoded.raft)
	case messagePartialAppend:
		decoded.raft, decoded.partial, err = dissemination.DecodePartial(body)
	case messagePulledEntries:
		decoded.pulled = new(raftpb.Message)
		err = proto.Unmarshal(body, decoded.pulled)
	case messageForward, messageSharedForward:
		decoded.forward, decoded.receiverIDs, err = decodeForward(body, decoded.kind == messageSharedForward)
	case messageRecords:
		// Each record is released by itself.
		decoded.forward.Records, err = logentry.DecodeRecords(body)
		for index := range decoded.forward.Records {
			decoded.forward.Records[index].Payload = bytes.Clone(decoded.forward.Records[index].Payload)
		}
	case messageControl:
		// Decoding into decoded would move every message to the heap.
		var content control
		err = json.Unmarshal(body, &content)
		if err == nil && content.Timing != nil {
			decoded.probe, err = outlier.DecodeProbe(content.Timing)
		}
		decoded.control, decoded.incarnations = content, content.Incarnations
	case messageGossip:
		decoded.gossip = body
	default:
		err = fmt.Errorf("unknown message kind %d", decoded.kind)
	}
	if decoded.raft != nil {
		decoded.incarnations = getIncarnations(decoded.raft)
	}
	return decoded, err
}

func decodeForward(body []byte, hasReceivers bool) (forward proposal.Forward, receiverIDs []uint64, err error) {
	if len(body) < forwardHeaderBytes {
		return forward, nil, logentry.ErrTruncated
	}
	forward.Term, forward.MinSequence = binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[8:])
	body = body[forwardHeaderBytes:]
	if hasReceivers {
		if len(body) < 4 || (len(body)-4)/8 < int(binary.LittleEndian.Uint32(body)) {
			return forward, nil, logentry.ErrTruncated
		}
		receiverIDs, body = make([]uint64, binary.LittleEndian.Uint32(body)), body[4:]
		for index := range receiverIDs {
			receiverIDs[index], body = binary.LittleEndian.Uint64(body), body[8:]
		}
	}
	forward.Records, err = logentry.DecodeRecords(bytes.Clone(body))
	return forward, receiverIDs, err
}

// beginMessage returns the reused send buffer, holding a message header.
func (n *Node) beginMessage(kind messageKind) []byte {
	buffer := append(n.sendBuffer[:0], byte(kind))
	return binary.LittleEndian.AppendUint64(buffer, uint64(n.config.Clock.ReadWall().UnixNano()))
}

func (n *Node) sendMessage(to uint64, buffer []byte, payloads ...[]byte) bool {
	n.sendBuffer, n.sendPayloads, n.hasSent = buffer, append(n.sendPayloads[:0], payloads...), true
	defer clear(n.sendPayloads)
	return n.config.Network.Send(to, buffer, n.sendPayloads...)
}

// appendProtobuf appends a message of Raft, which has no field whose encoding can fail.
func appendProtobuf(buffer []byte, content proto.Message) []byte {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, content)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", content, err))
	}
	return buffer
}

func (n *Node) sendRaft(raftMessage *raftpb.Message) (isSent bool) {
	n.checkSentMessage(raftMessage)
	if !n.addAcknowledgedTerm(raftMessage) {
		return false
	}
	raftMessage.ProtoReflect().SetUnknown(n.incarnations.field)
	if len(raftMessage.GetEntries()) == 1 {
		isSent = n.sendSingleEntry(raftMessage)
	} else {
		isSent = n.sendMessage(raftMessage.GetTo(), appendProtobuf(n.beginMessage(messageRaft), raftMessage))
	}
	if !isSent && raftMessage.GetType() == raftpb.MsgApp {
		n.raft.ReportUnreachable(raftMessage.GetTo())
	}
	return isSent
}

func (n *Node) beginForward(kind messageKind, forward proposal.Forward) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(n.beginMessage(kind), forward.Term), forward.MinSequence)
}

func (n *Node) broadcastControl(content control) {
	for _, id := range n.listPeerIDs() {
		n.sendControl(id, content)
	}
}

func (n *Node) sendControl(to uint64, content control) {
	content.AppliedEpoch = n.applied.getEpoch()
	n.sendMessage(to, append(n.beginMessage(messageControl), mustMarshalJSON(content)...))
}

// Broadcast sends payload to the ReceiveGossip function of every other member, on a best-effort basis.
func (n *Node) Broadcast(payload []byte) {
	n.update(func() {
		for _, id := range n.listPeerIDs() {
			n.sendMessage(id, append(n.beginMessage(messageGossip), payload...))
		}
	})
}

package consensus

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/minio/minlz"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The byte layouts in this file are specified in docs/formats/consensus.md.
const (
	entryFormatVersion = 1
	entryHeaderBytes   = 1 + 8 + 8
	recordHeaderBytes  = 8 + 8 + 1 + 4

	// minCompressedBytes is the command size below which compression saves too little to pay for itself.
	minCompressedBytes = 256
)

var errTruncated = errors.New("input is truncated")

type recordKind byte

const (
	recordCommand recordKind = iota + 1
	recordCompressedCommand
	recordChange
)

// record is one proposal, as it is forwarded to the leader and stored in an entry.
type record struct {
	// proposerID is random per process, so that a restarted member never takes an old result for its own.
	proposerID uint64
	sequence   uint64
	kind       recordKind
	payload    []byte
}

// stamp is the leader's reading of time when it created an entry.
type stamp struct {
	unixNanos    int64
	leaderUptime time.Duration
}

func newCommandRecord(command []byte) record {
	if len(command) >= minCompressedBytes && len(command) <= minlz.MaxBlockSize {
		if compressed := minlz.TryEncode(nil, command, minlz.LevelFastest); compressed != nil {
			return record{kind: recordCompressedCommand, payload: compressed}
		}
	}
	return record{kind: recordCommand, payload: command}
}

// decodeCommand returns a copy, because the state machine retains parts of a command, which would keep its whole entry
// in memory.
func (r *record) decodeCommand() ([]byte, error) {
	if r.kind == recordCompressedCommand {
		return minlz.Decode(nil, r.payload)
	}
	return bytes.Clone(r.payload), nil
}

func (r *record) decodeChange() (Change, error) {
	var change Change
	err := json.Unmarshal(r.payload, &change)
	return change, err
}

func (r *record) getEncodedBytes() int { return recordHeaderBytes + len(r.payload) }

func appendRecord(buffer []byte, r *record) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, r.proposerID)
	buffer = binary.LittleEndian.AppendUint64(buffer, r.sequence)
	buffer = append(buffer, byte(r.kind))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(r.payload)))
	return append(buffer, r.payload...)
}

// decodeRecords returns the records in data. Their payloads alias data.
func decodeRecords(data []byte) ([]record, error) {
	var records []record
	for len(data) > 0 {
		if len(data) < recordHeaderBytes {
			return nil, errTruncated
		}
		end := recordHeaderBytes + int(binary.LittleEndian.Uint32(data[17:]))
		if end > len(data) {
			return nil, errTruncated
		}
		kind := recordKind(data[16])
		if kind < recordCommand || kind > recordChange {
			return nil, fmt.Errorf("unknown record kind %d", kind)
		}
		records = append(records, record{
			proposerID: binary.LittleEndian.Uint64(data),
			sequence:   binary.LittleEndian.Uint64(data[8:]),
			kind:       kind,
			payload:    data[recordHeaderBytes:end:end],
		})
		data = data[end:]
	}
	return records, nil
}

func encodeEntryData(entryStamp stamp, records []record) []byte {
	sizeBytes := entryHeaderBytes
	for index := range records {
		sizeBytes += records[index].getEncodedBytes()
	}
	data := append(make([]byte, 0, sizeBytes), entryFormatVersion)
	data = binary.LittleEndian.AppendUint64(data, uint64(entryStamp.unixNanos))
	data = binary.LittleEndian.AppendUint64(data, uint64(entryStamp.leaderUptime))
	for index := range records {
		data = appendRecord(data, &records[index])
	}
	return data
}

// decodeEntry returns the content of an entry. The empty entry that starts a term has a zero stamp.
func decodeEntry(entry *raftpb.Entry) (stamp, []record, error) {
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChange {
		var confChange raftpb.ConfChange
		if err := proto.Unmarshal(data, &confChange); err != nil {
			return stamp{}, nil, err
		}
		data = confChange.GetContext()
	}
	switch {
	case len(data) == 0:
		return stamp{}, nil, nil
	case data[0] != entryFormatVersion:
		return stamp{}, nil, fmt.Errorf("entry format version %d, expected %d", data[0], entryFormatVersion)
	case len(data) < entryHeaderBytes:
		return stamp{}, nil, errTruncated
	}
	records, err := decodeRecords(data[entryHeaderBytes:])
	return stamp{
		unixNanos:    int64(binary.LittleEndian.Uint64(data[1:])),
		leaderUptime: time.Duration(binary.LittleEndian.Uint64(data[9:])),
	}, records, err
}

func getPosition(entry *raftpb.Entry) logPosition {
	return logPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

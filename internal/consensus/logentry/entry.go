// Package logentry encodes the content of Raft entries: a time stamp and the records of proposals.
package logentry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/minio/minlz"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The byte layouts in this file are specified in docs/formats/consensus.md.
const (
	entryFormatVersion = 1
	recordHeaderBytes  = 8 + 8 + 1 + 4

	// HeaderBytes is the offset of the first record in an entry's data.
	HeaderBytes = 1 + 8 + 8
	// MinCompressedBytes is the command size below which compression saves too little to pay for itself.
	MinCompressedBytes = 256
)

// ErrTruncated reports input that ends inside a header or a payload.
var ErrTruncated = errors.New("input is truncated")

// Kind is the encoding of a record's payload.
type Kind byte

// The kinds of records.
const (
	KindCommand Kind = iota + 1
	KindCompressedCommand
	KindChange
)

// Record is one proposal, as it is forwarded to the leader and stored in an entry.
type Record struct {
	// ProposerID is random per process, so that a restarted member never takes an old result for its own.
	ProposerID uint64
	Sequence   uint64
	Kind       Kind
	Payload    []byte
	// Holders is not encoded. The leader sets it, to the same value for all records of one forward.
	Holders *Holders
}

// Holders lists the followers that have a record before it is in an entry.
type Holders struct{ IDs []uint64 }

// Stamp is the leader's reading of time when it created an entry.
type Stamp struct {
	UnixNanos    int64
	LeaderUptime time.Duration
}

// compressionBuffer spares a command that does not compress an allocation of its size.
type compressionBuffer [32 << 10]byte

var compressionBuffers = sync.Pool{New: func() any { return new(compressionBuffer) }}

// NewCommandRecord returns a record for command, compressed if that makes it smaller.
func NewCommandRecord(command []byte) Record {
	if len(command) >= MinCompressedBytes && len(command) <= minlz.MaxBlockSize {
		var output []byte
		if minlz.MaxEncodedLen(len(command)) <= len(compressionBuffer{}) {
			buffer := compressionBuffers.Get().(*compressionBuffer)
			defer compressionBuffers.Put(buffer)
			output = buffer[:]
		}
		compressed := minlz.TryEncode(output, command, minlz.LevelFastest)
		if compressed != nil {
			return Record{Kind: KindCompressedCommand, Payload: bytes.Clone(compressed)}
		}
	}
	return Record{Kind: KindCommand, Payload: command}
}

// DecodeCommands returns the command of each record, or nil for a membership change. An uncompressed command aliases
// its record, so whoever retains a part of it must copy that, or keep the whole entry in memory.
func DecodeCommands(records []Record) (commands [][]byte, err error) {
	commands = make([][]byte, len(records))
	for index := 0; index < len(records) && err == nil; index++ {
		switch records[index].Kind {
		case KindCompressedCommand:
			commands[index], err = minlz.Decode(nil, records[index].Payload)
		case KindCommand:
			commands[index] = records[index].Payload
		case KindChange:
		}
	}
	return commands, err
}

// SumCommandBytes returns the size of the result of DecodeCommands, unless that fails.
func SumCommandBytes(records []Record) (totalBytes int) {
	for index := range records {
		sizeBytes := len(records[index].Payload)
		if records[index].Kind == KindCompressedCommand {
			sizeBytes, _ = minlz.DecodedLen(records[index].Payload)
		}
		totalBytes += sizeBytes
	}
	return totalBytes
}

// GetEncodedBytes returns the number of bytes that AppendRecord appends.
func (r *Record) GetEncodedBytes() int { return recordHeaderBytes + len(r.Payload) }

// AppendRecord appends the encoding of r to buffer.
func AppendRecord(buffer []byte, r *Record) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, r.ProposerID)
	buffer = binary.LittleEndian.AppendUint64(buffer, r.Sequence)
	buffer = append(buffer, byte(r.Kind))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(r.Payload)))
	return append(buffer, r.Payload...)
}

// SumEncodedBytes returns the number of bytes that AppendRecords appends.
func SumEncodedBytes(records []Record) (totalBytes int) {
	for index := range records {
		totalBytes += records[index].GetEncodedBytes()
	}
	return totalBytes
}

// AppendRecords appends the encoding of records to buffer.
func AppendRecords(buffer []byte, records []Record) []byte {
	for index := range records {
		buffer = AppendRecord(buffer, &records[index])
	}
	return buffer
}

// measureRecord returns the size of the record with whose header data starts.
func measureRecord(data []byte) int {
	return recordHeaderBytes + int(binary.LittleEndian.Uint32(data[17:]))
}

// DecodeRecords returns the records in data. Their payloads alias data.
func DecodeRecords(data []byte) ([]Record, error) {
	recordCount := 0
	for remaining := data; len(remaining) > 0; remaining = remaining[measureRecord(remaining):] {
		if len(remaining) < recordHeaderBytes || measureRecord(remaining) > len(remaining) {
			return nil, ErrTruncated
		}
		recordCount++
	}
	records := make([]Record, 0, recordCount)
	for len(data) > 0 {
		end := measureRecord(data)
		kind := Kind(data[16])
		if kind < KindCommand || kind > KindChange {
			return nil, fmt.Errorf("unknown record kind %d", kind)
		}
		records = append(records, Record{
			ProposerID: binary.LittleEndian.Uint64(data),
			Sequence:   binary.LittleEndian.Uint64(data[8:]),
			Kind:       kind,
			Payload:    data[recordHeaderBytes:end:end],
		})
		data = data[end:]
	}
	return records, nil
}

// EncodeData returns the data of an entry.
func EncodeData(entryStamp Stamp, records []Record) []byte {
	return AppendData(nil, entryStamp, records)
}

// AppendData appends the data of an entry to buffer.
func AppendData(buffer []byte, entryStamp Stamp, records []Record) []byte {
	data := append(slices.Grow(buffer, HeaderBytes+SumEncodedBytes(records)), entryFormatVersion)
	data = binary.LittleEndian.AppendUint64(data, uint64(entryStamp.UnixNanos))
	data = binary.LittleEndian.AppendUint64(data, uint64(entryStamp.LeaderUptime))
	return AppendRecords(data, records)
}

// DecodeEntry returns the content of an entry. The empty entry that starts a term has a zero stamp.
func DecodeEntry(entry *raftpb.Entry) (Stamp, []Record, error) {
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChange {
		var confChange raftpb.ConfChange
		err := proto.Unmarshal(data, &confChange)
		if err != nil {
			return Stamp{}, nil, err
		}
		data = confChange.GetContext()
	}
	switch {
	case len(data) == 0:
		return Stamp{}, nil, nil
	case data[0] != entryFormatVersion:
		return Stamp{}, nil, fmt.Errorf("entry format version %d, expected %d", data[0], entryFormatVersion)
	case len(data) < HeaderBytes:
		return Stamp{}, nil, ErrTruncated
	}
	records, err := DecodeRecords(data[HeaderBytes:])
	return Stamp{
		UnixNanos:    int64(binary.LittleEndian.Uint64(data[1:])),
		LeaderUptime: time.Duration(binary.LittleEndian.Uint64(data[9:])),
	}, records, err
}

// GetPosition returns the term and index of entry.
func GetPosition(entry *raftpb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// Position identifies a log entry. The position of its last entry tells how recent a log is.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsBefore reports whether a log that ends at p is less recent than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

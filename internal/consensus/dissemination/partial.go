package dissemination

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// The byte layout in this file is specified in docs/formats/consensus.md.
const (
	// gapHeaderBytes holds the proposer id, the offset and the number of the records, and the size of the request.
	gapHeaderBytes = 8 + 4 + 4 + 4
	sequenceBytes  = 8
)

// ErrHashMismatch reports that a restored entry differs from the leader's.
var ErrHashMismatch = errors.New("the restored entry has another hash than the leader's")

// Gap describes consecutive records of one process that an entry's data lacks.
type Gap struct {
	ProposerID uint64
	// Offset refers to the data without any omitted record.
	Offset    int
	Sequences []uint64
}

// Partial is the data of an entry without some records.
type Partial struct {
	Gaps []Gap
	Data []byte
}

// FindRecordFunc returns the record with sequence of the process proposerID.
type FindRecordFunc func(proposerID, sequence uint64) (record logentry.Record, isFound bool)

func appendHash(buffer, data []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(data))
}

// AppendGaps appends the part of a message that precedes a request of requestBytes and the remaining data.
func AppendGaps(buffer []byte, gaps []Gap, requestBytes int) []byte {
	for index, gap := range gaps {
		followingBytes := 0
		if index == len(gaps)-1 {
			followingBytes = requestBytes
		}
		buffer = binary.LittleEndian.AppendUint64(buffer, gap.ProposerID)
		for _, number := range []int{gap.Offset, len(gap.Sequences), followingBytes} {
			buffer = binary.LittleEndian.AppendUint32(buffer, uint32(number))
		}
		for _, sequence := range gap.Sequences {
			buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
		}
	}
	return buffer
}

// DecodePartial returns an append with one entry, and that entry's partial data, which aliases body.
func DecodePartial(body []byte) (request *raftpb.Message, partial Partial, err error) {
	requestBytes, offset := 0, 0
	for requestBytes == 0 {
		if len(body) < gapHeaderBytes {
			return nil, partial, logentry.ErrTruncated
		}
		readNumber := func(offset int) int { return int(binary.LittleEndian.Uint32(body[offset:])) }
		end := gapHeaderBytes + readNumber(12)*sequenceBytes
		if end > len(body) || readNumber(8) < offset {
			return nil, partial, logentry.ErrTruncated
		}
		offset, requestBytes = readNumber(8), readNumber(16)
		gap := Gap{ProposerID: binary.LittleEndian.Uint64(body), Offset: offset, Sequences: make([]uint64, readNumber(12))}
		for index := range gap.Sequences {
			gap.Sequences[index] = binary.LittleEndian.Uint64(body[gapHeaderBytes+index*sequenceBytes:])
		}
		partial.Gaps, body = append(partial.Gaps, gap), body[end:]
	}
	if requestBytes+offset > len(body) {
		return nil, partial, logentry.ErrTruncated
	}
	request, partial.Data = new(raftpb.Message), body[requestBytes:]
	err = proto.Unmarshal(body[:requestBytes], request)
	if err == nil && len(request.GetEntries()) != 1 {
		err = fmt.Errorf("a partial append has %d entries, expected 1", len(request.GetEntries()))
	}
	return request, partial, err
}

// ListMissingProposers returns the process of each gap for which findRecord lacks a record.
func (p *Partial) ListMissingProposers(findRecord FindRecordFunc) (proposerIDs []uint64) {
	for _, gap := range p.Gaps {
		for _, sequence := range gap.Sequences {
			if _, isFound := findRecord(gap.ProposerID, sequence); !isFound {
				proposerIDs = append(proposerIDs, gap.ProposerID)
				break
			}
		}
	}
	return proposerIDs
}

// RestoreData returns the whole data, or nil if findRecord lacks a record. expectedHash is empty if the leader sent none.
func (p *Partial) RestoreData(findRecord FindRecordFunc, expectedHash []byte) ([]byte, error) {
	sizeBytes := len(p.Data)
	for _, gap := range p.Gaps {
		for _, sequence := range gap.Sequences {
			record, isFound := findRecord(gap.ProposerID, sequence)
			if !isFound {
				return nil, nil
			}
			sizeBytes += record.GetEncodedBytes()
		}
	}
	data, offset := make([]byte, 0, sizeBytes), 0
	for _, gap := range p.Gaps {
		data, offset = append(data, p.Data[offset:gap.Offset]...), gap.Offset
		for _, sequence := range gap.Sequences {
			record, _ := findRecord(gap.ProposerID, sequence)
			data = logentry.AppendRecord(data, &record)
		}
	}
	data = append(data, p.Data[offset:]...)
	if len(expectedHash) > 0 && !bytes.Equal(appendHash(nil, data), expectedHash) {
		return nil, ErrHashMismatch
	}
	return data, nil
}

package wire

import (
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minlz"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Field numbers of historypb.WatchBatchesResponse.
const (
	fieldBatchResponse = 1
	fieldBatchBlocks   = 2
)

// blockFormatMinLZ is the first byte of a block whose remainder is a MinLZ block.
const blockFormatMinLZ = 1

// maxBlockPrefixBytes bounds the tag, length and format byte before a block's data.
const maxBlockPrefixBytes = 8

// ErrMalformed reports a message that does not follow docs/formats/watch-batches.md.
var ErrMalformed = errors.New("malformed watch batch")

// AppendBlocks compresses encoded events and appends them as elements of WatchBatchesResponse.blocks.
func AppendBlocks(buffer, events []byte) []byte {
	for chunk := range slices.Chunk(events, minlz.MaxBlockSize) {
		// The length precedes the data, so compress into spare capacity and then move the data down.
		buffer = slices.Grow(buffer, maxBlockPrefixBytes+minlz.MaxEncodedLen(len(chunk)))
		data, err := minlz.Encode(buffer[len(buffer)+maxBlockPrefixBytes:cap(buffer)], chunk, minlz.LevelFastest)
		if err != nil {
			panic(fmt.Sprintf("compress %d bytes, expected at most %d: %v", len(chunk), minlz.MaxBlockSize, err))
		}
		buffer = append(appendLength(buffer, fieldBatchBlocks, 1+len(data)), blockFormatMinLZ)
		buffer = append(buffer, data...)
	}
	return buffer
}

// EncodeBatch returns the historypb.WatchBatchesResponse for Codec. It consumes the response.
func (r *WatchResponse) EncodeBatch(origin Origin) mem.BufferSlice {
	prefix := appendBytes(nil, fieldBatchResponse, r.appendAttributes(make([]byte, 0, 64), origin))
	return slices.Insert(r.Events, 0, mem.Buffer(mem.SliceBuffer(prefix)))
}

// DecodeBatch decodes a historypb.WatchBatchesResponse into response, unless its events exceed maxBytes. The keys
// and values of the events share one new buffer; nothing refers to message.
func DecodeBatch(message []byte, maxBytes int, response *etcdserverpb.WatchResponse) error {
	var attributes []byte
	var blocks [][]byte
	reader := fieldReader{remaining: message}
	for reader.readField() {
		switch reader.number {
		case fieldBatchResponse:
			attributes = reader.bytes
		case fieldBatchBlocks:
			blocks = append(blocks, reader.bytes)
		}
	}
	err := errors.Join(reader.err, proto.Unmarshal(attributes, response))
	var events []byte
	if err == nil {
		events, err = decompressBlocks(blocks, maxBytes)
	}
	if err == nil {
		response.Events, err = decodeEvents(events)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

func decompressBlocks(blocks [][]byte, maxBytes int) ([]byte, error) {
	totalBytes := 0
	for index, block := range blocks {
		if len(block) == 0 || block[0] != blockFormatMinLZ {
			return nil, fmt.Errorf("block %d does not start with format %d", index, blockFormatMinLZ)
		}
		length, err := minlz.DecodedLen(block[1:])
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
		if length > maxBytes-totalBytes {
			return nil, fmt.Errorf("block %d exceeds the limit of %d decompressed bytes", index, maxBytes)
		}
		totalBytes += length
	}
	events := make([]byte, 0, totalBytes)
	for index, block := range blocks {
		data, err := minlz.Decode(events[len(events):], block[1:])
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
		events = events[:len(events)+len(data)]
	}
	return events, nil
}

package wire

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/lz"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// Field numbers of historypb.WatchBatchesResponse.
const (
	fieldBatchResponse = 1
	fieldBatchBlocks   = 2
)

// blockFormat is the first byte of a block whose remainder is in the format of package lz.
const blockFormat = 1

// maxBlockPrefixBytes bounds the tag, length and format byte before a block's data.
const maxBlockPrefixBytes = 8

// ErrMalformed reports a message that does not follow docs/formats/watch-batches.md.
var ErrMalformed = errors.New("malformed watch batch")

// AppendBlocks compresses encoded events and appends them as elements of WatchBatchesResponse.blocks.
func AppendBlocks(buffer, events []byte) []byte {
	for chunk := range slices.Chunk(events, lz.MaxBlockBytes) {
		// The length precedes the data, so compress after a gap and then move the data down.
		start := len(buffer)
		buffer = lz.AppendBlock(append(buffer, make([]byte, maxBlockPrefixBytes)...), chunk)
		data := buffer[start+maxBlockPrefixBytes:]
		buffer = append(appendLength(buffer[:start], fieldBatchBlocks, 1+len(data)), blockFormat)
		buffer = append(buffer, data...)
	}
	return buffer
}

// EncodeBatch returns the historypb.WatchBatchesResponse for Codec. It consumes the response.
func (r *WatchResponse) EncodeBatch(origin Origin) mem.BufferSlice {
	prefix := appendBytes(nil, fieldBatchResponse, r.appendAttributes(make([]byte, 0, 64), origin))
	return slices.Insert(r.Events, 0, mem.Buffer(mem.SliceBuffer(prefix)))
}

// BatchDecoder owns the memory of the events that it decoded last. The zero value is ready for use.
type BatchDecoder struct {
	// fields holds the decompressed events, to which their keys and values refer.
	fields  []byte
	decoded []decodedEvent
	events  []*mvccpb.Event
}

// DecodeBatch decodes a historypb.WatchBatchesResponse into response, unless its events exceed maxBytes. It
// overwrites the events of the previous call. Nothing refers to message.
func (d *BatchDecoder) DecodeBatch(message []byte, maxBytes int, response *etcdserverpb.WatchResponse) error {
	var attributes []byte
	var blocks [][]byte
	reader := protofield.Reader{Remaining: message}
	for reader.ReadField() {
		switch reader.Number {
		case fieldBatchResponse:
			attributes = reader.Bytes
		case fieldBatchBlocks:
			blocks = append(blocks, reader.Bytes)
		}
	}
	err := errors.Join(reader.Err, proto.Unmarshal(attributes, response))
	if err == nil {
		d.fields, err = decompressBlocks(d.fields[:0], blocks, maxBytes)
	}
	if err == nil {
		response.Events, err = d.decodeEvents()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

func decompressBlocks(events []byte, blocks [][]byte, maxBytes int) ([]byte, error) {
	totalBytes := 0
	for index, block := range blocks {
		if len(block) == 0 || block[0] != blockFormat {
			return nil, fmt.Errorf("block %d does not start with format %d", index, blockFormat)
		}
		length, err := lz.GetDecodedSize(block[1:])
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
		if length > maxBytes-totalBytes {
			return nil, fmt.Errorf("block %d exceeds the limit of %d decompressed bytes", index, maxBytes)
		}
		totalBytes += length
	}
	events = slices.Grow(events, totalBytes)
	for index, block := range blocks {
		var err error
		if events, err = lz.AppendDecoded(events, block[1:]); err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
	}
	return events, nil
}

package wire

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

// Field numbers of historypb.WatchBatchesResponse.
const (
	fieldBatchResponse = 1
	fieldBatchBlocks   = 2
)

// ErrMalformed reports a message that does not follow docs/formats/watch-batches.md.
var ErrMalformed = errors.New("malformed watch batch")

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

package wire

import (
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	fieldRangeKeyValues = 2 // Of etcdserverpb.RangeResponse.
	fieldRangeResponse  = 1 // Of etcdserverpb.RangeStreamResponse.

	// rangeBufferBytes is the size to which the buffers of small values grow.
	rangeBufferBytes = 32 << 10
)

// RangeEncoder copies the keys of a range response into pooled buffers as they are read, so that a list leaves no
// garbage. The zero value is ready. It is not safe for concurrent use.
type RangeEncoder struct {
	filled    mem.BufferSlice
	current   *[]byte
	sizeBytes int
}

// AddKey appends version to the response's kvs.
func (e *RangeEncoder) AddKey(version *kv.KeyValue) {
	versionBytes := getKeyValueSize(version)
	fieldBytes := getBytesSize(versionBytes)
	if e.current == nil || cap(*e.current)-len(*e.current) < fieldBytes {
		e.finishBuffer()
		e.current = messageBuffers.Get(max(fieldBytes, min(e.sizeBytes, rangeBufferBytes)))
		*e.current = (*e.current)[:0]
	}
	encoder := eventEncoder{buffer: *e.current}
	encoder.encodeKeyValue(fieldRangeKeyValues, version, versionBytes)
	*e.current = encoder.buffer
	e.sizeBytes += fieldBytes
}

func (e *RangeEncoder) finishBuffer() {
	if e.current != nil {
		e.filled, e.current = append(e.filled, mem.NewBuffer(e.current, messageBuffers)), nil
	}
}

// Encode returns a RangeResponse for Codec, with the added keys and the other fields of summary, which may be nil. It
// resets the encoder.
func (e *RangeEncoder) Encode(summary *etcdserverpb.RangeResponse) mem.BufferSlice {
	e.finishBuffer()
	buffers := e.filled
	if encodedSummary, _ := proto.Marshal(summary); len(encodedSummary) > 0 { // It has no field that can fail to encode.
		buffers = append(buffers, mem.SliceBuffer(encodedSummary))
	}
	*e = RangeEncoder{}
	return buffers
}

// EncodeChunk is Encode for a RangeStreamResponse.
func (e *RangeEncoder) EncodeChunk(summary *etcdserverpb.RangeResponse) mem.BufferSlice {
	buffers := e.Encode(summary)
	prefix := mem.SliceBuffer(appendLength(nil, fieldRangeResponse, buffers.Len()))
	return slices.Insert(buffers, 0, mem.Buffer(prefix))
}

// Reset discards the added keys.
func (e *RangeEncoder) Reset() { e.Encode(nil).Free() }

package wire

import (
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

const (
	fieldRangeKeyValues = 2 // Of etcdserverpb.RangeResponse.
	fieldRangeResponse  = 1 // Of etcdserverpb.RangeStreamResponse.

	// rangeBufferBytes is the size to which the buffers grow.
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
	if e.getFreeBytes() == 0 {
		e.startBuffer(fieldBytes)
	}
	e.sizeBytes += fieldBytes
	if fieldBytes <= e.getFreeBytes() {
		*e.current = appendRangeKey(*e.current, version, versionBytes)
		return
	}
	// The key continues in further buffers. The memory budget counts only the bytes in use, so all must be full.
	scratch := messageBuffers.Get(fieldBytes)
	defer messageBuffers.Put(scratch)
	for remaining := appendRangeKey((*scratch)[:0], version, versionBytes); len(remaining) > 0; {
		if e.getFreeBytes() == 0 {
			e.startBuffer(len(remaining))
		}
		partBytes := min(len(remaining), e.getFreeBytes())
		*e.current, remaining = append(*e.current, remaining[:partBytes]...), remaining[partBytes:]
	}
}

func appendRangeKey(buffer []byte, version *kv.KeyValue, versionBytes int) []byte {
	encoder := eventEncoder{buffer: buffer}
	encoder.encodeKeyValue(fieldRangeKeyValues, version, versionBytes)
	return encoder.buffer
}

func (e *RangeEncoder) getFreeBytes() int {
	if e.current == nil {
		return 0
	}
	return cap(*e.current) - len(*e.current)
}

// startBuffer makes room for requiredBytes, or for rangeBufferBytes if that is less. Beyond requiredBytes, it allocates
// at most an eighth of the response.
func (e *RangeEncoder) startBuffer(requiredBytes int) {
	e.finishBuffer()
	e.current = messageBuffers.Get(min(max(requiredBytes, e.sizeBytes/8), rangeBufferBytes))
	*e.current = (*e.current)[:0]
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

// DecodeStreamedKeys returns the kvs of an encoded RangeStreamResponse. Their keys and values alias message.
func DecodeStreamedKeys(message []byte) (versions []*mvccpb.KeyValue, err error) {
	outer := protofield.Reader{Remaining: message}
	for outer.ReadField() {
		inner := protofield.Reader{Remaining: outer.Bytes}
		for outer.Number == fieldRangeResponse && inner.ReadField() {
			if inner.Number == fieldRangeKeyValues {
				version := new(mvccpb.KeyValue)
				versions, inner.Err = append(versions, version), decodeKeyValue(inner.Bytes, version)
			}
		}
		outer.Err = inner.Err
	}
	return versions, outer.Err
}

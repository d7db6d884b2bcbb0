package wire

import (
	"encoding/binary"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// Fields of etcdserverpb.RangeResponse. It has no field fieldRangePadding.
const (
	fieldRangeHeader  = 1
	fieldRangeMore    = 3
	fieldRangeCount   = 4
	fieldRangePadding = 15
)

const (
	fixedIntegerBytes = tagBytes + binary.MaxVarintLen64
	fixedHeaderBytes  = 4 * fixedIntegerBytes
	// FixedSummaryBytes is the size of a result of EncodeFixedSummary.
	FixedSummaryBytes = tagBytes + 1 + fixedHeaderBytes + tagBytes + 1 + fixedIntegerBytes
)

var zeroBuffer = make(mem.SliceBuffer, rangeBufferBytes)

// EncodeFixedSummary encodes the fields of summary other than its keys. The size does not depend on their values, so
// that a response's length can be sent before its header is known.
func EncodeFixedSummary(summary *etcdserverpb.RangeResponse) mem.Buffer {
	header := summary.Header
	buffer := appendLength(make([]byte, 0, FixedSummaryBytes), fieldRangeHeader, fixedHeaderBytes)
	for index, value := range []uint64{header.ClusterId, header.MemberId, uint64(header.Revision), header.RaftTerm} {
		buffer = appendPaddedVarint(protowire.AppendTag(buffer, protowire.Number(index+1), protowire.VarintType), value, binary.MaxVarintLen64)
	}
	buffer = appendPaddedVarint(protowire.AppendTag(buffer, fieldRangeMore, protowire.VarintType), protowire.EncodeBool(summary.More), 1)
	buffer = protowire.AppendTag(buffer, fieldRangeCount, protowire.VarintType)
	return mem.SliceBuffer(appendPaddedVarint(buffer, uint64(summary.Count), binary.MaxVarintLen64))
}

// EncodeRangePadding returns an unknown field of sizeBytes, which is at least FixedSummaryBytes. It completes the
// response of a call that has failed, because a client would report a truncated one in place of the call's status.
func EncodeRangePadding(sizeBytes int) mem.BufferSlice {
	sizeBytes -= tagBytes + binary.MaxVarintLen32
	prefix := appendPaddedVarint(protowire.AppendTag(nil, fieldRangePadding, protowire.BytesType), uint64(sizeBytes), binary.MaxVarintLen32)
	buffers := mem.BufferSlice{mem.SliceBuffer(prefix)}
	for ; sizeBytes > 0; sizeBytes -= len(zeroBuffer) {
		buffers = append(buffers, zeroBuffer[:min(sizeBytes, len(zeroBuffer))])
	}
	return buffers
}

// appendPaddedVarint appends value, which must fit, as a varint of sizeBytes.
func appendPaddedVarint(buffer []byte, value uint64, sizeBytes int) []byte {
	for range sizeBytes - 1 {
		buffer, value = append(buffer, byte(value)|0x80), value>>7
	}
	return append(buffer, byte(value))
}

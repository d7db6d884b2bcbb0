package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// Field numbers of etcdserverpb.WatchResponse.
const (
	fieldHeader          = 1
	fieldWatchID         = 2
	fieldCreated         = 3
	fieldCanceled        = 4
	fieldCompactRevision = 5
	fieldCancelReason    = 6
	fieldFragment        = 7
	fieldEvents          = 11
)

// Field numbers of etcdserverpb.ResponseHeader.
const (
	fieldClusterID = 1
	fieldMemberID  = 2
	fieldRevision  = 3
	fieldRaftTerm  = 4
)

// Origin holds the fields of a response header that describe the responding member.
type Origin struct {
	ClusterID uint64
	MemberID  uint64
	RaftTerm  uint64
}

// WatchResponse is an etcdserverpb.WatchResponse whose events are already encoded.
type WatchResponse struct {
	Revision        kv.Revision
	WatchID         int64
	Created         bool
	Canceled        bool
	Fragment        bool
	CompactRevision kv.Revision
	CancelReason    string
	// Events holds encoded events for Encode, or blocks for EncodeBatch. The response owns one reference to each buffer.
	Events mem.BufferSlice
	// Parts, if set, replaces Events. Encode and EncodeBatch return only the bytes that precede the parts.
	Parts *EventParts
}

// Encode returns the etcdserverpb.WatchResponse for Codec. It consumes the response.
func (r *WatchResponse) Encode(origin Origin) mem.BufferSlice {
	// One allocation holds both the bytes and the slice header that the mem.Buffer interface points to.
	prefix := &struct {
		buffer mem.SliceBuffer
		array  [64]byte
	}{}
	prefix.buffer = r.appendAttributes(prefix.array[:0], origin)
	return slices.Insert(r.Events, 0, mem.Buffer(&prefix.buffer))
}

// appendAttributes appends every field except the events.
func (r *WatchResponse) appendAttributes(buffer []byte, origin Origin) []byte {
	headerBytes := getIntegerSize(origin.ClusterID) + getIntegerSize(origin.MemberID) +
		getIntegerSize(r.Revision) + getIntegerSize(origin.RaftTerm)
	buffer = appendLength(buffer, fieldHeader, headerBytes)
	buffer = appendInteger(buffer, fieldClusterID, origin.ClusterID)
	buffer = appendInteger(buffer, fieldMemberID, origin.MemberID)
	buffer = appendInteger(buffer, fieldRevision, r.Revision)
	buffer = appendInteger(buffer, fieldRaftTerm, origin.RaftTerm)
	buffer = appendInteger(buffer, fieldWatchID, r.WatchID)
	buffer = appendBool(buffer, fieldCreated, r.Created)
	buffer = appendBool(buffer, fieldCanceled, r.Canceled)
	buffer = appendInteger(buffer, fieldCompactRevision, r.CompactRevision)
	buffer = appendBytes(buffer, fieldCancelReason, []byte(r.CancelReason))
	return appendBool(buffer, fieldFragment, r.Fragment)
}

// Decode returns the message that a client would receive. It consumes the response.
func (r *WatchResponse) Decode() (*etcdserverpb.WatchResponse, error) {
	err := r.LoadParts()
	if err != nil {
		return nil, err
	}
	buffers := r.Encode(Origin{})
	defer buffers.Free()
	message := &etcdserverpb.WatchResponse{}
	err = protobufCodec.Unmarshal(buffers, message)
	if err != nil {
		return nil, fmt.Errorf("decode response of watch %d: %w", r.WatchID, err)
	}
	return message, nil
}

// Split cuts the response between events into fragments whose events take fewer than limitBytes, or that hold a
// single event. It consumes the response.
func (r *WatchResponse) Split(limitBytes int) []WatchResponse {
	if r.Events.Len() < limitBytes {
		return []WatchResponse{*r}
	}
	defer r.Events.Free()
	var fragments []WatchResponse
	for events := (bufferCursor{buffers: r.Events}); !events.isAtEnd(); {
		fragment, sizeBytes := *r, 0
		for next := events; !next.isAtEnd(); {
			fieldBytes := next.measureField()
			if sizeBytes > 0 && sizeBytes+fieldBytes >= limitBytes {
				break
			}
			sizeBytes += fieldBytes
			next.advance(fieldBytes, func(mem.Buffer, int, int) {})
		}
		// Other watchers share the buffers, and nothing would account for a copy.
		fragment.Events = nil
		events.advance(sizeBytes, func(buffer mem.Buffer, start, end int) {
			fragment.Events = append(fragment.Events, buffer.Slice(start, end))
		})
		fragment.Fragment = !events.isAtEnd()
		fragments = append(fragments, fragment)
	}
	return fragments
}

// bufferCursor is a position in a sequence of length-delimited fields.
type bufferCursor struct {
	buffers mem.BufferSlice
	offset  int // It is within the first of buffers.
}

func (c *bufferCursor) isAtEnd() bool {
	for len(c.buffers) > 0 && c.offset == c.buffers[0].Len() {
		c.buffers, c.offset = c.buffers[1:], 0
	}
	return len(c.buffers) == 0
}

// advance passes the next sizeBytes, or the rest, to visit.
func (c *bufferCursor) advance(sizeBytes int, visit func(buffer mem.Buffer, start, end int)) {
	for sizeBytes > 0 && !c.isAtEnd() {
		end := min(c.offset+sizeBytes, c.buffers[0].Len())
		visit(c.buffers[0], c.offset, end)
		sizeBytes, c.offset = sizeBytes-(end-c.offset), end
	}
}

// measureField returns the size of the next field, whose tag has one byte.
func (c *bufferCursor) measureField() int {
	prefix, next := make([]byte, 0, 1+binary.MaxVarintLen64), *c
	next.advance(cap(prefix), func(buffer mem.Buffer, start, end int) {
		prefix = append(prefix, buffer.ReadOnlyData()[start:end]...)
	})
	payloadBytes, lengthBytes := binary.Uvarint(prefix[1:])
	return 1 + lengthBytes + int(payloadBytes)
}

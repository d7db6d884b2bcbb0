package wire

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// Field numbers of mvccpb.Event.
const (
	fieldEventType     = 1
	fieldEventCurrent  = 2
	fieldEventPrevious = 3
)

// Field numbers of mvccpb.KeyValue.
const (
	fieldKey            = 1
	fieldCreateRevision = 2
	fieldModRevision    = 3
	fieldVersion        = 4
	fieldValue          = 5
	fieldLease          = 6
)

// minSharedValueBytes is the size from which a reference to a value is cheaper than a copy.
const minSharedValueBytes = 256

// maxPrefetchedValueBytes of a shared value are prefetched for its send, which follows soon on the same goroutine.
const maxPrefetchedValueBytes = 2560

// maxFramingBytes bounds the encoded size of a typical version without its key and value.
const maxFramingBytes = 40

// SharedEvent is an immutable encoding of one element of WatchResponse.events that refers to the event's values.
type SharedEvent struct {
	// Two values and the framing before, between and after them make at most five parts.
	parts     [5]mem.SliceBuffer
	partCount int
}

// NewSharedEvent encodes event, with its previous version if withPrevious is set. It retains the event's values.
func NewSharedEvent(event *kv.Event, withPrevious bool) *SharedEvent {
	shared := &SharedEvent{}
	encoder := eventEncoder{buffer: make([]byte, 0, estimateFramingBytes(event, withPrevious)), parts: shared.parts[:0]}
	encoder.encodeEvent(event, withPrevious)
	shared.partCount = len(encoder.finishParts())
	return shared
}

func estimateFramingBytes(event *kv.Event, withPrevious bool) int {
	framingBytes := len(event.Current.Key) + maxFramingBytes
	if withPrevious {
		return 2 * framingBytes
	}
	return framingBytes
}

// AppendTo appends the encoding to buffers without copying its bytes.
func (e *SharedEvent) AppendTo(buffers mem.BufferSlice) mem.BufferSlice {
	return appendParts(buffers, e.parts[:e.partCount])
}

func appendParts(buffers mem.BufferSlice, parts []mem.SliceBuffer) mem.BufferSlice {
	for index := range parts {
		// A pointer converts to an interface without an allocation; a slice does not.
		buffers = append(buffers, &parts[index])
	}
	return buffers
}

// AppendEvents is NewSharedEvent and AppendTo for each of events, with two allocations in all. The unused capacity of
// buffers is its estimate of the number of parts.
func AppendEvents(buffers mem.BufferSlice, events []*kv.Event, withPrevious bool) mem.BufferSlice {
	framingBytes := 0
	for _, event := range events {
		framingBytes += estimateFramingBytes(event, withPrevious)
		cpucache.PrefetchSlice(event.Current.Key)
	}
	encoder := eventEncoder{buffer: make([]byte, 0, framingBytes), parts: make([]mem.SliceBuffer, 0, cap(buffers)-len(buffers))}
	for _, event := range events {
		encoder.encodeEvent(event, withPrevious)
	}
	return appendParts(buffers, encoder.finishParts())
}

// AppendEvent appends a copy of event as one element of WatchResponse.events.
func AppendEvent(buffer []byte, event *kv.Event, withPrevious bool) []byte {
	encoder := eventEncoder{buffer: buffer}
	encoder.encodeEvent(event, withPrevious)
	return encoder.buffer
}

// eventEncoder appends to buffer. Unless parts is nil, each large value ends the buffer, and both become parts.
type eventEncoder struct {
	buffer []byte
	parts  []mem.SliceBuffer
}

func (e *eventEncoder) finishParts() []mem.SliceBuffer {
	if len(e.buffer) == 0 {
		return e.parts
	}
	return append(e.parts, e.buffer)
}

// GetEventSize returns the number of bytes that AppendEvent appends.
func GetEventSize(event *kv.Event, withPrevious bool) int {
	eventBytes, _, _ := getMessageSizes(event, withPrevious)
	return getBytesSize(eventBytes)
}

// getMessageSizes returns the size of an mvccpb.Event and those of its two versions.
func getMessageSizes(event *kv.Event, withPrevious bool) (eventBytes, currentBytes, previousBytes int) {
	currentBytes = getKeyValueSize(&event.Current)
	if withPrevious && event.Previous.Exists() {
		previousBytes = getKeyValueSize(&event.Previous)
	}
	typeBytes := getIntegerSize(protowire.EncodeBool(event.IsDelete()))
	return typeBytes + getBytesSize(currentBytes) + getBytesSize(previousBytes), currentBytes, previousBytes
}

func (e *eventEncoder) encodeEvent(event *kv.Event, withPrevious bool) {
	eventBytes, currentBytes, previousBytes := getMessageSizes(event, withPrevious)
	e.buffer = appendLength(e.buffer, fieldEvents, eventBytes)
	e.buffer = appendBool(e.buffer, fieldEventType, event.IsDelete())
	e.encodeKeyValue(fieldEventCurrent, &event.Current, currentBytes)
	if previousBytes > 0 {
		e.encodeKeyValue(fieldEventPrevious, &event.Previous, previousBytes)
	}
}

func (e *eventEncoder) encodeKeyValue(field protowire.Number, version *kv.KeyValue, sizeBytes int) {
	buffer := appendLength(e.buffer, field, sizeBytes)
	buffer = appendBytes(buffer, fieldKey, version.Key)
	buffer = appendInteger(buffer, fieldCreateRevision, version.CreateRevision)
	buffer = appendInteger(buffer, fieldModRevision, version.ModRevision)
	buffer = appendInteger(buffer, fieldVersion, version.Version)
	if e.parts != nil && len(version.Value) >= minSharedValueBytes {
		buffer = appendLength(buffer, fieldValue, len(version.Value))
		e.parts = append(e.parts, buffer, version.Value)
		cpucache.PrefetchBytes(version.Value, maxPrefetchedValueBytes)
		buffer = buffer[len(buffer):]
	} else {
		buffer = appendBytes(buffer, fieldValue, version.Value)
	}
	e.buffer = appendInteger(buffer, fieldLease, version.Lease)
}

func getKeyValueSize(version *kv.KeyValue) int {
	return getBytesSize(len(version.Key)) + getIntegerSize(version.CreateRevision) +
		getIntegerSize(version.ModRevision) + getIntegerSize(version.Version) +
		getBytesSize(len(version.Value)) + getIntegerSize(version.Lease)
}

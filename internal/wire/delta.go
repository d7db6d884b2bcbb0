package wire

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// minEncodedValueBytes is the size below which neither a delta nor compression pays for its time.
	minEncodedValueBytes = 128
	// maxValueBytes is the size of the largest message between members, which no value can exceed.
	maxValueBytes = 64 << 20
)

// ErrWrongBase reports an event that does not follow from the version that its receiver holds.
var ErrWrongBase = errors.New("event does not match the held version")

var deltaEncoders = sync.Pool{New: func() any { return new(delta.Encoder) }}

// EncodeDeltaEvent returns the serialized deltapb.Event. It includes event.Previous unless isHeld is set. In that case
// event may have Delta in place of both values.
func EncodeDeltaEvent(event *kv.Event, isHeld bool) []byte {
	return encodeDeltaEvent(event, isHeld, setCompressedValue)
}

// EncodeUncompressedDeltaEvent is EncodeDeltaEvent without any compressed_value.
func EncodeUncompressedDeltaEvent(event *kv.Event, isHeld bool) []byte {
	return encodeDeltaEvent(event, isHeld, func(message *deltapb.Event, value []byte) { message.Value = value })
}

func encodeDeltaEvent(event *kv.Event, isHeld bool, setFullValue func(*deltapb.Event, []byte)) []byte {
	message, value := newDeltaMessage(&event.Current), event.Current.Value
	message.Key = event.Current.Key
	if isHeld || event.Previous.Exists() {
		message.ValueDelta = getValueDelta(event)
	}
	switch {
	case message.ValueDelta == nil:
		setFullValue(message, value)
	case event.ValueHash != 0:
		message.Checksum = new(uint32(event.ValueHash))
	case value != nil:
		message.Checksum = new(uint32(xxh3.Hash(value)))
	}
	if !isHeld && event.Previous.Exists() {
		message.Previous = newDeltaMessage(&event.Previous)
		setFullValue(message.Previous, event.Previous.Value)
	}
	encoded, _ := proto.Marshal(message) // It has no field that can fail to encode.
	return encoded
}

func newDeltaMessage(version *kv.KeyValue) *deltapb.Event {
	return &deltapb.Event{
		ModRevision: int64(version.ModRevision), CreateRevision: int64(version.CreateRevision),
		Version: version.Version, Lease: int64(version.Lease),
	}
}

// mayShrink reports whether a delta or compression is worth trying for value.
func mayShrink(value []byte) bool {
	return len(value) >= minEncodedValueBytes && !delta.IsCiphertext(value)
}

// getValueDelta returns a delta that saves at least half of the event's value, or nil.
func getValueDelta(event *kv.Event) []byte {
	if event.Delta != nil || len(event.Previous.Value) == 0 || !mayShrink(event.Current.Value) {
		return event.Delta
	}
	encoder := deltaEncoders.Get().(*delta.Encoder)
	defer deltaEncoders.Put(encoder)
	valueDelta := encoder.Encode(nil, event.Previous.Value, event.Current.Value)
	if len(valueDelta) >= len(event.Current.Value)/2 {
		return nil
	}
	return valueDelta
}

// setCompressedValue leaves a value uncompressed that would not shrink.
func setCompressedValue(message *deltapb.Event, value []byte) {
	message.Value = value
	if !mayShrink(value) {
		return
	}
	compressed := getZstdEncoder().EncodeAll(value, nil)
	if len(compressed) < len(value) {
		message.Value, message.CompressedValue = nil, compressed
	}
}

// DeltaEvent is a received deltapb.Event.
type DeltaEvent struct {
	deltapb.Event
	// prepared is the result of PrepareEvent, or nil.
	prepared *kv.Event
}

// PrepareEvent does the work of the next BuildEvent in advance, if that receives the same version. It returns the zero
// value if the event does not continue held, as when its key has an earlier event that is not applied yet.
func (e *DeltaEvent) PrepareEvent(held *kv.KeyValue) kv.Event {
	if !e.followsVersion(held) {
		return kv.Event{}
	}
	event, err := e.BuildEvent(held)
	if err == nil {
		e.prepared = &event
	}
	return event
}

// BuildEvent rebuilds the values. held is the key's version before the event, the zero value if it had none, or nil
// if the key is not held. It fails with ErrWrongBase unless the event continues held.
func (e *DeltaEvent) BuildEvent(held *kv.KeyValue) (event kv.Event, err error) {
	prepared := e.prepared
	if prepared != nil {
		e.prepared = nil
	}
	switch {
	case held != nil && prepared != nil && prepared.Previous.ModRevision == held.ModRevision:
		return *prepared, nil
	case held != nil && !e.followsVersion(held):
		err = ErrWrongBase
	case held != nil:
		event.Previous = *held
	case e.Previous != nil:
		event.Previous, err = buildVersion(e.Previous, e.Key, nil)
	}
	if err == nil {
		event.Current, err = buildVersion(&e.Event, e.Key, &event.Previous)
		event.Delta = e.ValueDelta
	}
	if err != nil {
		return kv.Event{}, fmt.Errorf("build event of %q at revision %d: %w", e.Key, e.ModRevision, err)
	}
	return event, nil
}

func (e *DeltaEvent) followsVersion(previous *kv.KeyValue) bool {
	if e.Version == 0 {
		return previous.Exists()
	}
	return e.Version == previous.Version+1 && (!previous.Exists() || kv.Revision(e.CreateRevision) == previous.CreateRevision)
}

func buildVersion(message *deltapb.Event, key []byte, base *kv.KeyValue) (version kv.KeyValue, err error) {
	version = kv.KeyValue{
		Key: key, Value: message.Value, Version: message.Version, Lease: kv.LeaseID(message.Lease),
		ModRevision: kv.Revision(message.ModRevision), CreateRevision: kv.Revision(message.CreateRevision),
	}
	switch {
	case len(message.ValueDelta) > 0 && len(message.CompressedValue) > 0:
		err = errors.New("it has both value_delta and compressed_value")
	case len(message.CompressedValue) > 0:
		version.Value, err = decompressValue(message.CompressedValue)
	case len(message.ValueDelta) > 0:
		version.Value, err = applyValueDelta(message, base)
	}
	return version, err
}

func decompressValue(frame []byte) ([]byte, error) {
	sizeBytes, err := getFrameContentSize(frame, maxValueBytes)
	if err != nil {
		return nil, err
	}
	return getZstdDecoder().DecodeAll(frame, make([]byte, 0, sizeBytes))
}

func getFrameContentSize(frame []byte, maxBytes uint64) (int, error) {
	var header zstd.Header
	err := header.Decode(frame)
	if err == nil && (!header.HasFCS || header.FrameContentSize > maxBytes) {
		err = fmt.Errorf("frame states no content size of at most %d bytes", maxBytes)
	}
	return int(header.FrameContentSize), err
}

func applyValueDelta(message *deltapb.Event, base *kv.KeyValue) ([]byte, error) {
	if base == nil || !base.Exists() {
		return nil, ErrWrongBase
	}
	sizeBytes, err := delta.GetTargetSize(message.ValueDelta, maxValueBytes)
	if err != nil {
		return nil, err
	}
	value := make([]byte, sizeBytes)
	err = delta.Apply(value, base.Value, message.ValueDelta)
	if err != nil || message.Checksum != nil && *message.Checksum != uint32(xxh3.Hash(value)) {
		return nil, ErrWrongBase
	}
	return value, nil
}

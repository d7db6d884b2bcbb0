package wire

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

var errEventWithoutKey = errors.New("event has no key")

// decodedEvent lets one allocation hold the messages of many events.
type decodedEvent struct {
	event   mvccpb.Event
	current mvccpb.KeyValue
}

// decodeEvents decodes elements of WatchResponse.events. The keys and values refer to fields.
func decodeEvents(fields []byte) ([]*mvccpb.Event, error) {
	eventCount := 0
	reader := fieldReader{remaining: fields}
	for reader.readField() {
		if reader.number == fieldEvents {
			eventCount++
		}
	}
	if reader.err != nil || eventCount == 0 {
		return nil, reader.err
	}
	decoded, events := make([]decodedEvent, eventCount), make([]*mvccpb.Event, 0, eventCount)
	for reader = (fieldReader{remaining: fields}); reader.readField(); {
		if reader.number != fieldEvents {
			continue
		}
		next := &decoded[len(events)]
		if err := next.decodeEvent(reader.bytes); err != nil {
			return nil, err
		}
		events = append(events, &next.event)
	}
	return events, nil
}

func (d *decodedEvent) decodeEvent(message []byte) (err error) {
	d.event.Kv = &d.current
	reader := fieldReader{remaining: message}
	for err == nil && reader.readField() {
		switch reader.number {
		case fieldEventType:
			d.event.Type = mvccpb.Event_EventType(reader.integer)
		case fieldEventCurrent:
			err = decodeKeyValue(reader.bytes, &d.current)
		case fieldEventPrevious:
			d.event.PrevKv = &mvccpb.KeyValue{}
			err = decodeKeyValue(reader.bytes, d.event.PrevKv)
		}
	}
	if len(d.current.Key) == 0 {
		return cmp.Or(err, reader.err, errEventWithoutKey)
	}
	return cmp.Or(err, reader.err)
}

func decodeKeyValue(message []byte, version *mvccpb.KeyValue) error {
	reader := fieldReader{remaining: message}
	for reader.readField() {
		switch reader.number {
		case fieldKey:
			version.Key = reader.bytes
		case fieldCreateRevision:
			version.CreateRevision = reader.integer
		case fieldModRevision:
			version.ModRevision = reader.integer
		case fieldVersion:
			version.Version = reader.integer
		case fieldValue:
			version.Value = reader.bytes
		case fieldLease:
			version.Lease = reader.integer
		}
	}
	return reader.err
}

// fieldReader iterates over the fields of a protobuf message without copying.
type fieldReader struct {
	remaining []byte
	err       error
	number    protowire.Number
	// integer and bytes hold the value of the current field. The one that does not match its type is zero.
	integer int64
	bytes   []byte
}

// readField advances to the next field. It returns false at the end, and after an error.
func (r *fieldReader) readField() bool {
	if len(r.remaining) == 0 {
		return false
	}
	number, fieldType, length := protowire.ConsumeTag(r.remaining)
	if length >= 0 {
		r.remaining, r.number, r.integer, r.bytes = r.remaining[length:], number, 0, nil
		length = r.readValue(fieldType)
	}
	if length < 0 {
		r.err = protowire.ParseError(length)
		return false
	}
	r.remaining = r.remaining[length:]
	return true
}

func (r *fieldReader) readValue(fieldType protowire.Type) (length int) {
	switch fieldType {
	case protowire.VarintType:
		integer, length := protowire.ConsumeVarint(r.remaining)
		r.integer = int64(integer)
		return length
	case protowire.BytesType:
		bytes, length := protowire.ConsumeBytes(r.remaining)
		// A caller's append must not overwrite the next field.
		r.bytes = slices.Clip(bytes)
		return length
	default:
		return protowire.ConsumeFieldValue(r.number, fieldType, r.remaining)
	}
}

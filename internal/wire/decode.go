package wire

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

var errEventWithoutKey = errors.New("event has no key")

// decodedEvent lets one allocation hold the messages of many events.
type decodedEvent struct {
	event   mvccpb.Event
	current mvccpb.KeyValue
}

// decodeEvents decodes d.fields, which are elements of WatchResponse.events.
func (d *BatchDecoder) decodeEvents() ([]*mvccpb.Event, error) {
	eventCount := 0
	reader := protofield.Reader{Remaining: d.fields}
	for reader.ReadField() {
		if reader.Number == fieldEvents {
			eventCount++
		}
	}
	if reader.Err != nil || eventCount == 0 {
		return nil, reader.Err
	}
	d.decoded, d.events = slices.Grow(d.decoded[:0], eventCount)[:eventCount], slices.Grow(d.events[:0], eventCount)
	clear(d.decoded)
	for reader = (protofield.Reader{Remaining: d.fields}); reader.ReadField(); {
		if reader.Number != fieldEvents {
			continue
		}
		next := &d.decoded[len(d.events)]
		if err := next.decodeEvent(reader.Bytes); err != nil {
			return nil, err
		}
		d.events = append(d.events, &next.event)
	}
	return d.events, nil
}

func (d *decodedEvent) decodeEvent(message []byte) (err error) {
	d.event.Kv = &d.current
	reader := protofield.Reader{Remaining: message}
	for err == nil && reader.ReadField() {
		switch reader.Number {
		case fieldEventType:
			d.event.Type = mvccpb.Event_EventType(reader.Integer)
		case fieldEventCurrent:
			err = decodeKeyValue(reader.Bytes, &d.current)
		case fieldEventPrevious:
			d.event.PrevKv = &mvccpb.KeyValue{}
			err = decodeKeyValue(reader.Bytes, d.event.PrevKv)
		}
	}
	if len(d.current.Key) == 0 {
		return cmp.Or(err, reader.Err, errEventWithoutKey)
	}
	return cmp.Or(err, reader.Err)
}

func decodeKeyValue(message []byte, version *mvccpb.KeyValue) error {
	reader := protofield.Reader{Remaining: message}
	for reader.ReadField() {
		switch reader.Number {
		case fieldKey:
			version.Key = reader.Bytes
		case fieldCreateRevision:
			version.CreateRevision = reader.Integer
		case fieldModRevision:
			version.ModRevision = reader.Integer
		case fieldVersion:
			version.Version = reader.Integer
		case fieldValue:
			version.Value = reader.Bytes
		case fieldLease:
			version.Lease = reader.Integer
		}
	}
	return reader.Err
}

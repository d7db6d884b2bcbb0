package load

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

// The decoders below alias their input and allocate nothing, because watch and list responses are
// nearly all of the bytes that the generator receives.

// keyValue is an mvccpb.KeyValue. An absent one has no key.
type keyValue struct {
	key, value                                  []byte
	createRevision, modRevision, version, lease int64
}

func convertKeyValue(kv *mvccpb.KeyValue) keyValue {
	return keyValue{kv.GetKey(), kv.GetValue(), kv.GetCreateRevision(), kv.GetModRevision(), kv.GetVersion(), kv.GetLease()}
}

func (kv *keyValue) decode(encoded []byte) error {
	*kv = keyValue{}
	fields := protofield.Reader{Remaining: encoded}
	for fields.ReadField() {
		switch fields.Number {
		case 1:
			kv.key = fields.Bytes
		case 2:
			kv.createRevision = fields.Integer
		case 3:
			kv.modRevision = fields.Integer
		case 4:
			kv.version = fields.Integer
		case 5:
			kv.value = fields.Bytes
		case 6:
			kv.lease = fields.Integer
		}
	}
	return fields.Err
}

// event is an mvccpb.Event.
type event struct {
	isDelete          bool
	current, previous keyValue
}

func convertEvent(e *mvccpb.Event) event {
	return event{e.Type == mvccpb.Event_DELETE, convertKeyValue(e.Kv), convertKeyValue(e.PrevKv)}
}

func (e *event) decode(encoded []byte) error {
	*e = event{}
	fields := protofield.Reader{Remaining: encoded}
	for fields.ReadField() {
		switch fields.Number {
		case 1:
			e.isDelete = fields.Integer == int64(mvccpb.Event_DELETE)
		case 2:
			fields.Err = e.current.decode(fields.Bytes)
		case 3:
			fields.Err = e.previous.decode(fields.Bytes)
		}
	}
	return fields.Err
}

// decodeWatchEvents passes each event of a WatchResponse to handleEvent and returns their count.
func decodeWatchEvents(encoded []byte, scratch *event, handleEvent func(*event) error) (eventCount int, err error) {
	fields := protofield.Reader{Remaining: encoded}
	for fields.ReadField() {
		if fields.Number == 11 {
			eventCount++
			if fields.Err = scratch.decode(fields.Bytes); fields.Err == nil {
				fields.Err = handleEvent(scratch)
			}
		}
	}
	return eventCount, fields.Err
}

package load

import (
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// The decoders below alias their input and allocate nothing, because watch and list responses are
// nearly all of the bytes that the generator receives.

var errMalformedMessage = errors.New("malformed protobuf message")

// fieldReader iterates over the fields of an encoded message.
type fieldReader struct {
	rest    []byte
	err     error
	number  protowire.Number
	integer int64
	bytes   []byte
}

func (r *fieldReader) readField() bool {
	if len(r.rest) == 0 || r.err != nil {
		return false
	}
	number, wireType, tagLength := protowire.ConsumeTag(r.rest)
	length := -1
	r.number, r.integer, r.bytes = number, 0, nil
	switch {
	case tagLength < 0:
	case wireType == protowire.VarintType:
		var value uint64
		value, length = protowire.ConsumeVarint(r.rest[tagLength:])
		r.integer = int64(value)
	case wireType == protowire.BytesType:
		r.bytes, length = protowire.ConsumeBytes(r.rest[tagLength:])
	default:
		length = protowire.ConsumeFieldValue(number, wireType, r.rest[tagLength:])
	}
	if length < 0 {
		r.err = errMalformedMessage
		return false
	}
	r.rest = r.rest[tagLength+length:]
	return true
}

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
	fields := fieldReader{rest: encoded}
	for fields.readField() {
		switch fields.number {
		case 1:
			kv.key = fields.bytes
		case 2:
			kv.createRevision = fields.integer
		case 3:
			kv.modRevision = fields.integer
		case 4:
			kv.version = fields.integer
		case 5:
			kv.value = fields.bytes
		case 6:
			kv.lease = fields.integer
		}
	}
	return fields.err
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
	fields := fieldReader{rest: encoded}
	for fields.readField() {
		switch fields.number {
		case 1:
			e.isDelete = fields.integer == int64(mvccpb.Event_DELETE)
		case 2:
			fields.err = e.current.decode(fields.bytes)
		case 3:
			fields.err = e.previous.decode(fields.bytes)
		}
	}
	return fields.err
}

// decodeWatchEvents passes each event of a WatchResponse to handleEvent and returns their count.
func decodeWatchEvents(encoded []byte, scratch *event, handleEvent func(*event) error) (eventCount int, err error) {
	fields := fieldReader{rest: encoded}
	for fields.readField() {
		if fields.number == 11 {
			eventCount++
			if fields.err = scratch.decode(fields.bytes); fields.err == nil {
				fields.err = handleEvent(scratch)
			}
		}
	}
	return eventCount, fields.err
}

// decodeRangeResponse passes each pair of a RangeResponse to handlePair.
func decodeRangeResponse(encoded []byte, handlePair func(*keyValue) error) (count int64, hasMore bool, err error) {
	var kv keyValue
	fields := fieldReader{rest: encoded}
	for fields.readField() {
		switch fields.number {
		case 2:
			if fields.err = kv.decode(fields.bytes); fields.err == nil {
				fields.err = handlePair(&kv)
			}
		case 3:
			hasMore = fields.integer != 0
		case 4:
			count = fields.integer
		}
	}
	return count, hasMore, fields.err
}

package segment

import (
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxDeltaDepth bounds the number of deltas between a version and a value that does not depend on its key's past.
const maxDeltaDepth = 15

// valueEncoder sets the value of a put. The record's Payload is valid until the next call.
type valueEncoder struct {
	codec   delta.Encoder
	payload []byte
	// dictionaryBase is the index of indexedDictionary.
	dictionaryBase    delta.Dictionary
	indexedDictionary *record.Dictionary
}

// encodeChange stores the event's value as a delta against the previous one, if that saves at least half of it.
func (e *valueEncoder) encodeChange(put *record.Record, event *kv.Event) (isEncoded bool) {
	put.Encoding, put.Payload, put.ValueBytes = record.FromPrevious, event.Delta, len(event.Current.Value)
	if event.Delta == nil {
		e.payload = e.codec.Encode(e.payload[:0], event.Previous.Value, event.Current.Value)
		put.Payload = e.payload
	}
	return len(put.Payload) < put.ValueBytes/2
}

// encodeValue stores value so that it depends on nothing but put.Dictionary.
func (e *valueEncoder) encodeValue(put *record.Record, value []byte) {
	if e.indexedDictionary != put.Dictionary {
		e.dictionaryBase.Reset(put.Dictionary.Values)
		e.indexedDictionary = put.Dictionary
	}
	e.payload = e.codec.EncodeWithDictionary(e.payload[:0], &e.dictionaryBase, value)
	put.Encoding, put.Payload, put.ValueBytes = record.FromDictionary, e.payload, len(value)
	if len(e.payload) >= len(value)-len(value)/16 {
		put.Encoding, put.Payload = record.Raw, value
	}
}

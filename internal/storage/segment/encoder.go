package segment

import (
	"github.com/voskar-cloud/revstore/internal/delta"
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

// encodeChange stores value as a delta against previousValue, if that saves at least half of it.
func (e *valueEncoder) encodeChange(put *record.Record, previousValue, value []byte) (isEncoded bool) {
	e.payload = e.codec.Encode(e.payload[:0], previousValue, value)
	put.Encoding, put.Payload, put.ValueBytes = record.FromPrevious, e.payload, len(value)
	return len(e.payload) < len(value)/2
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

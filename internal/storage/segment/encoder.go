package segment

import (
	"bytes"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxDeltaDepth bounds the number of deltas between a version and a value that does not depend on its key's past.
const maxDeltaDepth = 15

// encodedValue holds the fields of a record that represent its value.
type encodedValue struct {
	encoding   record.Encoding
	deltaDepth uint64
	payload    []byte
}

// valueEncoder encodes the values of puts. A payload is valid until the next call.
type valueEncoder struct {
	codec   delta.Encoder
	payload []byte
	// dictionaryBase is the index of indexedDictionary.
	dictionaryBase    delta.Dictionary
	indexedDictionary *record.Dictionary
}

// computeDeltaDepth returns the DeltaDepth of a delta against previous, which is a key's newest record or the zero
// value. It returns zero if the next value must not be a delta.
func computeDeltaDepth(previous *record.Record, baseRevision kv.Revision) uint64 {
	switch {
	case !isLive(previous):
		return 0
	case previous.Revision <= baseRevision:
		// Expiry stores previous as a full value. Whether it has done so yet must not affect the log.
		return 1
	case previous.DeltaDepth < maxDeltaDepth:
		return previous.DeltaDepth + 1
	default:
		return 0
	}
}

// encodePut encodes the value of event as a delta against the previous value, if deltaDepth is not zero and that saves
// at least half of it.
func (e *valueEncoder) encodePut(event *kv.Event, deltaDepth uint64, dictionary *record.Dictionary) encodedValue {
	if deltaDepth > 0 {
		payload := event.Delta
		if payload == nil {
			e.payload = e.codec.Encode(e.payload[:0], event.Previous.Value, event.Current.Value)
			payload = e.payload
		}
		if len(payload) < len(event.Current.Value)/2 {
			return encodedValue{encoding: record.FromPrevious, deltaDepth: deltaDepth, payload: payload}
		}
	}
	put := record.Record{Dictionary: dictionary}
	e.encodeValue(&put, event.Current.Value)
	return encodedValue{encoding: put.Encoding, payload: put.Payload}
}

// encodeValue stores value so that it depends on nothing but put.Dictionary.
func (e *valueEncoder) encodeValue(put *record.Record, value []byte) {
	e.indexDictionary(put.Dictionary)
	e.payload = e.codec.EncodeWithDictionary(e.payload[:0], &e.dictionaryBase, value)
	put.Encoding, put.Payload, put.ValueBytes = record.FromDictionary, e.payload, len(value)
	if len(e.payload) >= len(value)-len(value)/16 {
		put.Encoding, put.Payload = record.Raw, value
	}
}

func (e *valueEncoder) indexDictionary(dictionary *record.Dictionary) {
	if e.indexedDictionary != dictionary {
		e.dictionaryBase.Reset(dictionary.Values)
		e.indexedDictionary = dictionary
	}
}

// shareDictionary makes e read the index of owner's dictionary. e must not be used with any other dictionary, or after
// owner has indexed another.
func (e *valueEncoder) shareDictionary(owner *valueEncoder) {
	e.dictionaryBase, e.indexedDictionary = owner.dictionaryBase, owner.indexedDictionary
}

// detachPayload returns payload, or a copy if the next call would overwrite it.
func (e *valueEncoder) detachPayload(payload []byte) []byte {
	if len(payload) > 0 && len(e.payload) > 0 && &payload[0] == &e.payload[0] {
		return bytes.Clone(payload)
	}
	return payload
}

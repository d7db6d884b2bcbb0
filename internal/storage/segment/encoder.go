package segment

import (
	"bytes"
	"sync"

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
	// indexes can be shared by several encoders. If it is nil, the encoder allocates its own.
	indexes *dictionaryIndexCache
}

// dictionaryIndexCache holds the indexes of the two dictionaries that were used last. Between a change of the dictionary
// and the next Publish, the writer uses the new one and PrepareKeys the old one. It is safe for concurrent use.
type dictionaryIndexCache struct {
	mutex            sync.Mutex
	latest, previous indexedDictionary
}

type indexedDictionary struct {
	dictionary *record.Dictionary
	index      *delta.Dictionary
}

func (c *dictionaryIndexCache) getIndex(dictionary *record.Dictionary) *delta.Dictionary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest.dictionary != dictionary {
		c.latest, c.previous = c.previous, c.latest
	}
	if c.latest.dictionary != dictionary {
		c.latest = indexedDictionary{dictionary: dictionary, index: new(delta.Dictionary)}
		c.latest.index.Reset(dictionary.Values)
	}
	return c.latest.index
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

func isSmallDelta(payload []byte, valueBytes int) bool { return len(payload) < valueBytes/2 }

// encodePut encodes the value of event as a delta against the previous value, if deltaDepth is not zero and that saves
// at least half of it.
func (e *valueEncoder) encodePut(event *kv.Event, deltaDepth uint64, dictionary *record.Dictionary) encodedValue {
	if deltaDepth > 0 && (event.Delta != nil || !delta.IsCiphertext(event.Current.Value)) {
		payload := event.Delta
		if payload == nil {
			e.payload = e.codec.Encode(e.payload[:0], event.Previous.Value, event.Current.Value)
			payload = e.payload
		}
		if isSmallDelta(payload, len(event.Current.Value)) {
			return encodedValue{encoding: record.FromPrevious, deltaDepth: deltaDepth, payload: payload}
		}
	}
	put := record.Record{Dictionary: dictionary}
	e.encodeValue(&put, event.Current.Value)
	return encodedValue{encoding: put.Encoding, payload: put.Payload}
}

// encodeValue stores value so that it depends on nothing but put.Dictionary.
func (e *valueEncoder) encodeValue(put *record.Record, value []byte) {
	if delta.IsCiphertext(value) {
		put.Encoding, put.Payload, put.ValueBytes = record.Raw, value, len(value)
		return
	}
	if e.indexes == nil {
		e.indexes = new(dictionaryIndexCache)
	}
	e.payload = e.codec.EncodeWithDictionary(e.payload[:0], e.indexes.getIndex(put.Dictionary), value)
	put.Encoding, put.Payload, put.ValueBytes = record.FromDictionary, e.payload, len(value)
	if len(e.payload) >= len(value)-len(value)/16 {
		put.Encoding, put.Payload = record.Raw, value
	}
}

// detachPayload returns payload, or a copy if the next call would overwrite it.
func (e *valueEncoder) detachPayload(payload []byte) []byte {
	if len(payload) > 0 && len(e.payload) > 0 && &payload[0] == &e.payload[0] {
		return bytes.Clone(payload)
	}
	return payload
}

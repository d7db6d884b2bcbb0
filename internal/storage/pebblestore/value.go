package pebblestore

import (
	"errors"
	"fmt"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

var errMissingValue = fmt.Errorf("value record is missing: %w", storage.ErrCorrupt)

// valueRecord is an entry of the value key space. A group is a full value and the later versions of its key that are
// deltas against it, so no read needs more than two records.
type valueRecord struct {
	version kv.KeyValue // without Value
	// fullRevision is the revision of the group's full value.
	fullRevision kv.Revision
	// groupBytes is the stored size of the group up to this record, and groupCount its number of records.
	groupBytes, groupCount int64
	// decodedBytes is zero if payload is the value itself.
	decodedBytes int64
	payload      []byte
}

func (r *valueRecord) appendValue(buffer []byte) []byte {
	buffer = appendVarints(appendAttributes(buffer, &r.version),
		int64(r.version.ModRevision-r.fullRevision), r.groupBytes, r.groupCount, r.decodedBytes)
	return append(buffer, r.payload...)
}

func decodeValueRecord(key []byte, revision kv.Revision, encoded []byte) (record valueRecord, err error) {
	record.version = kv.KeyValue{Key: key, ModRevision: revision}
	var fields [4]int64
	if encoded, err = readAttributes(encoded, &record.version); err == nil {
		record.payload, err = readVarints(encoded, fields[:])
	}
	record.fullRevision, record.groupBytes, record.groupCount, record.decodedBytes = revision-kv.Revision(fields[0]), fields[1], fields[2], fields[3]
	return record, err
}

func (d database) getValueRecord(key []byte, revision kv.Revision) (valueRecord, error) {
	encoded, err := d.getRecord(encodeValueKey(key, revision))
	if err == nil && encoded == nil {
		err = errMissingValue
	}
	if err != nil {
		return valueRecord{}, fmt.Errorf("load %q at revision %d: %w", key, revision, err)
	}
	return decodeValueRecord(key, revision, encoded)
}

// decodedRecord is a record whose version has its Value.
type decodedRecord struct {
	valueRecord
	fullValue []byte
}

// loadRecord takes the group's full value from related, another version of the key, if they share it.
func (d database) loadRecord(key []byte, revision kv.Revision, related *decodedRecord) (decodedRecord, error) {
	decoded, err := d.tryLoadRecord(key, revision, related)
	if errors.Is(err, errMissingValue) {
		// Erasure may have replaced the delta and removed its full value between the two reads.
		return d.tryLoadRecord(key, revision, related)
	}
	return decoded, err
}

func (d database) tryLoadRecord(key []byte, revision kv.Revision, related *decodedRecord) (decoded decodedRecord, err error) {
	if decoded.valueRecord, err = d.getValueRecord(key, revision); err != nil {
		return decoded, err
	}
	if decoded.decodedBytes == 0 {
		if decoded.version.Value = decoded.payload; decoded.fullRevision == revision {
			decoded.fullValue = decoded.payload
		}
		return decoded, nil
	}
	if related != nil && related.fullRevision == decoded.fullRevision && related.fullValue != nil {
		decoded.fullValue = related.fullValue
	} else {
		full, err := d.getValueRecord(key, decoded.fullRevision)
		if err != nil {
			return decoded, err
		}
		decoded.fullValue = full.payload
	}
	decoded.version.Value = make([]byte, decoded.decodedBytes)
	return decoded, delta.Apply(decoded.version.Value, decoded.fullValue, decoded.payload)
}

// encodeVersion starts a new group when the delta exceeds half the value, or the mean stored size of the group so far.
// The payload is valid until the next call.
func (w *writer) encodeVersion(version *kv.KeyValue, previous *decodedRecord) decodedRecord {
	sizeBytes := int64(len(version.Value))
	if previous.fullValue != nil && previous.fullRevision > w.eraseRevision {
		w.deltaBuffer = w.encoder.Encode(w.deltaBuffer[:0], previous.fullValue, version.Value)
		if deltaBytes := int64(len(w.deltaBuffer)); 2*deltaBytes < sizeBytes && deltaBytes*previous.groupCount <= previous.groupBytes {
			return decodedRecord{valueRecord{
				version: *version, fullRevision: previous.fullRevision, groupBytes: previous.groupBytes + deltaBytes,
				groupCount: previous.groupCount + 1, decodedBytes: sizeBytes, payload: w.deltaBuffer,
			}, previous.fullValue}
		}
	}
	return decodedRecord{valueRecord{
		version: *version, fullRevision: version.ModRevision, groupBytes: sizeBytes, groupCount: 1, payload: version.Value,
	}, version.Value}
}

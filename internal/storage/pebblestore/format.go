package pebblestore

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Key spaces. Integers in keys are big-endian, and integers in values are varints.
//
//	'c'                              -> checkpoint, as JSON
//	'e' revision sequence            -> commit time, restored from, previous revision, version, continues group, key
//	'g'                              -> the first event key that expiry has not processed
//	'k' escaped-key 0x00 0x01 ^rev   -> create revision, version, lease
//	'v' revision key                 -> create revision, version, lease, group fields, value or delta
//
// Sequence zero is the revision's header, without an event. A deletion has no 'v' record.
const (
	checkpointPrefix   = 'c'
	eventPrefix        = 'e'
	expiryCursorPrefix = 'g'
	indexPrefix        = 'k'
	valuePrefix        = 'v'

	formatVersion = 2
	revisionBytes = 8
)

type checkpoint struct {
	FormatVersion int
	Metadata      []byte
	Revision      kv.Revision
	BaseRevision  kv.Revision
	EraseRevision kv.Revision
	LiveKeyCount  int64
}

func encodeEventKey(revision kv.Revision, sequence uint32) []byte {
	key := append(make([]byte, 0, 1+revisionBytes+4), eventPrefix)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, uint64(revision)), sequence)
}

func encodeValueKey(key []byte, revision kv.Revision) []byte {
	encoded := append(make([]byte, 0, 1+revisionBytes+len(key)), valuePrefix)
	return append(binary.BigEndian.AppendUint64(encoded, uint64(revision)), key...)
}

// encodeIndexPrefix escapes zero bytes, so that all versions of a key sort before those of any greater key.
func encodeIndexPrefix(key []byte) []byte {
	encoded := append(make([]byte, 0, len(key)+3+revisionBytes), indexPrefix)
	for _, character := range key {
		if encoded = append(encoded, character); character == 0 {
			encoded = append(encoded, 0xff)
		}
	}
	return append(encoded, 0, 1)
}

// appendIndexRevision inverts the revision, so that the newest version sorts first.
func appendIndexRevision(prefix []byte, revision kv.Revision) []byte {
	return binary.BigEndian.AppendUint64(prefix, ^uint64(revision))
}

func encodeIndexKey(key []byte, revision kv.Revision) []byte {
	return appendIndexRevision(encodeIndexPrefix(key), revision)
}

func splitIndexKey(indexKey []byte) (prefix []byte, revision kv.Revision) {
	prefixBytes := len(indexKey) - revisionBytes
	return indexKey[:prefixBytes], kv.Revision(^binary.BigEndian.Uint64(indexKey[prefixBytes:]))
}

func decodeIndexPrefix(prefix []byte) []byte {
	return bytes.ReplaceAll(prefix[1:len(prefix)-2], []byte{0, 0xff}, []byte{0})
}

func appendVarints(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

func readVarints(buffer []byte, values []int64) (rest []byte, err error) {
	for index := range values {
		value, size := binary.Varint(buffer)
		if size <= 0 {
			return nil, fmt.Errorf("invalid varint in field %d: %w", index, storage.ErrCorrupt)
		}
		values[index], buffer = value, buffer[size:]
	}
	return buffer, nil
}

func appendAttributes(buffer []byte, version *kv.KeyValue) []byte {
	return appendVarints(buffer, int64(version.CreateRevision), version.Version, int64(version.Lease))
}

func readAttributes(buffer []byte, version *kv.KeyValue) (rest []byte, err error) {
	var fields [3]int64
	rest, err = readVarints(buffer, fields[:])
	version.CreateRevision, version.Version, version.Lease = kv.Revision(fields[0]), fields[1], kv.LeaseID(fields[2])
	return rest, err
}

// eventRecord is an entry of the event key space.
type eventRecord struct {
	header           kv.RevisionHeader
	sequence         uint32
	previousRevision kv.Revision
	version          int64
	// continuesGroup means that the event is a delta against the same full value as the previous version.
	continuesGroup bool
	key            []byte
}

func (r *eventRecord) isHeader() bool { return r.sequence == 0 }

func (r *eventRecord) appendValue(buffer []byte) []byte {
	var continuesGroup int64
	if r.continuesGroup {
		continuesGroup = 1
	}
	buffer = appendVarints(buffer, r.header.CommitUnixNanos, int64(r.header.RestoredFrom), int64(r.previousRevision), r.version, continuesGroup)
	return append(buffer, r.key...)
}

// decodeEventRecord returns a record whose key aliases value.
func decodeEventRecord(key, value []byte) (eventRecord, error) {
	var fields [5]int64
	rest, err := readVarints(value, fields[:])
	return eventRecord{
		header: kv.RevisionHeader{
			Revision:        decodeEventRevision(key),
			CommitUnixNanos: fields[0],
			RestoredFrom:    kv.Revision(fields[1]),
		},
		sequence:         binary.BigEndian.Uint32(key[1+revisionBytes:]),
		previousRevision: kv.Revision(fields[2]),
		version:          fields[3],
		continuesGroup:   fields[4] != 0,
		key:              rest,
	}, err
}

func decodeEventRevision(eventKey []byte) kv.Revision {
	return kv.Revision(binary.BigEndian.Uint64(eventKey[1:]))
}

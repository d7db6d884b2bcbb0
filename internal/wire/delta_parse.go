package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// Field numbers of deltapb.Event.
const (
	deltaFieldKey = iota + 1
	deltaFieldModRevision
	deltaFieldCreateRevision
	deltaFieldVersion
	deltaFieldLease
	deltaFieldValue
	deltaFieldCompressedValue
	deltaFieldValueDelta
	deltaFieldChecksum
	deltaFieldPrevious
)

// ParseDeltaEvent decodes the fields of an event. Its values and deltas refer to encoded, but its key does not.
func ParseDeltaEvent(encoded []byte) (*DeltaEvent, error) {
	event := &DeltaEvent{}
	previous, err := parseDeltaFields(encoded, &event.Event)
	if err == nil && previous != nil {
		event.Previous = new(deltapb.Event)
		_, err = parseDeltaFields(previous, event.Previous)
	}
	if err == nil && (len(event.Key) == 0 || event.ModRevision <= 0) {
		err = errors.New("it has no key or no revision")
	}
	if err != nil {
		return nil, fmt.Errorf("parse event: %w", err)
	}
	event.Key = bytes.Clone(event.Key)
	return event, nil
}

// parseDeltaFields sets every field of message but Previous, whose encoding it returns.
func parseDeltaFields(encoded []byte, message *deltapb.Event) (previous []byte, err error) {
	reader := protofield.Reader{Remaining: encoded}
	for field := encoded; reader.ReadField(); field = reader.Remaining {
		switch reader.Number {
		case deltaFieldKey:
			message.Key = reader.Bytes
		case deltaFieldModRevision:
			message.ModRevision = reader.Integer
		case deltaFieldCreateRevision:
			message.CreateRevision = reader.Integer
		case deltaFieldVersion:
			message.Version = reader.Integer
		case deltaFieldLease:
			message.Lease = reader.Integer
		case deltaFieldValue:
			message.Value = reader.Bytes
		case deltaFieldCompressedValue:
			message.CompressedValue = reader.Bytes
		case deltaFieldValueDelta:
			message.ValueDelta = reader.Bytes
		case deltaFieldChecksum:
			_, fieldType, tagBytes := protowire.ConsumeTag(field)
			if fieldType != protowire.Fixed32Type {
				return nil, fmt.Errorf("checksum has wire type %d, expected fixed32", fieldType)
			}
			message.Checksum = new(binary.LittleEndian.Uint32(field[tagBytes:]))
		case deltaFieldPrevious:
			previous = reader.Bytes
		}
	}
	return previous, reader.Err
}

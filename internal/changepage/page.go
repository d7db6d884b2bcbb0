// Package changepage encodes and decodes the Page message of api/archivepb/archive.proto, without an allocation for
// each event.
package changepage

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

const pageEventsField = 1

// The fields of the Event message.
const (
	revisionStepField = iota + 1
	commitNanosStepField
	restoredFromField
	keyField
	versionField
	leaseField
	valueField
	valueDeltaField
	createRevisionDistanceField
	indexInRevisionField
)

// Event is an Event message with its steps resolved.
type Event struct {
	kv.RevisionHeader
	Key []byte
	// Payload is the value or, with IsDelta, a delta against the key's previous value.
	Payload []byte
	// Version is zero for a deletion, which has no CreateRevision either.
	Version         int64
	CreateRevision  kv.Revision
	Lease           kv.LeaseID
	IndexInRevision int32
	IsDelta         bool
}

// Writer builds a page. The zero value is an empty one.
type Writer struct {
	Page     []byte
	previous kv.RevisionHeader
	fields   []byte
}

// Reset starts a new page in the buffer of the last one.
func (w *Writer) Reset() { w.Page, w.previous = w.Page[:0], kv.RevisionHeader{} }

// AppendEvent retains nothing of event.
func (w *Writer) AppendEvent(event *Event) {
	w.fields = w.fields[:0]
	w.appendInteger(revisionStepField, int64(protowire.EncodeZigZag(int64(event.Revision-w.previous.Revision))))
	w.appendInteger(commitNanosStepField,
		int64(protowire.EncodeZigZag(event.CommitUnixNanos-w.previous.CommitUnixNanos)))
	w.appendInteger(restoredFromField, int64(event.RestoredFrom))
	w.appendInteger(versionField, event.Version)
	w.appendInteger(leaseField, int64(event.Lease))
	if event.Version != 0 {
		w.appendInteger(createRevisionDistanceField, int64(event.Revision-event.CreateRevision))
	}
	w.appendInteger(indexInRevisionField, int64(event.IndexInRevision))
	w.fields = protofield.AppendBytes(w.fields, keyField, event.Key)
	payloadField := protowire.Number(valueField)
	if event.IsDelta {
		payloadField = valueDeltaField
	}
	w.fields = protowire.AppendTag(w.fields, payloadField, protowire.BytesType)
	w.fields = protowire.AppendVarint(w.fields, uint64(len(event.Payload)))
	w.Page = protowire.AppendTag(w.Page, pageEventsField, protowire.BytesType)
	w.Page = protowire.AppendVarint(w.Page, uint64(len(w.fields)+len(event.Payload)))
	w.Page, w.previous = append(append(w.Page, w.fields...), event.Payload...), event.RevisionHeader
}

func (w *Writer) appendInteger(number protowire.Number, value int64) {
	if value != 0 {
		w.fields = protofield.AppendInteger(w.fields, number, value)
	}
}

// CountEvents returns the number of events in page, if that is valid.
func CountEvents(page []byte) (count int) {
	for messages := (protofield.Reader{Remaining: page}); messages.ReadField(); {
		count++
	}
	return count
}

// DecodePage appends the events of page to events. They refer to the bytes of page.
func DecodePage(events []Event, page []byte) ([]Event, error) {
	var previous kv.RevisionHeader
	messages := protofield.Reader{Remaining: page}
	for messages.ReadField() {
		if messages.Number == pageEventsField {
			events = append(events, Event{RevisionHeader: previous})
			event := &events[len(events)-1]
			messages.Err = cmp.Or(messages.Err, event.decodeFields(messages.Bytes))
			previous.Revision, previous.CommitUnixNanos = event.Revision, event.CommitUnixNanos
		}
	}
	return events, messages.Err
}

func (e *Event) decodeFields(message []byte) error {
	var createRevisionDistance kv.Revision
	fields := protofield.Reader{Remaining: message}
	for fields.ReadField() {
		switch fields.Number {
		case revisionStepField:
			e.Revision += kv.Revision(protowire.DecodeZigZag(uint64(fields.Integer)))
		case commitNanosStepField:
			e.CommitUnixNanos += protowire.DecodeZigZag(uint64(fields.Integer))
		case restoredFromField:
			e.RestoredFrom = kv.Revision(fields.Integer)
		case keyField:
			e.Key = fields.Bytes
		case versionField:
			e.Version = fields.Integer
		case leaseField:
			e.Lease = kv.LeaseID(fields.Integer)
		case valueField, valueDeltaField:
			e.Payload, e.IsDelta = fields.Bytes, fields.Number == valueDeltaField
		case createRevisionDistanceField:
			createRevisionDistance = kv.Revision(fields.Integer)
		case indexInRevisionField:
			e.IndexInRevision = int32(fields.Integer)
		}
	}
	if e.Version != 0 {
		e.CreateRevision = e.Revision - createRevisionDistance
	}
	return fields.Err
}
